//! One client. It pings, leaves a silent node, and tries every other in turn, all so promptly that
//! it reaches a working node within its timeout if there is one. So its session must never expire.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use stratum_host::Host;
use stratum_namespace::model::Code;
use stratum_namespace::protocol::opcode::{EXISTS, PING};
use stratum_namespace::testing::calls::{self, EPHEMERAL, call, create};
use stratum_namespace::testing::client::{Answer, Client, Message, Refusal, Session};

use super::lock::Claim;
use super::registers::{self, ALWAYS_THERE, DELETE};
use super::watches::Watches;
use super::{PRESENCE, SESSION_TIMEOUT, ZooKeeperClients, frontend_address};
use crate::ms;
use crate::stack::history::{Call, CallId, Event, KEYS, Write};

const PING_AFTER: Duration = ms(300);
const SILENCE_MAX: Duration = ms(1000);
const CONNECT_WAIT: Duration = ms(400);

/// One session.
pub struct Visitor {
    clients: Arc<ZooKeeperClients>,
    index: usize,
    host: Host,
    session: Session,
    claim: Claim,
    /// Each request of this connection that has no reply yet, with whether the session's lock had
    /// passed to another when it was sent.
    unanswered: VecDeque<(Purpose, bool)>,
    /// The last write of this connection that cannot be rejected.
    last_update: Option<CallId>,
}

#[derive(Clone, Copy)]
enum Purpose {
    Register(CallId, Call),
    Watch(CallId, Call),
    RestoreWatches,
    Lock,
    Presence,
}

/// Why a connection ended.
enum Parting {
    Lost,
    Abandoned,
}

impl Visitor {
    pub async fn keep_visiting(clients: Arc<ZooKeeperClients>, index: usize, host: Host) {
        loop {
            let (claim, unanswered, last_update) = Default::default();
            let (clients, host) = (clients.clone(), host.clone());
            let session = Session::new(SESSION_TIMEOUT);
            Self { clients, index, host, session, claim, unanswered, last_update }.visit().await;
        }
    }

    async fn visit(mut self) {
        // A node may not hear that its client has left, and must then learn it from the log.
        let mut _left_open = None;
        loop {
            let mut client = self.connect().await;
            let parting = self.converse(&mut client).await;
            self.session = client.session.clone();
            _left_open = self.clients.stage.sim.chance(0.25).then_some(client);
            self.claim.lose_connection();
            (self.unanswered, self.last_update) = Default::default();
            if let Parting::Abandoned = parting {
                self.host.mark("client.session_abandoned");
                self.clients.presence.lock().insert(self.session.id, false);
                return *self.watches() = Watches::default();
            }
        }
    }

    async fn connect(&mut self) -> Client {
        let mut nodes = self.clients.stage.ids.to_vec();
        self.clients.stage.sim.shuffle(&mut nodes);
        loop {
            for &node in &nodes {
                let (id, address) = (self.session.id, frontend_address(node));
                let was_deposed = self.clients.lock.has_passed_on(self.claim);
                let connecting = Client::connect(&self.host, &address, self.session.clone());
                match self.host.timeout(CONNECT_WAIT, connecting).await {
                    Ok(Ok(client)) => {
                        tracing::debug!("session {} is at {node}", client.session.id);
                        assert!(!was_deposed, "OneHolder: session {id} outlived its lock");
                        self.session = client.session.clone();
                        return client;
                    }
                    Ok(Err(Refusal::Expired)) => panic!("KeptSessionsLast: session {id} expired"),
                    _ => tracing::debug!("session {id} cannot get in at {node}"),
                }
            }
            self.host.sleep(self.host.jitter(ms(200))).await;
        }
    }

    async fn converse(&mut self, client: &mut Client) -> Parting {
        let stage = self.clients.stage.clone();
        client.send(self.greeting()).await;
        let (mut heard, mut spoke) = (self.host.now(), self.host.now());
        let (mut turn, mut written) = (heard + stage.gap(), self.clients.just_written.subscribe());
        loop {
            tokio::select! {
                biased;
                message = client.next() => {
                    let Some(message) = message else { return Parting::Lost };
                    heard = self.host.now();
                    self.hear(message);
                    continue;
                }
                _ = written.changed() => {
                    let key = *written.borrow();
                    client.send([self.use_register(key, None)]).await;
                    continue;
                }
                () = self.host.sleep_until(turn.min(spoke + PING_AFTER)) => spoke = self.host.now(),
            }
            let mut requests = vec![call(PING, ())];
            if spoke >= turn {
                turn = spoke + stage.gap() * 3;
                requests.extend(self.act());
            }
            client.send(requests).await;
            if stage.is_under_load() && stage.sim.chance(0.01) {
                return Parting::Abandoned;
            }
            // Now and then it walks away from a healthy node too, with requests in flight.
            if spoke - heard > SILENCE_MAX || (stage.is_under_load() && stage.sim.chance(0.02)) {
                return Parting::Lost;
            }
        }
    }

    fn greeting(&mut self) -> Vec<calls::Call> {
        let restore = self.watches().restore(self.session.last_seen);
        let mut requests = vec![self.expect(Purpose::RestoreWatches, restore)];
        if !self.clients.presence.lock().contains_key(&self.session.id) {
            let create = create(&format!("{PRESENCE}/{}", self.session.id), EPHEMERAL);
            requests.push(self.expect(Purpose::Presence, create));
        }
        requests
    }

    /// A few requests, to be sent without waiting for each other.
    fn act(&mut self) -> Vec<calls::Call> {
        let sim = self.clients.stage.sim.clone();
        let count = if self.clients.stage.is_under_load() { 1 + sim.below(6) } else { 0 };
        let request = |_| {
            let key = sim.below(KEYS);
            match sim.below(10) {
                0..3 => self.watch(key),
                3..6 => Some(self.use_register(key, None)),
                6 => self.claim.next_request().map(|request| self.expect(Purpose::Lock, request)),
                _ if key == ALWAYS_THERE => Some(self.use_register(key, Some(Write::UPDATE))),
                _ => {
                    let write = *sim.pick(&[Write::CREATE, Write::UPDATE, DELETE]);
                    Some(self.use_register(key, Some(write)))
                }
            }
        };
        (0..count).filter_map(request).collect()
    }

    fn use_register(&mut self, key: u64, write: Option<Write>) -> calls::Call {
        let (id, call) = self.begin(key, write);
        if key == ALWAYS_THERE && write.is_some() {
            self.last_update = Some(id);
        }
        self.expect(Purpose::Register(id, call), registers::request(id, call))
    }

    fn watch(&mut self, key: u64) -> Option<calls::Call> {
        let is_for_key =
            |(purpose, _): &(_, _)| matches!(purpose, Purpose::Watch(_, it) if it.key == key);
        if self.watches().has(key) || self.unanswered.iter().any(is_for_key) {
            return None;
        }
        let (id, read) = self.begin(key, None);
        Some(self.expect(Purpose::Watch(id, read), call(EXISTS, (registers::path(key), true))))
    }

    fn begin(&self, key: u64, write: Option<Write>) -> (CallId, Call) {
        let call =
            Call { key, write, ordered_session: Some(self.session.id), follows: self.last_update };
        (self.clients.history.begin(call), call)
    }

    fn expect(&mut self, purpose: Purpose, request: calls::Call) -> calls::Call {
        self.unanswered.push_back((purpose, self.clients.lock.has_passed_on(self.claim)));
        request
    }

    fn hear(&mut self, message: Message) {
        match message {
            Message::Pong => {}
            Message::Event((_, path)) => {
                self.host.mark("client.notified");
                self.clients.history.record(self.watches().fire(&path), Event::Notified);
            }
            Message::Reply(answer) => {
                let (purpose, was_deposed) = self.unanswered.pop_front().expect("a request");
                let id = self.session.id;
                assert!(
                    !was_deposed || answer.is_err(),
                    "OneHolder: session {id} outlived its lock"
                );
                self.take_answer(purpose, &answer);
            }
        }
    }

    fn take_answer(&mut self, purpose: Purpose, answer: &Answer) {
        match purpose {
            Purpose::Register(id, call) => self.record(id, call, answer),
            Purpose::Watch(id, call) => {
                self.record(id, call, answer);
                self.watches().set(call.key, id, answer);
            }
            Purpose::RestoreWatches => {}
            Purpose::Lock => {
                self.claim = self.clients.lock.conclude(self.session.id, answer);
                if let Claim::Held(_) = self.claim {
                    self.host.mark("client.lock_taken");
                }
            }
            Purpose::Presence if answer.is_ok() || *answer == Err(Code::NodeExists as i32) => {
                self.clients.presence.lock().insert(self.session.id, true);
            }
            Purpose::Presence => {}
        }
    }

    fn record(&self, id: CallId, call: Call, answer: &Answer) {
        let (outcome, watches) = (registers::outcome(call, answer), self.watches());
        if let Event::Applied(_) = outcome {
            assert!(!watches.has(call.key), "NoMissedChange: call {id} fired no watch of its own");
            self.clients.just_written.send_replace(call.key);
        } else if call.write.is_none() {
            watches.check(call.key, answer).unwrap_or_else(|how| panic!("{how}"));
        }
        if registers::found_no_room(answer) {
            self.clients.history.note_no_room(id);
        }
        self.clients.history.record(id, outcome);
    }

    fn watches(&self) -> MutexGuard<'_, Watches> {
        self.clients.watches[self.index].lock()
    }
}
