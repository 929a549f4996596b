//! Takes away the home shard's further replicas, which it had before format 8. Their clients must
//! reconnect, so they go one at a time, and only while the rest have room for every connection.

use stratum_host::Instant;

use super::Controller;
use crate::fleet::FrontendHealth;
use crate::map::{Map, ShardRecord};
use crate::placement::{COPIES, majority};

/// So many replicas leave in one `balance_after`. By default each one's clients have 5 s to move.
const REMOVALS_PER_BALANCE_AFTER: u32 = 6;

#[derive(Default)]
pub(super) struct Surplus {
    /// When the shard was last seen to move.
    moved: Option<Instant>,
    lacks_room: bool,
}

impl Surplus {
    /// How many replicas a shard should have in this round, if more than one on each log server.
    fn keep(&mut self, replicas: usize, may_remove: bool, ports: &[&FrontendHealth]) -> usize {
        let lacks_room = !has_room_without_one(ports);
        if lacks_room && !self.lacks_room {
            tracing::warn!(
                "the namespace keeps {replicas} replicas, since fewer would have no room for its \
                 connections; raise their limit on open files, or run `stratum shard replicas`"
            );
        }
        self.lacks_room = lacks_room;
        replicas - usize::from(may_remove && !lacks_room)
    }
}

impl Controller {
    /// In place of [`Map::replicas_wanted`].
    pub(super) fn replicas_wanted_now(
        &self,
        map: &Map,
        record: &ShardRecord,
        is_calm: bool,
    ) -> Option<usize> {
        let (now, to) = (self.node.host().now(), record.destination());
        let staying = Vec::from_iter(to.replicas.iter().filter(|&&it| !map.roll.is_leaving(it)));
        if !map.may_have_surplus_replicas(record) || staying.len() <= to.servers.len().max(COPIES) {
            return map.replicas_wanted(record);
        }
        let mut surplus = self.surplus.lock();
        if record.moving.is_some() {
            surplus.moved = Some(now);
        }
        let pause = self.settings.balance_after / REMOVALS_PER_BALANCE_AFTER;
        let has_rested = record.moving.is_none() && surplus.moved.is_none_or(|it| now - it > pause);
        let ports = Vec::from_iter(staying.iter().filter_map(|&&it| self.tally.frontends_of(it)));
        let may_remove = is_calm && has_rested && ports.len() == staying.len();
        Some(surplus.keep(staying.len(), may_remove, &ports))
    }
}

/// Whether the ZooKeeper connections would fit with one replica fewer, also if a minority then failed.
fn has_room_without_one(ports: &[&FrontendHealth]) -> bool {
    let open: u64 = ports.iter().map(|it| it.zookeeper_connections).sum();
    let mut rooms = Vec::from_iter(ports.iter().map(|it| it.zookeeper_connections_max));
    rooms.sort_unstable();
    rooms.truncate(rooms.len().saturating_sub(1 + COPIES - majority(COPIES)));
    open <= rooms.iter().sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of forty replicas are left, if each has room for 20,000 connections.
    fn left_with(connections: u64) -> usize {
        let (mut surplus, mut replicas) = (Surplus::default(), 40);
        for _ in COPIES..40 {
            let port = FrontendHealth {
                zookeeper_connections: connections / replicas as u64,
                zookeeper_connections_max: 20_000,
                ..Default::default()
            };
            replicas = surplus.keep(replicas, true, &vec![&port; replicas]);
        }
        replicas
    }

    #[test]
    fn replicas_stay_if_their_connections_would_not_outlive_two_failures_without_them() {
        assert_eq!([0, 60_000, 61_000, 300_000].map(left_with), [5, 5, 6, 17]);
    }
}
