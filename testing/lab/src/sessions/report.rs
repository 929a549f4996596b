//! What a run showed. There is a report only if no session expired, and every event was right.

use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Report {
    pub sessions: u32,
    pub watchers: u32,
    pub joining_ms: f64,
    /// Of all servers together, if they run on this machine.
    pub idle_cores: Option<f64>,
    /// Likewise: how much their resident memory grew. The kernel's sockets are not in it.
    pub kb_a_session: Option<f64>,
    pub changes: Vec<Change>,
    /// Until the last of a third had resumed at another node, and had its watch back.
    pub moving_ms: f64,
    pub change_after_moving: Change,
    /// Connections that failed, or were refused.
    pub dropped: u32,
}

/// From before a write is sent.
#[derive(Default, Serialize)]
pub struct Change {
    /// Until the last watcher has the event.
    pub told_ms: f64,
    /// Until the last has read the new data, and so watches again.
    pub read_ms: f64,
}

impl Report {
    pub fn print(&self, as_json: bool) {
        if as_json {
            println!("{}", serde_json::json!(self));
            return;
        }
        println!("joined   {} sessions in {:.0} ms", self.sessions, self.joining_ms);
        if let Some((cores, kb)) = self.idle_cores.zip(self.kb_a_session) {
            println!(
                "idle     {cores:.2} cores, and {kb:.1} KB a session, on all servers together"
            );
        }
        let each = |time: fn(&Change) -> f64| {
            self.changes.iter().map(|change| format!("{:.0} ", time(change))).collect::<String>()
        };
        println!("changes  reached {} watchers in {}ms", self.watchers, each(|it| it.told_ms));
        println!("         and all had read them in {}ms", each(|it| it.read_ms));
        println!("moved    a third at once in {:.0} ms, and none expired", self.moving_ms);
        println!("         the next change took {:.0} ms", self.change_after_moving.told_ms);
        println!("dropped  {} connections", self.dropped);
    }
}
