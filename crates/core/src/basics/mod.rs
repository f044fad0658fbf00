//! The terms that every other part uses: stations, places and time.

pub(crate) mod origin;
pub(crate) mod place;
pub(crate) mod set;
pub(crate) mod station;
pub(crate) mod time;
pub(crate) mod vector;
