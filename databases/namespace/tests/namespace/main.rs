//! The namespace, as its clients see it.

mod bad_input;
mod differential;
mod fuzz;
mod ordering;
mod reaping;
mod sessions;
mod support;
mod watches;
mod words;
