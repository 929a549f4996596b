//! What is to happen later, in order of true time.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use super::network::SocketId;
use super::world::MachineId;

/// When, and then in the order of asking.
pub(super) type TimerId = (Duration, u64);

pub(super) enum Event {
    Wake(MachineId, Waker),
    Deliver(SocketId),
}

#[derive(Default)]
pub(super) struct Timers {
    events: BTreeMap<TimerId, Event>,
    count: u64,
}

impl Timers {
    pub fn set(&mut self, at: Duration, event: Event) -> TimerId {
        self.count += 1;
        self.events.insert((at, self.count), event);
        (at, self.count)
    }

    pub fn get_mut(&mut self, id: TimerId) -> Option<&mut Event> {
        self.events.get_mut(&id)
    }

    pub fn cancel(&mut self, id: TimerId) {
        self.events.remove(&id);
    }

    pub fn earliest(&self) -> Option<Duration> {
        self.events.first_key_value().map(|((at, _), _)| *at)
    }

    pub fn take_due(&mut self, now: Duration) -> Option<Event> {
        self.events.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }

    /// Makes a machine's sleepers set their timers again, after its clock changed pace.
    pub fn wake_early(&mut self, machine: MachineId) {
        self.events.retain(|_, event| match event {
            Event::Wake(owner, waker) if *owner == machine => {
                waker.wake_by_ref();
                false
            }
            _ => true,
        });
    }
}
