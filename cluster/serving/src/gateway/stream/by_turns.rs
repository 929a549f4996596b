//! The queue in which clients' records wait for a stream, in either direction.
//!
//! Clients share it equally by bytes, as in start-time fair queueing. One client's channels take turns,
//! and each channel keeps its order. A client that has sent little of late goes next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use xxhash_rust::xxh3::xxh3_64;

/// Whose turn a record waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lane {
    /// A hash of its name.
    client: u64,
    /// It belongs to one client for as long as any of its records waits.
    pub channel: u64,
}

impl Lane {
    /// For what must keep its order among all of a gateway's clients.
    pub const SHARED: Self = Self { client: 0, channel: 0 };

    pub fn new(client: &str, channel: u64) -> Self {
        Self { client: xxh3_64(client.as_bytes()), channel }
    }
}

pub struct ByTurns<T> {
    /// Each has some item.
    channels: BTreeMap<u64, Channel<T>>,
    /// One with no channel stays until its turn comes, so that it cannot go again sooner.
    clients: BTreeMap<u64, Client>,
    /// Each of `clients`, by the virtual time of its next turn.
    order: BTreeSet<(u64, u64)>,
    virtual_now: u64,
    last_place: u64,
}

struct Channel<T> {
    client: u64,
    place: u64,
    items: VecDeque<T>,
}

struct Client {
    next_turn: u64,
    channels_by_place: BTreeMap<u64, u64>,
}

impl<T> Default for ByTurns<T> {
    fn default() -> Self {
        let (channels, clients, order, virtual_now, last_place) = Default::default();
        Self { channels, clients, order, virtual_now, last_place }
    }
}

impl<T> ByTurns<T> {
    pub fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    pub fn push(&mut self, Lane { client, channel }: Lane, item: T) {
        if self.is_empty() {
            self.clients.clear();
            self.order.clear();
        }
        let Self { channels, clients, order, virtual_now, last_place } = self;
        let join = || {
            let waiting = clients.entry(client).or_insert_with(|| {
                order.insert((*virtual_now, client));
                Client { next_turn: *virtual_now, channels_by_place: BTreeMap::new() }
            });
            *last_place += 1;
            waiting.channels_by_place.insert(*last_place, channel);
            Channel { client, place: *last_place, items: VecDeque::new() }
        };
        channels.entry(channel).or_insert_with(join).items.push_back(item);
    }

    /// It stays that client's turn until it has [spent](Self::spend) something.
    pub fn pop(&mut self) -> Option<(Lane, T)> {
        while !self.is_empty() {
            let &(turn, client) = self.order.first().expect("each channel's client has a turn");
            let places =
                &mut self.clients.get_mut(&client).expect("it has a turn").channels_by_place;
            let Some((_, channel)) = places.pop_first() else {
                self.clients.remove(&client);
                self.order.pop_first();
                continue;
            };
            assert!(turn >= self.virtual_now, "a turn at {turn} comes after {}", self.virtual_now);
            let waiting = self.channels.get_mut(&channel).expect("its client has it");
            let item = waiting.items.pop_front().expect("each channel has some item");
            self.virtual_now = turn;
            if waiting.items.is_empty() {
                self.channels.remove(&channel);
            } else {
                self.last_place += 1;
                waiting.place = self.last_place;
                places.insert(waiting.place, channel);
            }
            return Some((Lane { client, channel }, item));
        }
        None
    }

    /// The item that was last taken, from this lane, has taken so many bytes of the stream.
    pub fn spend(&mut self, Lane { client, .. }: Lane, bytes: usize) {
        let next_turn = &mut self.clients.get_mut(&client).expect("it has had a turn").next_turn;
        self.order.remove(&(*next_turn, client));
        *next_turn += bytes as u64;
        self.order.insert((*next_turn, client));
    }

    /// Takes out all that waits for a channel, oldest first.
    pub fn remove(&mut self, channel: u64) -> impl Iterator<Item = T> + use<T> {
        let removed = self.channels.remove(&channel);
        if let Some(Channel { client, place, .. }) = &removed {
            self.clients.get_mut(client).expect("it had a channel").channels_by_place.remove(place);
        }
        removed.into_iter().flat_map(|it| it.items)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(queue: &mut ByTurns<&'static str>, count: usize) -> Vec<&'static str> {
        let take_turn = || {
            let (lane, item) = queue.pop()?;
            queue.spend(lane, if item == "large" { 1000 } else { 100 });
            Some(item)
        };
        std::iter::from_fn(take_turn).take(count).collect()
    }

    #[test]
    fn a_client_with_large_items_waits_for_as_many_bytes_of_another_even_if_it_leaves_between() {
        let (mut queue, large) = (ByTurns::default(), Lane::new("large", 1));
        (0..20).for_each(|_| queue.push(Lane::new("small", 2), "small"));
        queue.push(large, "large");
        assert!(next(&mut queue, 2).contains(&"large"));
        queue.push(large, "large");
        assert_eq!(next(&mut queue, 9), ["small"; 9]);
        assert!(next(&mut queue, 2).contains(&"large"));
    }

    #[test]
    fn one_clients_channels_take_turns_and_keep_their_order() {
        let mut queue = ByTurns::default();
        for (channel, item) in [(1, "a1"), (1, "a2"), (1, "a3"), (2, "b1"), (3, "c1"), (2, "b2")] {
            queue.push(Lane::new("one", channel), item);
        }
        assert_eq!(Vec::from_iter(queue.remove(3)), ["c1"]);
        assert_eq!(next(&mut queue, 9), ["a1", "b1", "a2", "b2", "a3"]);
        assert!(queue.is_empty());
    }
}
