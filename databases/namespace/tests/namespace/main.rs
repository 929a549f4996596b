//! The namespace, as its clients see it.

mod bad_input;
mod bounded_work;
mod certificates;
mod differential;
mod four_letter;
mod fuzz;
mod gateways;
mod herds;
mod histories;
mod lasting_watches;
mod links;
mod ordering;
mod reaping;
mod recorded_watches;
mod sessions;
mod support;
mod threads;
mod watches;
