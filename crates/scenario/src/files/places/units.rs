//! The one rule for lengths: those that name no unit are metres, unless anything beside them is in feet.

use anyhow::{Result, bail};

use crate::files::table::{Column, Table};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unit {
    Metres,
    Feet,
    Unnamed,
}

impl Unit {
    /// What the headings of these columns say.
    pub fn of(table: &Table, columns: &[Column]) -> Unit {
        if !columns.iter().all(|&it| table.has_unit(it)) {
            Unit::Unnamed
        } else if columns.iter().any(|&it| table.is_in_feet(it)) {
            Unit::Feet
        } else {
            Unit::Metres
        }
    }
}

/// How to name the unit of these columns.
pub fn advice(columns: &[Column]) -> String {
    let metres = Vec::from_iter(columns.iter().map(|it| format!("`{}`", it.name))).join(" and ");
    let feet = metres.replace("_m`", "_ft`");
    format!("give them in a table, under {feet}, or {metres}")
}

/// Refuses a table's `lengths`, which are in `columns`, if their unit or that of the `stations` is in doubt.
pub fn check(table: &Table, lengths: &str, columns: &[Column], stations: Unit) -> Result<()> {
    let unnamed = format!("its {lengths} name no unit");
    let advice = advice(columns);
    match (Unit::of(table, columns), stations) {
        _ if table.len() == 0 => {}
        (Unit::Unnamed, _) if table.mentions_feet() => {
            bail!("{table}: the file speaks of feet, and {unnamed}; {advice}")
        }
        (Unit::Unnamed, Unit::Feet) => {
            bail!("{table}: the stations are in feet, and {unnamed}; {advice}")
        }
        (Unit::Feet, Unit::Unnamed) => bail!(
            "{table}: its {lengths} are in feet, and the stations' positions name no unit; \
             call the stations' columns `x_ft` and `y_ft`, or `x_m` and `y_m`"
        ),
        (Unit::Unnamed, _) => {
            (table.file).warn(format!("{unnamed}, and are read as metres; {advice}"));
        }
        _ => {}
    }
    Ok(())
}
