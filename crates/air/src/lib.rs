//! The simulated radio channel of Quiet Mesh: who hears what, and the tap.
