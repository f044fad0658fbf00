//! The terms that every other part uses: stations, places and time.

pub(crate) mod clock_proof;
pub(crate) mod numbering;
pub(crate) mod origin;
pub(crate) mod place;
pub(crate) mod serial;
pub(crate) mod set;
pub(crate) mod station;
pub(crate) mod time;
pub(crate) mod vector;

/// A station with no operating system has little RAM and flash. It keeps less of the past, and can only be a
/// rover that roams inside a fence.
pub(crate) const IS_SMALL: bool = cfg!(target_os = "none");

/// Marks what only a fixed station has. A small one can have none, so the compiler drops all that code.
#[derive(Clone, Copy)]
pub(crate) enum Fixed {
    #[cfg(not(target_os = "none"))]
    Station,
}

impl Fixed {
    pub fn station() -> Self {
        cfg_select! {
            target_os = "none" => panic!("a fixed station needs an operating system"),
            _ => Fixed::Station,
        }
    }
}
