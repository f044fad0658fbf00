//! A station on a modem: `modem FOLDER PORT`.

use std::process::ExitCode;

use quiet_mesh_radio::modem::{BAUD, Modem};

fn main() -> ExitCode {
    let Ok([_, folder, port]) = <[String; 3]>::try_from(Vec::from_iter(std::env::args())) else {
        eprintln!("usage: modem FOLDER PORT");
        return ExitCode::from(2);
    };
    let driver = Modem::new(port, BAUD, None);
    quiet_mesh::run_station(folder, driver, &quiet_mesh::Catalog::default())
}
