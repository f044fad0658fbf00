//! A whole Quiet Mesh fleet in one process.
