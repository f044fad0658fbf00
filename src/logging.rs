//! The log of a long-running command. Whoever logs never waits for stderr.

use std::io::{self, Write};
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;
use std::{panic, thread};

use env_logger::{Builder, Env, Target};

/// The most lines that wait for a reader. Later ones are dropped, and counted.
const MAX_WAITING_LINES: usize = 256;

/// How long a program that ends waits for its last lines to be read.
const LAST_LINES: Duration = Duration::from_millis(500);

enum Message {
    Line(Vec<u8>),
    /// Dropped once all before it is written.
    Flush(#[expect(dead_code)] SyncSender<()>),
}

/// Writes what is waiting when it is dropped.
pub(crate) struct Log(SyncSender<Message>);

struct Queue {
    lines: SyncSender<Message>,
    dropped: u64,
}

/// Leaves out the libraries' `debug` and `trace`, which quote the requests and answers that pass.
struct Discreet(env_logger::Logger);

impl log::Log for Discreet {
    fn enabled(&self, line: &log::Metadata) -> bool {
        (line.level() <= log::Level::Info || line.target().starts_with("quiet_mesh"))
            && self.0.enabled(line)
    }

    fn log(&self, record: &log::Record) {
        if self.enabled(record.metadata()) {
            self.0.log(record);
        }
    }

    fn flush(&self) {}
}

impl Log {
    /// Sends the log, and any panic's message, to stderr. A program's own logger stays in place.
    pub fn start() -> Self {
        let (lines, waiting) = mpsc::sync_channel(MAX_WAITING_LINES);
        thread::spawn(|| {
            for message in waiting {
                if let Message::Line(line) = message {
                    // There is nowhere to report that stderr is closed.
                    let _ = io::stderr().write_all(&line);
                }
            }
        });
        let queue = Queue {
            lines: lines.clone(),
            dropped: 0,
        };
        let mut logger = Builder::from_env(Env::new().filter_or("QUIET_MESH_LOG", "info"));
        logger
            .format_target(false)
            // The gateway's alarms say the same in words.
            .filter_module("rumqttc", log::LevelFilter::Off)
            .target(Target::Pipe(Box::new(queue)));
        let logger = logger.build();
        let level = logger.filter();
        if log::set_boxed_logger(Box::new(Discreet(logger))).is_ok() {
            log::set_max_level(level);
            panic::set_hook(Box::new(|panic| log::error!("{panic}")));
        }
        Log(lines)
    }

    /// Prints `text` whatever the log's level, unless nobody reads.
    pub fn print(&self, text: String) {
        let _ = self.0.try_send(Message::Line(text.into()));
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let (done, written) = mpsc::sync_channel(0);
        if self.0.try_send(Message::Flush(done)).is_ok() {
            let _ = written.recv_timeout(LAST_LINES);
        }
    }
}

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let gap = match self.dropped {
            0 => String::new(),
            count => format!("({count} lines were dropped while nobody read the log)\n"),
        };
        let sent = self
            .lines
            .try_send(Message::Line([gap.as_bytes(), line].concat()));
        self.dropped = sent.map_or(self.dropped + 1, |()| 0);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
