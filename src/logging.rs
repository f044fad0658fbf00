//! The log of a long-running command. Whoever logs never waits for stderr.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{panic, thread};

use env_logger::{Builder, Env, Target};

/// The most lines that wait for a reader. Later ones are dropped, and counted.
const MAX_WAITING_LINES: usize = 256;

/// How long a program that ends waits for its last lines to be read.
const LAST_LINES: Duration = Duration::from_millis(500);

/// Writes what is waiting when it is dropped.
pub(crate) struct Log(Queue);

/// The lines that wait, and what tells that all are written. A thread writes them, and ends when there are none.
#[derive(Clone, Default)]
struct Queue(Arc<(Mutex<Waiting>, Condvar)>);

#[derive(Default)]
struct Waiting {
    lines: VecDeque<Vec<u8>>,
    dropped: u64,
    has_writer: bool,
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
        let queue = Queue::default();
        let mut logger = Builder::from_env(Env::new().filter_or("QUIET_MESH_LOG", "info"));
        logger
            .format_target(false)
            // The gateway's alarms say the same in words.
            .filter_module("rumqttc", log::LevelFilter::Off)
            .target(Target::Pipe(Box::new(queue.clone())));
        let logger = logger.build();
        let level = logger.filter();
        if log::set_boxed_logger(Box::new(Discreet(logger))).is_ok() {
            log::set_max_level(level);
            panic::set_hook(Box::new(|panic| log::error!("{panic}")));
        }
        Log(queue)
    }

    /// Prints `text` whatever the log's level, unless nobody reads.
    pub fn print(&self, text: String) {
        self.0.push(text.as_bytes());
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        if !self.0.lock().has_writer {
            // The system may have had no thread to give for the very error that says so.
            return self.0.write_out();
        }
        let written = &self.0.0.1;
        drop(written.wait_timeout_while(self.0.lock(), LAST_LINES, |it| it.has_writer));
    }
}

impl Queue {
    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(&self, line: &[u8]) {
        let mut waiting = self.lock();
        if waiting.lines.len() == MAX_WAITING_LINES {
            waiting.dropped += 1;
        } else {
            let gap = match std::mem::take(&mut waiting.dropped) {
                0 => String::new(),
                count => format!("({count} lines were dropped while nobody read the log)\n"),
            };
            waiting.lines.push_back([gap.as_bytes(), line].concat());
        }
        if !waiting.has_writer {
            // If the system has no thread to give, the next line asks again.
            let queue = self.clone();
            waiting.has_writer = thread::Builder::new()
                .spawn(move || queue.write_out())
                .is_ok();
        }
    }

    fn write_out(&self) {
        let mut waiting = self.lock();
        while let Some(line) = waiting.lines.pop_front() {
            drop(waiting);
            // There is nowhere to report that stderr is closed.
            let _ = io::stderr().write_all(&line);
            waiting = self.lock();
        }
        waiting.has_writer = false;
        self.0.1.notify_all();
    }
}

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
