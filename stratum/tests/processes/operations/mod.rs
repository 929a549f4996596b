//! What an operator works with: the console, status, metrics, logs, and the files in `deploy/`.

mod browser;
mod console;
mod deploy;
mod installing;
mod monitoring;
mod nodes;
