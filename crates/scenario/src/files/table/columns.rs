//! What columns are called, and which of them a table may have.

use anyhow::{Result, bail};

use crate::files::text::{Source, feet, fold};

pub const ID: Column = Column::plain("id").or("station_id rover_id station rover");
pub const NAME: Column = Column::plain("name").or("station_name rover_name label callsign");
pub const X: Column = Column::decimal("x_m").or("x easting easting_m east_m");
pub const Y: Column = Column::decimal("y_m").or("y northing northing_m north_m");
pub const LAT: Column = Column::decimal("lat")
    .or("latitude lat_deg latitude_deg")
    .signs("latitude");
pub const LON: Column = Column::decimal("lon").or("longitude lng long lon_deg longitude_deg");
/// The hemispheres of degrees that have no sign.
pub const NORTH_SOUTH: Column = Column::plain("north_south").or("ns lat_ref");
pub const EAST_WEST: Column = Column::plain("east_west").or("ew lon_ref");
pub const PLACING: [Column; 6] = [X, Y, LAT, LON, NORTH_SOUTH, EAST_WEST];
/// The line that a point is on.
pub const LINE: Column = Column::plain("line").or("line_id branch");
/// The degrees that a feature's properties give beside its geometry.
pub const NOTED_LAT: Column = Column::decimal("lat_property");
pub const NOTED_LON: Column = Column::decimal("lon_property");

#[derive(Clone, Copy, PartialEq)]
pub struct Column {
    /// As the manual has it.
    pub name: &'static str,
    others: &'static str,
    pub has_decimals: bool,
    pub signs: &'static str,
}

impl Column {
    pub const fn plain(name: &'static str) -> Self {
        Column {
            name,
            others: "",
            has_decimals: false,
            signs: "",
        }
    }

    pub const fn decimal(name: &'static str) -> Self {
        Column {
            has_decimals: true,
            ..Column::plain(name)
        }
    }

    /// With the other names that people give it, best first.
    pub const fn or(self, others: &'static str) -> Self {
        Column { others, ..self }
    }

    /// With the words in headings and cells which show that another column holds what this one should.
    pub const fn signs(self, signs: &'static str) -> Self {
        Column { signs, ..self }
    }

    /// How far down this column's names `heading` is, if it is one.
    pub fn rank(self, heading: &str) -> Option<usize> {
        let heading = fold(heading);
        let bare = feet::strip(&heading).filter(|_| self.has_decimals);
        let mut names = std::iter::once(self.name).chain(self.others.split_whitespace());
        names.position(|name| fold(name) == bare.unwrap_or(&heading))
    }
}

/// What a table may hold.
#[derive(Clone, Copy)]
pub struct Schema {
    own: &'static [Column],
    pub has_positions: bool,
    pub max_rows: usize,
    /// What the rows are, for messages.
    items: &'static str,
}

impl Schema {
    /// A table of positions, with these other columns.
    pub const fn of_places(own: &'static [Column], max_rows: usize, items: &'static str) -> Self {
        Schema {
            own,
            has_positions: true,
            max_rows,
            items,
        }
    }

    /// A table that only the size of its file limits.
    pub const fn unlimited(own: &'static [Column]) -> Self {
        Schema {
            has_positions: false,
            ..Schema::of_places(own, usize::MAX, "rows")
        }
    }

    pub fn columns(self) -> impl Iterator<Item = Column> + Clone {
        let placing = PLACING.into_iter().filter(move |_| self.has_positions);
        self.own.iter().copied().chain(placing)
    }

    /// Stops a reader at the first row past the limit.
    pub fn admit(self, file: &Source, rows: usize) -> Result<()> {
        let (most, items) = (self.max_rows, self.items);
        if rows > most {
            bail!("{file} has more than the limit of {most} {items}");
        }
        Ok(())
    }
}
