//! What base camp is told of its fleet. The page, the topic `console`, the metrics and `quiet-mesh rovers` all
//! show one [`Console`].

mod draw;
mod findings;
mod missing;
pub(crate) mod orders;
pub(crate) mod render;
mod setting;
#[cfg(test)]
mod tests;

pub(crate) use draw::draw;
pub use findings::{
    Absence, Alarm, Attendance, Change, Charge, Console, Doubt, Fence, Finding, Heard, Message,
    Order, Position, Relay, Report, Rover, Tallies, Window,
};
pub(crate) use findings::{NOTE, latest_beside};
pub use render::lines;
pub(crate) use setting::Setting;
pub use setting::time_zone;
