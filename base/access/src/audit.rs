//! The lines of a node's log that say who changed the cluster, and who was denied.
//!
//! What callers have named goes into fields, which both log formats escape. No line has a key.

use std::collections::BTreeMap;
use std::fmt::Display;

use parking_lot::Mutex;

use crate::Permit;

/// The target of these lines.
pub const AUDIT: &str = "audit";
/// In one period, so many clients are named, each with so many of its denials.
const CLIENTS_MAX: usize = 32;
const LINES_A_CLIENT_MAX: u64 = 3;
/// Collectors cut long lines, so a longer action goes on in further ones.
const ACTION_BYTES_A_LINE: usize = 4096;

impl Permit {
    /// Logs that the caller has asked for `action`, and then how that ended. The first line stands
    /// even if the caller hangs up meanwhile.
    pub async fn audited<T, E: Display>(
        &self,
        action: String,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.audited_if(action, work, |_| true).await
    }

    /// The same, for work that may succeed without doing anything, as when its condition does not hold.
    pub async fn audited_if<T, E: Display>(
        &self,
        action: String,
        work: impl Future<Output = Result<T, E>>,
        is_done: impl FnOnce(&T) -> bool,
    ) -> Result<T, E> {
        let (client, mut parts) = (self.caller(), parts_of(&action));
        let action = parts.next().unwrap_or_default();
        tracing::info!(target: AUDIT, client, action, "asked");
        parts.for_each(|action| tracing::info!(target: AUDIT, client, action, "continued"));
        let result = work.await;
        match result.as_ref().map(is_done).map_err(|why| format!("{:.512}", why.to_string())) {
            Ok(true) => tracing::info!(target: AUDIT, client, action, "done"),
            Ok(false) => tracing::info!(target: AUDIT, client, action, "unchanged"),
            Err(why) => tracing::info!(target: AUDIT, client, action, why, "failed"),
        }
        result
    }
}

fn parts_of(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let part;
        (part, text) = text.split_at(text.floor_char_boundary(ACTION_BYTES_A_LINE));
        Some(part).filter(|it| !it.is_empty())
    })
}

/// One node's, in the present period.
#[derive(Default)]
pub(crate) struct Denials(Mutex<Period>);

#[derive(Default)]
struct Period {
    by_client: BTreeMap<String, u64>,
    of_others: u64,
}

impl Denials {
    pub fn note(&self, client: &str, why: impl Display) {
        if self.count(client) {
            tracing::warn!(target: AUDIT, client, why = why.to_string(), "denied");
        }
    }

    /// Says how many were not logged one by one, and begins a new period.
    pub fn end_period(&self) {
        let Period { by_client, of_others } = std::mem::take(&mut *self.0.lock());
        for (client, count) in by_client.into_iter().filter(|it| it.1 > LINES_A_CLIENT_MAX) {
            tracing::warn!(target: AUDIT, client, times = count - LINES_A_CLIENT_MAX, "denied again");
        }
        if of_others > 0 {
            tracing::warn!(target: AUDIT, times = of_others, "denied other clients");
        }
    }

    /// Says whether this one gets a line.
    fn count(&self, client: &str) -> bool {
        let Period { by_client, of_others } = &mut *self.0.lock();
        if let Some(count) = by_client.get_mut(client) {
            *count += 1;
            *count <= LINES_A_CLIENT_MAX
        } else if by_client.len() < CLIENTS_MAX {
            by_client.insert(client.into(), 1);
            true
        } else {
            *of_others += 1;
            false
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_denials_gets_few_lines_and_hides_no_other_client() {
        let denials = Denials::default();
        assert_eq!((0..100_000).filter(|_| denials.count("noisy")).count(), 3);
        assert!(denials.count("quiet"));
        assert_eq!((0..100_000).filter(|client| denials.count(&client.to_string())).count(), 30);
        denials.end_period();
        assert!(denials.count("noisy") && denials.count("99999"));
    }
}
