//! What the serving path counts. Each name begins with the database's: `table_calls`.

use stratum_host::{Counter, Host};

#[derive(Clone)]
pub(crate) struct Counters {
    pub calls: Counter,
    pub cold_gets: Counter,
    pub forwarded: Counter,
    pub forwarded_batches: Counter,
}

impl Counters {
    pub fn new(host: &Host, database: &str) -> Self {
        let prefix = database.replace(|it: char| !it.is_ascii_alphanumeric(), "_");
        let counter = |name, help| host.metrics().counter(&format!("{prefix}_{name}"), help);
        Self {
            calls: counter("calls", "Reads and writes let in, from clients or from other nodes"),
            cold_gets: counter("cold_gets", "Reads whose rows were not cached"),
            forwarded: counter("forwarded", "Calls passed to another node"),
            forwarded_batches: counter("forwarded_batches", "Messages in which those calls went"),
        }
    }
}
