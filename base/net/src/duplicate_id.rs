//! Finding out that another process runs under this node's ID.

use std::io;
use std::time::Duration;

use crate::dial::dial_at;
use crate::strand::Strand;
use crate::{Lane, Peers};

/// Ends the refusal that a second process with a node's ID is given.
pub(crate) const DUPLICATE_ID: &str =
    "is running at another address; give each node an ID of its own";

/// A peer may take a moment to notice that the first process has died.
const DOUBT: Duration = Duration::from_secs(3);
/// A process that is only starved or paused should not lose its place.
const SILENT_TICKS_MAX: u32 = 30;
const TICK: Duration = Duration::from_millis(500);

impl Peers {
    /// Whether a process with this node's ID, other than this one, answers at `address`.
    pub async fn has_duplicate_at(&self, address: &str) -> bool {
        let asking = async {
            loop {
                match dial_at(self, self.me(), address, Strand::first_of(Lane::Control)).await {
                    Err(error) if error.kind() == io::ErrorKind::TimedOut => {}
                    dialled => return dialled.is_err_and(|error| is_about_duplicate(&error)),
                }
            }
        };
        // In ticks, so that this process does not take its own pauses for the other's silence.
        let waiting = async {
            for _ in 0..SILENT_TICKS_MAX {
                self.host().sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            is_there = asking => is_there,
            () = waiting => false,
        }
    }

    /// Returns the reason, once others keep turning this node away as a second one of its ID.
    pub async fn until_refused_as_duplicate(&self) -> String {
        let mut refusals = self.duplicate_refusals().subscribe();
        let _ = refusals.changed().await;
        self.host().sleep(DOUBT).await;
        refusals.mark_unchanged();
        let _ = refusals.changed().await;
        refusals.borrow().clone()
    }

    pub(crate) fn note_refusal(&self, error: &io::Error) {
        if is_about_duplicate(error) {
            self.duplicate_refusals().send_replace(error.to_string());
        }
    }
}

fn is_about_duplicate(error: &io::Error) -> bool {
    error.to_string().ends_with(DUPLICATE_ID)
}
