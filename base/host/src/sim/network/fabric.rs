//! Sockets, and the packets on their way between them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::task::Waker;
use std::time::Duration;

use rand::Rng;

use super::{Backlog, wake};
use crate::sim::timers::Event;
use crate::sim::world::{Crash, MachineId, World};

/// The longest that a sender waits to send again what a cut held back.
const RETRANSMIT_MAX: Duration = Duration::from_millis(200);

/// The most that can be written and not yet read: both kernels' buffers together.
const WINDOW_BYTES: usize = 256 << 10;
/// Linux grows the buffers of a connection that waits for its link to about this.
const NARROW_WINDOW_BYTES: usize = 4 << 20;

/// From, and to.
pub(in crate::sim) type Route = (MachineId, MachineId);

/// The two ends of a connection differ in the lowest bit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::sim) struct SocketId(u64);

impl SocketId {
    pub(super) fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }

    pub(super) fn port(self) -> u16 {
        0x8000 | self.0 as u16
    }
}

pub(in crate::sim) struct Fabric {
    pub latency: Range<Duration>,
    pub delays: BTreeMap<Route, Duration>,
    /// Other routes have no limit.
    pub bottlenecks: BTreeMap<Route, Bottleneck>,
    /// The probability of a spike, and the longest.
    pub spikes: (f64, Duration),
    pub losing_large_packets: BTreeSet<MachineId>,
    pub missing_large_packets: BTreeSet<MachineId>,
    cuts: BTreeSet<Route>,
    pub(super) ports: BTreeMap<(MachineId, u16), Backlog>,
    /// Both ends stay until both are closed.
    sockets: BTreeMap<SocketId, Socket>,
    opened: u64,
    /// When the last step of any attempt to connect arrives. It has no socket to wait in.
    pub(super) last_handshake: Duration,
}

/// Carries one packet at a time. Connections take turns at it.
pub(in crate::sim) struct Bottleneck {
    bits_per_second: u64,
    busy_until: Duration,
}

impl Bottleneck {
    pub fn new(bits_per_second: u64) -> Self {
        Self { bits_per_second, busy_until: Duration::ZERO }
    }

    /// Gives the time at which the last of these bytes has passed.
    fn carry(&mut self, bytes: usize, now: Duration) -> Duration {
        let nanos = 8 * bytes as u64 * 1_000_000_000 / self.bits_per_second;
        self.busy_until = self.busy_until.max(now) + Duration::from_nanos(nanos);
        self.busy_until
    }
}

#[derive(Default)]
pub(super) struct Socket {
    pub machine: MachineId,
    state: State,
    /// What is on its way here, and the earliest that each may arrive.
    inbound: VecDeque<(Duration, Packet)>,
    /// Whether the first of those has had its turn at the bottleneck.
    is_first_carried: bool,
    pub received: VecDeque<u8>,
    /// Bytes on their way or received. The peer may send no more than a window of them.
    pub unread: usize,
    pub peer_finished: bool,
    pub reset: bool,
    pub reader: Option<Waker>,
    pub writer: Option<Waker>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Open,
    Closed,
    /// Its machine lost power, and has not booted since.
    Forgotten,
}

pub(super) enum Packet {
    Data(Vec<u8>),
    Finish,
    Reset,
}

impl Default for Fabric {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(50)..Duration::from_micros(250),
            delays: BTreeMap::new(),
            bottlenecks: BTreeMap::new(),
            spikes: (0.0, Duration::ZERO),
            losing_large_packets: BTreeSet::new(),
            missing_large_packets: BTreeSet::new(),
            cuts: BTreeSet::new(),
            ports: BTreeMap::new(),
            sockets: BTreeMap::new(),
            opened: 0,
            last_handshake: Duration::ZERO,
        }
    }
}

impl Fabric {
    pub fn cut(&mut self, route: Route) {
        self.cuts.insert(route);
    }

    pub fn last_arrival(&self) -> Duration {
        let packets = self.sockets.values().flat_map(|socket| &socket.inbound);
        packets.map(|(arrival, _)| *arrival).fold(self.last_handshake, Duration::max)
    }

    pub(super) fn is_cut(&self, route: Route) -> bool {
        self.cuts.contains(&route)
    }

    /// Makes a connection, and returns the client's end.
    pub(super) fn open(&mut self, (client, server): Route) -> SocketId {
        self.opened += 1;
        let id = SocketId(self.opened * 2);
        self.sockets.insert(id, Socket { machine: client, ..Socket::default() });
        self.sockets.insert(id.peer(), Socket { machine: server, ..Socket::default() });
        id
    }

    pub(super) fn socket(&mut self, id: SocketId) -> &mut Socket {
        self.sockets.get_mut(&id).expect("a connection is kept until both ends close")
    }

    fn route_to(&self, id: SocketId) -> Route {
        (self.sockets[&id.peer()].machine, self.sockets[&id].machine)
    }

    /// How many more bytes may be sent to this socket.
    pub(super) fn room_at(&self, id: SocketId) -> usize {
        let is_narrow = self.bottlenecks.contains_key(&self.route_to(id));
        let window = if is_narrow { NARROW_WINDOW_BYTES } else { WINDOW_BYTES };
        window.saturating_sub(self.sockets[&id].unread)
    }

    /// The next packet for a socket, if it has arrived and has passed any bottleneck.
    fn take_arrived(&mut self, id: SocketId, now: Duration) -> Option<Packet> {
        let route = self.route_to(id);
        let socket = self.sockets.get_mut(&id)?;
        if let Some((arrival, Packet::Data(bytes))) = socket.inbound.front_mut()
            && *arrival <= now
            && let Some(bottleneck) = self.bottlenecks.get_mut(&route)
            && !std::mem::replace(&mut socket.is_first_carried, true)
        {
            *arrival = bottleneck.carry(bytes.len(), now);
        }
        let (_, packet) = socket.inbound.pop_front_if(|(arrival, _)| *arrival <= now)?;
        socket.is_first_carried = false;
        Some(packet)
    }

    pub(super) fn loses_large_packets(&self, from: SocketId) -> bool {
        let (receiver, sender) = self.route_to(from);
        self.losing_large_packets.contains(&sender)
            || self.missing_large_packets.contains(&receiver)
    }

    fn sockets_on(&self, machine: MachineId, state: State) -> Vec<SocketId> {
        let matching =
            self.sockets.iter().filter(|(_, s)| s.machine == machine && s.state == state);
        matching.map(|(id, _)| *id).collect()
    }
}

impl World {
    pub(super) fn latency(&mut self, route: Route) -> Duration {
        let usual = self.between(self.network.latency.clone());
        let added = self.network.delays.get(&route).copied().unwrap_or_default();
        let (probability, longest) = self.network.spikes;
        let spiked = probability > 0.0 && self.random.random_bool(probability);
        usual + added + if spiked { self.between(Duration::ZERO..longest) } else { Duration::ZERO }
    }

    pub(super) fn send(&mut self, from: SocketId, packet: Packet) {
        let to = from.peer();
        let arrival = self.now + self.latency(self.network.route_to(to));
        let inbound = &mut self.network.socket(to).inbound;
        inbound.push_back((arrival, packet));
        if inbound.len() == 1 {
            self.timers.set(arrival, Event::Deliver(to));
        }
    }

    /// Hands a socket, in order, the packets whose time has come.
    pub fn deliver(&mut self, id: SocketId) {
        if !self.network.sockets.contains_key(&id) || self.network.is_cut(self.network.route_to(id))
        {
            return;
        }
        let mut unwanted = false;
        while let Some(packet) = self.network.take_arrived(id, self.now) {
            let socket = self.network.socket(id);
            match (packet, socket.state) {
                (Packet::Data(bytes), State::Open) => socket.received.extend(&bytes),
                (Packet::Data(_), State::Closed) => unwanted = true,
                (Packet::Data(_), State::Forgotten) => {}
                (Packet::Finish, _) => socket.peer_finished = true,
                (Packet::Reset, _) => {
                    socket.reset = true;
                    wake(&mut socket.writer);
                }
            }
            wake(&mut socket.reader);
        }
        if let Some((arrival, _)) = self.network.socket(id).inbound.front() {
            self.timers.set(*arrival, Event::Deliver(id));
        }
        if unwanted {
            self.send(id, Packet::Reset);
        }
    }

    pub fn heal(&mut self, healed: impl Fn(Route) -> bool) {
        let network = &self.network;
        let is_freed = |route| network.is_cut(route) && healed(route);
        let freed: Vec<_> =
            network.sockets.keys().copied().filter(|&id| is_freed(network.route_to(id))).collect();
        self.network.cuts.retain(|&route| !healed(route));
        for id in freed {
            let resent = self.now + self.between(Duration::ZERO..RETRANSMIT_MAX);
            if let Some((arrival, _)) = self.network.socket(id).inbound.front_mut() {
                *arrival = resent.max(*arrival);
                self.timers.set(*arrival, Event::Deliver(id));
            }
        }
    }

    pub(super) fn close(&mut self, id: SocketId) {
        let socket = self.network.socket(id);
        let graceful = socket.state == State::Open && socket.received.is_empty();
        socket.state = State::Closed;
        socket.received = VecDeque::new();
        wake(&mut socket.reader);
        wake(&mut socket.writer);
        if self.network.socket(id.peer()).state == State::Closed {
            self.network.sockets.remove(&id);
            self.network.sockets.remove(&id.peer());
        } else {
            self.send(id, if graceful { Packet::Finish } else { Packet::Reset });
        }
    }

    pub fn end_connections(&mut self, machine: MachineId, how: Crash) {
        self.network.ports.retain(|(owner, _), _| *owner != machine);
        for id in self.network.sockets_on(machine, State::Open) {
            if how == Crash::Kill {
                self.close(id);
                continue;
            }
            self.network.socket(id).state = State::Forgotten;
            // Of what it wrote, the rest had not left the machine.
            let sent = &mut self.network.socket(id.peer()).inbound;
            sent.truncate(self.random.random_range(0..=sent.len()));
        }
    }

    pub fn reset_forgotten_connections(&mut self, machine: MachineId) {
        for id in self.network.sockets_on(machine, State::Forgotten) {
            self.close(id);
        }
    }
}
