//! A file's text, and the words and numbers in it.

pub mod feet;
pub mod numbers;
mod source;
mod words;

pub use self::source::{Source, line_of};
pub use self::words::{fold, is_among, is_slip, quote, resembles, tidy, words};
