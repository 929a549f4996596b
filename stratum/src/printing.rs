//! This crate's `print!` and `println!`. The standard ones panic once their reader has gone, as `head`
//! does. With these the command goes on, and its exit code still says how it ended.

use std::fmt::Arguments;
use std::io::{ErrorKind, Write, stdout};

macro_rules! print {
    ($($text:tt)*) => { $crate::printing::write(format_args!($($text)*)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($text:tt)*) => { print!("{}\n", format_args!($($text)*)) };
}

pub fn write(text: Arguments) {
    if let Err(error) = stdout().write_fmt(text) {
        assert!(error.kind() == ErrorKind::BrokenPipe, "cannot print: {error}");
    }
}

/// For text that a client has chosen, which must not drive an operator's terminal, or begin a line.
pub fn escaped(text: &str) -> String {
    let escape = |it: char| if it.is_control() { it.escape_debug().to_string() } else { it.into() };
    text.chars().map(escape).collect()
}
