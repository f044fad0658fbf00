//! What every command's output needs.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

/// Prints a line on stdout. A reader that has gone, as `head` does, is no error.
pub fn print(text: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        printed => printed,
    }
}

/// "1 post" or "2 posts".
pub fn counted(count: impl Display, noun: &str) -> String {
    match count.to_string() {
        one if one == "1" => format!("1 {noun}"),
        count => format!("{count} {noun}s"),
    }
}
