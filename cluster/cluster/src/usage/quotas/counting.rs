//! Counting the bytes of what has a quota of space. Each shard's leader reads all such rows in turn.
//!
//! The size on disk would cost nothing, but deleting rows need not make that fall.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::Instant;
use stratum_stack::{ByteCount, Replica};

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
            for (part, room) in self.room_in_parts() {
                let is_led = |replica: &Replica| replica.members().leader == self.id();
                let Some(replica) = self.replica(part.shard).filter(is_led) else { continue };
                let count = before.remove(&part).unwrap_or_default();
                if room == 0 {
                    rest_factor = REST_FACTOR_WHEN_FULL;
                }
                let is_urgent = is_urgent(&replica, &count, room);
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
                Some(((part.collection.clone(), part.shard), count.total()?))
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

    /// The parts that have a quota of space, each with its even share of what is left of that.
    fn room_in_parts(&self) -> BTreeMap<Part, u64> {
        let (quotas, mut rooms) = (self.map().quotas.clone(), BTreeMap::new());
        for (subject, limit) in quotas.iter().filter_map(|it| Some((&it.subject, it.bytes?))) {
            let used = self.usage().shares.lock().bytes_of(subject);
            let parts = self.parts_charged_to(subject);
            let share = limit.saturating_sub(used) / parts.len().max(1) as u64;
            for part in parts {
                rooms.entry(part).and_modify(|room| *room = share.min(*room)).or_insert(share);
            }
        }
        rooms
    }
}

/// A fast writer would outrun a count that rests. This takes writes of half the part's size, so that
/// one which is nearly full, and only overwritten, is not counted without end.
fn is_urgent(replica: &Replica, count: &ByteCount, room: u64) -> bool {
    replica.bytes_played_since(count) > room.max(count.total().unwrap_or(0) / 2)
}
