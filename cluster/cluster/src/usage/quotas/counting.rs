//! Counting the bytes of what has a quota of space. Each shard's leader reads all such rows in turn.
//!
//! The size on disk would cost nothing, but deleting rows need not make that fall.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::Instant;
use stratum_stack::{ByteCount, Replica};

use super::space::Space;
use crate::Node;
use crate::usage::TICK;
use crate::usage::parts::Part;

/// Unless it is urgent, counting rests so many times as long as it works.
const REST_FACTOR: u32 = 49;
/// The same while a quota is used up, since writers then wait for a count to show what was deleted.
const REST_FACTOR_WHEN_FULL: u32 = 9;
/// Work that would earn more has mostly waited.
const REST_MAX: Duration = Duration::from_secs(10);

impl Node {
    pub(in crate::usage) async fn keep_counting_space(&self) {
        let (host, mut rest_until) = (self.host(), Instant::default());
        let mut counts = BTreeMap::<Part, ByteCount>::new();
        loop {
            let (mut before, began) = (std::mem::take(&mut counts), host.now());
            let (mut must_hurry, mut rest_factor) = (false, REST_FACTOR);
            // One step for each, so that a small table does not wait for all of a large one.
            for (part, Need { is_full, is_awaited }) in self.parts_to_count() {
                let is_led = |replica: &Replica| replica.members().leader == self.id();
                let Some(replica) = self.replica(part.shard).filter(is_led) else { continue };
                let count = before.remove(&part).unwrap_or_default();
                if is_full {
                    rest_factor = REST_FACTOR_WHEN_FULL;
                }
                let is_urgent = is_awaited || count.total().is_none();
                let Part { database, dataset, .. } = part.clone();
                let count = match is_urgent || began >= rest_until {
                    true => {
                        host.isolate(move || replica.count_bytes(&database, dataset, count)).await
                    }
                    false => Some(count),
                };
                must_hurry |= is_urgent && count.as_ref().is_some_and(ByteCount::is_under_way);
                counts.extend(count.map(|count| (part, count)));
            }
            let counted = counts.iter().filter_map(|(part, count)| {
                Some(((part.collection.clone(), part.shard), (count.total()?, count.as_of())))
            });
            self.usage().shares.lock().counted = counted.collect();
            if began >= rest_until {
                rest_until = host.now() + REST_MAX.min(rest_factor * (host.now() - began));
            }
            if !counts.values().any(ByteCount::is_under_way) {
                host.tick(TICK).await;
            } else if !must_hurry {
                host.sleep_until(rest_until.min(host.next_tick(TICK))).await;
            }
        }
    }

    /// Those that have a quota of space.
    fn parts_to_count(&self) -> BTreeMap<Part, Need> {
        let (quotas, mut needs) = (self.map().quotas.clone(), BTreeMap::<_, Need>::new());
        for (subject, limit) in quotas.iter().filter_map(|it| Some((&it.subject, it.bytes?))) {
            let judge = |space: &Space| (space.is_full(limit), space.needs_count(limit));
            let judged = self.usage().shares.lock().space_of(subject).map(judge);
            let (is_full, is_awaited) = judged.unwrap_or_default();
            for part in self.parts_charged_to(subject) {
                let need = needs.entry(part).or_default();
                need.is_full |= is_full;
                need.is_awaited |= is_awaited;
            }
        }
        needs
    }
}

/// What the quotas on a part ask of its count.
#[derive(Default)]
struct Need {
    is_full: bool,
    is_awaited: bool,
}
