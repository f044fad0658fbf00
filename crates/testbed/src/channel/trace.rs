//! When each answer came and each block ended, for `benches/where` and `benches/pace`.

use std::fs::File;
use std::io::{BufWriter, Write};

use quiet_mesh_radio::wire::uptime;

/// Names the file. Without it nothing is traced.
const VARIABLE: &str = "QUIET_MESH_TRACE";

pub(crate) struct Trace(Option<BufWriter<File>>);

impl Trace {
    pub fn from_env() -> Self {
        let file = std::env::var_os(VARIABLE).and_then(|it| File::create(it).ok());
        Trace(file.map(BufWriter::new))
    }

    /// Adds a row that starts with the machine's uptime in microseconds.
    pub fn note(&mut self, event: &str, values: impl FnOnce() -> [u64; 2]) {
        if let Some(file) = &mut self.0 {
            let [first, second] = values();
            // A full disk is the play's to report.
            let _ = writeln!(file, "{},{event},{first},{second}", uptime().as_micros());
        }
    }
}
