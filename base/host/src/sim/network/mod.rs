//! TCP as a program sees it: ordered bytes, bounded buffers, and silence when the way is cut.

mod fabric;
mod stream;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::task::{Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;

pub(super) use self::fabric::{Bottleneck, Fabric, Route, SocketId};
use self::stream::Stream;
use super::clock::Sleep;
use super::process::Process;
use super::world::{MachineId, Status, World};
use crate::{Connection, Handshake, Listener, Network, without_handshake};

/// As on Linux, an unanswered attempt to connect is made again after 1 s, 2 s and so on.
const CONNECT_ATTEMPTS: u32 = 7;

/// A listening port's connections that have not been accepted yet.
#[derive(Default)]
struct Backlog {
    waiting: VecDeque<SocketId>,
    acceptor: Option<Waker>,
}

fn parse(address: &str) -> io::Result<(&str, u16)> {
    let parsed = address.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
    parsed.ok_or_else(|| io::Error::new(ErrorKind::InvalidInput, "an address is host:port"))
}

#[async_trait]
impl Network for Process {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (name, port) = parse(address)?;
        let mut world = self.world.lock();
        let local = name == "0.0.0.0" || world.find_machine(name) == Some(self.id.machine);
        let refusal = |kind| io::Error::new(kind, format!("cannot listen on {address}: {kind}"));
        if !local || !world.is_alive(self.id) {
            return Err(refusal(ErrorKind::AddrNotAvailable));
        }
        if world.network.ports.contains_key(&(self.id.machine, port)) {
            return Err(refusal(ErrorKind::AddrInUse));
        }
        world.network.ports.insert((self.id.machine, port), Backlog::default());
        Ok(Box::new(Port { process: self.clone(), port }))
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let (name, port) = parse(address)?;
        let server = self.world.lock().find_machine(name).ok_or(ErrorKind::ConnectionRefused)?;
        let (there, back) = ((self.id.machine, server), (server, self.id.machine));
        for attempt in 0..CONNECT_ATTEMPTS {
            self.travel(there).await;
            if self.world.lock().can_shake_hands(there) {
                let opened = self.open_stream(server, port);
                self.travel(back).await;
                return Ok(Box::new(opened?));
            }
            Sleep::for_true_time(&self.world, Duration::from_secs(1 << attempt)).await;
        }
        Err(ErrorKind::TimedOut.into())
    }
}

impl Process {
    fn travel(&self, route: Route) -> Sleep {
        let latency = {
            let world = &mut *self.world.lock();
            let latency = world.latency(route);
            world.network.last_handshake = world.network.last_handshake.max(world.now + latency);
            latency
        };
        Sleep::for_true_time(&self.world, latency)
    }

    fn open_stream(&self, server: MachineId, port: u16) -> io::Result<Stream> {
        let mut world = self.world.lock();
        if !world.is_alive(self.id) || !world.network.ports.contains_key(&(server, port)) {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        let socket = world.network.open((self.id.machine, server));
        let backlog = world.network.ports.get_mut(&(server, port)).expect("checked above");
        backlog.waiting.push_back(socket.peer());
        wake(&mut backlog.acceptor);
        Ok(Stream::new(self.clone(), socket))
    }
}

impl World {
    fn can_shake_hands(&self, (client, server): Route) -> bool {
        let cut = self.network.is_cut((client, server)) || self.network.is_cut((server, client));
        !cut && self.machines[server].status != Status::NoPower
    }
}

fn wake(waiter: &mut Option<Waker>) {
    if let Some(waker) = waiter.take() {
        waker.wake();
    }
}

struct Port {
    process: Process,
    port: u16,
}

#[async_trait]
impl Listener for Port {
    async fn accept(&mut self) -> io::Result<(Handshake, String)> {
        std::future::poll_fn(|context| {
            let Self { process, port } = self;
            let mut world = process.world.lock();
            if !world.is_alive(process.id) {
                return Poll::Pending;
            }
            let backlog = world.network.ports.entry((process.id.machine, *port)).or_default();
            let Some(socket) = backlog.waiting.pop_front() else {
                backlog.acceptor = Some(context.waker().clone());
                return Poll::Pending;
            };
            let client = world.network.socket(socket.peer()).machine;
            let from = format!("{}:{}", world.machines[client].name, socket.port());
            let stream = Box::new(Stream::new(process.clone(), socket));
            Poll::Ready(Ok((without_handshake(stream), from)))
        })
        .await
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        let mut world = self.process.world.lock();
        if world.is_alive(self.process.id) {
            let backlog = world.network.ports.remove(&(self.process.id.machine, self.port));
            backlog.into_iter().flat_map(|backlog| backlog.waiting).for_each(|id| world.close(id));
        }
    }
}
