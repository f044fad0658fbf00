//! A scenario as a folder of files.
//!
//! Reading goes through four layers, each of which knows only those before it: [`text`], [`table`],
//! [`formats`] and [`places`]. Every format becomes a table, so one set of rules and messages serves
//! CSV, GeoJSON, GPX, NetJSON and edge lists. The other modules each read or write one kind of file.

mod built;
mod changes;
mod crew;
mod events;
mod folder;
mod formats;
mod ground;
mod ids;
mod keys;
mod links;
mod places;
mod polygons;
mod roster;
mod save;
mod settings;
mod survey;
mod table;
mod text;

pub use self::crew::save_table;
pub use self::polygons::PolygonUse;
pub use self::save::create_private;
pub use self::survey::Survey;
