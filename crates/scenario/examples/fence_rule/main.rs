//! Measures the fence's rule on a straight floor of 30 km by 100 m, with 5% of stations down.
//!
//!     cargo run --release -p quiet-mesh-scenario --example fence_rule -- search colours=10
//!
//! `search` finds the rows with the fewest stations that serve 99% of the floor. `rough` says what
//! given rows serve and tell under shadowing and odd receivers, and `failing` what they tell over
//! 300 runs in which stations lose power. `day` plays the measuring under drift, and `speed` times
//! the rule. Each `key=value` sets a field of `Design` or of `Rows`, and `reference=2` starts from
//! `Design::reference(2)` in place of the default.

mod day;
mod failing;
mod rough;
mod rows;

use anyhow::{Context, Result, bail};
use quiet_mesh_core::fence::Design;
use toml::Table;

use crate::rows::Rows;

fn main() -> Result<()> {
    let mut words = std::env::args().skip(1);
    let verb = words
        .next()
        .context("say search, rough, failing, day or speed")?;
    let mut given: Table = Vec::from_iter(words).join("\n").parse()?;
    let mut keys = Table::try_from(match given.remove("reference") {
        Some(k) => Design::reference(k.try_into()?),
        None => Design::default(),
    })?;
    keys.extend(Table::try_from(Rows::default())?);
    for (key, value) in given {
        keys.insert(key, value).context("there is no such key")?;
    }
    let (design, rows): (Design, Rows) = (keys.clone().try_into()?, keys.try_into()?);
    rows.lay(design, 0).validate()?;
    match verb.as_str() {
        "search" => rows::search(design, rows),
        "rough" => rough::report(design, rows),
        "day" => day::report(design, rows),
        "speed" => rows::speed(design, rows),
        "failing" => failing::report(design, rows),
        _ => bail!("say search, rough, failing, day or speed"),
    }
    Ok(())
}
