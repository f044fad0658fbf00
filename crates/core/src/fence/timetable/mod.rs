//! What is public about a run on the fence: its blocks, whose slots they are, and the laws that size them.

mod beacon;
mod blocks;
mod contests;
mod law;
mod layout;
mod load;
mod pool;
mod shape;
mod sizing;
mod stage;
mod waves;
mod window;

pub use super::frames::ACCEPTORS;
pub use blocks::Timetable;
pub use contests::Contest;
pub(crate) use contests::ROUNDS;
pub use law::*;
pub use layout::Layout;
pub(crate) use load::LEAST_SPARE_LEN;
pub use load::Load;
pub(crate) use pool::{POOLERS, PoolTurn};
pub use shape::Shape;
pub(crate) use sizing::{Budget, SHORT_STATE};
pub(crate) use stage::Binding;
pub use stage::{Block, Stage};
pub(crate) use waves::CYCLE;
pub(crate) use window::Schedule;
