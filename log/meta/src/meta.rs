//! The handle that a node holds.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use stratum_host::Task;
use stratum_log::{MetaError, MetaStore, REGISTER_BYTES_MAX, Swap, Version, Versioned};
use stratum_net::{CallError, Handler, Peers, Request};
use stratum_types::{NodeId, wire};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use crate::client::{Client, PrefixWatch, Relay, Relays, Watches, keep_polling};
use crate::growth::{FORKED, Growth};
use crate::healing::MemberSlots;
use crate::member::{AskCluster, Enquire, Found, Occupancy};
use crate::patience::Patience;
use crate::protocol::{Answer, Changes, Operation};
use crate::recovery_survey::RecoverySurvey;
use crate::registers::{Keys, Revision, Roster, Write};
use crate::stalls::{self, BehindSince, STALL_MIN};
use crate::status::{self, Status};
use crate::storage::Founding;
use crate::view::Directory;
use crate::{AdminError, Awaited, GrowthIntent, MEMBERS_MAX, Settings, history_file, refounding};

const ENQUIRY_TIME_MAX: Duration = Duration::from_secs(2);
const SETTLE_TIME_MAX: Duration = Duration::from_secs(15);
/// A founding is given again for this long, while its members are merely slow.
const FOUNDING_TIME_MAX: Duration = Duration::from_secs(120);
const SETTLE_CHECK: Duration = Duration::from_millis(10);

/// One node's MetaStore: always a client, and a member if it has been made one. Dropping it stops
/// both.
pub struct Meta {
    client: Client,
    watches: Arc<Watches>,
    slots: Arc<MemberSlots>,
    tells_peers: AtomicBool,
    behind_since: Arc<BehindSince>,
    _relaying: Handler,
    _proxying: [Handler; 2],
    _hearing: Handler,
    _telling_stalls: Handler,
    _tasks: [Task; 7],
}

impl Meta {
    /// Reads `meta/` on the host's disk, and waits for no other node.
    pub async fn start(peers: Peers, settings: Settings) -> io::Result<Arc<Self>> {
        let saved_history = history_file::load(&peers).await?;
        let growth = Growth::load(&peers, &settings).await?;
        let directory = Directory::new(peers.clone(), growth.clone());
        let seeds = [growth.nodes(), settings.seeds.clone()].concat();
        let watches = Arc::<Watches>::default();
        let slots =
            MemberSlots::open(peers.clone(), settings, directory.clone(), watches.clone()).await?;
        let call_seconds = peers.host().metrics().seconds("meta_call_seconds", "MetaStore calls");
        let patience = Patience::new(peers.clone());
        let client =
            Client { peers, directory, seeds, proxies: Arc::default(), patience, call_seconds };
        let relay = Relay::new(watches.clone(), client.directory.clone());
        let (host, _relaying) = (client.peers.host(), relay.listen(&client.peers));
        let _proxying = client.serve_as_proxy(relay.clone());
        let (_hearing, tells_peers) = (client.hear_of_writes(watches.clone()), false.into());
        let behind_since = Arc::<BehindSince>::default();
        let polling =
            keep_polling(client.clone(), watches.clone(), relay, slots.current().standing());
        let _tasks = [
            host.spawn(polling),
            host.spawn(behind_since.clone().follow(host.clone(), slots.current().standing())),
            host.spawn(history_file::keep_saving(client.peers.clone(), saved_history)),
            host.spawn(slots.clone().keep_healing()),
            host.spawn(growth.intent.clone().mark_once_leading(slots.current().standing())),
            host.spawn(growth.clone().keep_file(client.directory.changes())),
            host.spawn(growth.keep_note(client.peers.me(), client.directory.changes())),
        ];
        Ok(Arc::new_cyclic(|this| {
            let _telling_stalls = stalls::listen(&client.peers, this.clone());
            Self {
                client,
                watches,
                slots,
                tells_peers,
                behind_since,
                _relaying,
                _proxying,
                _hearing,
                _telling_stalls,
                _tasks,
            }
        }))
    }

    /// Founds the store on `members`, which must all answer that they are empty, with `initial` at
    /// version 1. Returns once they all vote. If they hold the work of an earlier call with the
    /// same arguments, this only waits for that to finish.
    pub async fn found(
        &self,
        members: Vec<NodeId>,
        initial: Vec<(String, Bytes)>,
    ) -> Result<(), AdminError> {
        let host = self.client.peers.host();
        let deadline = host.now() + FOUNDING_TIME_MAX;
        loop {
            match self.try_founding(members.clone(), initial.clone()).await {
                Err(AdminError::Unfinished | AdminError::Absent(CallError::TimedOut(_)))
                    if host.now() < deadline => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_founding(
        &self,
        members: Vec<NodeId>,
        initial: Vec<(String, Bytes)>,
    ) -> Result<(), AdminError> {
        let (peers, roster) = (&self.client.peers, self.roster(members)?);
        initial.iter().try_for_each(|(key, value)| check_size(key, value))?;
        let request = xxh3_64(&wire::encode(&(Vec::from_iter(roster.keys()), &initial)));
        self.growth().listen_for_callers().await;
        // In this order, so that a cluster that an earlier call began shows in its founder's slot.
        let mut joined = self.enquire(&roster, AskCluster).await?;
        joined.push((peers.me(), peers.owner().cluster()));
        let (mut empty, mut begun) = (Vec::new(), None);
        for (node, occupancy) in self.enquire(&roster, Enquire).await? {
            match occupancy {
                Occupancy::Empty(id) => empty.push(id),
                Occupancy::Taken(founding, _) if founding.request == request => {
                    begun = Some(founding.cluster())
                }
                Occupancy::Taken(..) => return Err(AdminError::AlreadyFounded(node)),
            }
        }
        if let Some(&(node, _)) = joined.iter().find(|(_, it)| it.is_some() && *it != begun) {
            return Err(AdminError::AlreadyFounded(node));
        }
        let client =
            Client { seeds: roster.keys().copied().collect(), ..self.client.without_proxy() };
        if empty.len() == roster.len() {
            // The lowest node founds alone, so that of two calls at once only one takes effect.
            let (founder, founding) =
                (empty[0], Founding { random: peers.host().random(), request });
            let found = Found { founder, founding, roster, initial };
            let taken = peers.call(founder.node, &found, ENQUIRY_TIME_MAX).await?;
            if taken.request != request {
                return Err(AdminError::AlreadyFounded(founder.node));
            }
            begun = Some(taken.cluster());
        }
        until_settled(&client).await?;
        // A founding with another founder may have got to this node first, and given the answer.
        if peers.owner().cluster() != begun {
            return Err(AdminError::AlreadyFounded(peers.me()));
        }
        Ok(())
    }

    /// Moves the store to `nodes`, and returns once they are its voters.
    pub async fn set_members(&self, nodes: Vec<NodeId>) -> Result<(), AdminError> {
        let roster = self.roster(nodes)?;
        if matches!(self.client.ask(Operation::SetRoster(roster)).await?, Answer::No) {
            return Err(AdminError::ShrinksToOne);
        }
        until_settled(&self.client).await
    }

    /// Returns once `to` leads. Calls meanwhile see a short delay and no error.
    pub async fn hand_over_leadership(&self, to: NodeId) -> Result<(), AdminError> {
        match self.client.ask(Operation::HandOver(to)).await? {
            Answer::Yes => Ok(()),
            _ => Err(AdminError::NotHandedOver(to)),
        }
    }

    /// Ends the store's wait for the nodes in `without`, and for members whose disks are empty or were
    /// seen to go back. Together they must not be a majority. Returns once the store has a leader.
    ///
    /// It loses nothing, unless disks that are older copies unnoticed make those a majority.
    pub async fn resume(&self, without: &BTreeSet<NodeId>) -> Result<(), AdminError> {
        let slot = self.slots.current();
        refounding::resume(&slot, &self.client.seeds, without).await.map_err(AdminError::NotResumed)
    }

    /// Asks the members, and these `others`, what they still hold. It needs no leader.
    pub async fn recovery_survey(&self, others: &[NodeId], wait: Duration) -> RecoverySurvey {
        RecoverySurvey::hold(&self.client, others, wait).await
    }

    /// Has this node tell recovery surveys of `registers` too, which must have been committed.
    pub fn remember(&self, registers: BTreeMap<String, Versioned>) {
        *self.watches.remembered.lock() = registers;
    }

    /// Never waits.
    pub fn status(&self) -> Status {
        let (view, slot) = (self.client.directory.view(), self.slots.current());
        let members = Vec::from_iter(view.nodes());
        let is_listed = members.contains(&self.client.peers.me());
        let voting = is_listed && slot.member().is_some_and(|member| member.has_joined());
        let (standing, is_fed) =
            (slot.standing().borrow().clone(), self.watches.is_fed.load(Relaxed));
        let awaited = if standing.has_leader() { Awaited::default() } else { slot.awaited() };
        let last_leader = view.leader().filter(|&node| node != self.client.peers.me());
        let awaiting =
            status::awaiting(&standing, &awaited, last_leader, is_listed, voting, is_fed);
        let doubt = self.doubt().map(|doubt| format!("; {doubt}")).unwrap_or_default();
        let awaiting = awaiting.map(|awaited| awaited + &doubt);
        let term = view.winner.map_or(0, |ballot| ballot.term);
        Status {
            members,
            leader: self.leader(),
            term,
            voting,
            caught_up: awaiting.is_none(),
            awaited: if awaiting.is_some() { awaited } else { Awaited::default() },
            awaiting,
        }
    }

    /// What this node has long awaited, as a member or as the leader. It reads on from the node's name.
    pub fn stall(&self) -> Option<String> {
        let is_long = |since| self.client.peers.host().now() - since >= STALL_MIN;
        let change = self.slots.current().member().and_then(|member| member.pending_change());
        if let Some(change) = change.filter(|it| is_long(it.since)) {
            return Some(format!("cannot change the members: it awaits {}", change.awaited));
        }
        self.behind_since.get().filter(|&since| is_long(since))?;
        self.status().awaiting.map(|awaited| format!("takes no part: it awaits {awaited}"))
    }

    /// The [`stall`](Self::stall) of each of `members` that has one, and answers within `wait`.
    pub async fn stalls(&self, members: &[NodeId], wait: Duration) -> BTreeMap<NodeId, String> {
        stalls::gather(&self.client.peers, members, wait).await
    }

    /// Why this node does not trust its data folder yet, if that makes it the only member.
    pub fn doubt(&self) -> Option<&'static str> {
        self.growth().doubt()
    }

    pub fn growth_intent(&self) -> &GrowthIntent {
        &self.growth().intent
    }

    /// Fails if the store has one member, which could not record that it has more.
    pub async fn prepare_to_grow(&self) -> Result<(), String> {
        let view = self.client.directory.view();
        if view.voters.len() == 1 { self.growth().remember_view(view).await } else { Ok(()) }
    }

    /// Why this node's [members file](Settings::members_file) is not up to date, if it is not.
    pub fn members_file_failure(&self) -> Option<String> {
        self.growth().failure()
    }

    /// How to found another cluster on this node, if its members file stands in the way.
    pub fn advice_on_founding(&self) -> Option<String> {
        self.growth().advice_on_founding()
    }

    /// Says why this node must stop, if ever it finds that it has led alone a store that has grown.
    pub async fn until_forked(&self) -> String {
        self.growth().until_forked().await;
        FORKED.into()
    }

    /// Says why this node must stop, if ever it is a cluster of one that another cluster misses.
    /// It cannot tell which of the two its clients mean. Nothing is marked, so it can start again.
    ///
    /// A caller that `was_admitted` here got the name and secret from this very cluster, so it is
    /// the one with the wrong folder.
    pub async fn until_claimed<F: Future<Output = bool>>(
        &self,
        was_admitted: impl Fn(NodeId) -> F,
    ) -> String {
        loop {
            let (caller, refusal) = self.client.peers.next_stranger().await;
            let is_alone =
                self.growth().knows_no_other() && self.client.directory.view().voters.len() <= 1;
            if is_alone && !was_admitted(caller).await {
                return format!(
                    "another cluster with this name and secret takes this node for one of its own, \
                     so the data folder may be the wrong one; if it is the right one, stop the \
                     caller, and start this node again: {refusal}"
                );
            }
        }
    }

    fn growth(&self) -> &Growth {
        self.client.directory.growth()
    }

    /// Every register whose key starts with `prefix`, at one linearizable moment.
    pub async fn list(&self, prefix: &str) -> Result<BTreeMap<String, Versioned>, MetaError> {
        let keys = Keys::Prefix(prefix.to_owned());
        let (generation, _, found) = self.read_since(&keys, |_| Revision::ZERO).await?;
        found.registers.iter().for_each(|(key, value)| self.watches.learn(generation, key, value));
        Ok(found.registers)
    }

    pub fn watch_prefix(&self, prefix: &str) -> PrefixWatch {
        self.watches.prefix(prefix)
    }

    /// Returns once this node's watches of `prefix` hold every write made before the call. It
    /// fetches only what they had not heard.
    pub async fn catch_up(&self, prefix: &str) -> Result<(), MetaError> {
        let keys = Keys::Prefix(prefix.to_owned());
        self.client.until_fed_by_relay(&self.watches).await?;
        let heard = |generation| self.watches.complete_to(generation, &keys);
        let (generation, seen, changes) = self.read_since(&keys, heard).await?;
        self.watches.absorb(generation, &[(keys, seen)], changes);
        Ok(())
    }

    /// Has this node's watches and operations go by the first of `relays` that can, to spare the members.
    /// A relay must watch all that this node does, and must never in turn be fed by it.
    pub fn prefer_relays(&self, relays: Relays) {
        self.watches.relays.send_if_modified(|old| std::mem::replace(old, relays) != *old);
    }

    /// Until this is called, [`swap_and_tell`](MetaStore::swap_and_tell) leaves it to the watches.
    pub fn start_telling_peers(&self) {
        self.tells_peers.store(true, Relaxed);
    }

    /// Whether a relay stands between this node and the members just now.
    pub fn is_behind_relay(&self) -> bool {
        !self.client.proxies.lock().is_empty()
    }

    /// Reads what has changed since the revision that `seen_in` gives for the store's generation.
    /// Returns that generation and revision too. It starts over if the store is rebuilt meanwhile.
    async fn read_since(
        &self,
        keys: &Keys,
        seen_in: impl Fn(usize) -> Revision,
    ) -> Result<(usize, Revision, Changes), MetaError> {
        loop {
            let generation = self.client.directory.generation();
            let seen = seen_in(generation);
            let mut changes = Changes { revision: seen, has_more: true, ..Changes::default() };
            while changes.has_more {
                match self.client.ask(Operation::ReadSince(keys.clone(), changes.revision)).await? {
                    Answer::Changes(page) => changes.extend(page),
                    _ => return Err(wrong_answer()),
                }
            }
            if generation == self.client.directory.generation() {
                return Ok((generation, seen, changes));
            }
        }
    }

    fn learn(&self, key: &str, answered: &Versioned) {
        self.watches.learn(self.client.directory.generation(), key, answered);
    }

    fn roster(&self, nodes: Vec<NodeId>) -> Result<Roster, AdminError> {
        let peers = &self.client.peers;
        let entry = |node| match node == peers.me() {
            true => Ok((node, peers.identity().address.clone())),
            false => peers.address(node).map(|at| (node, at)).ok_or(AdminError::UnknownNode(node)),
        };
        let roster = nodes.into_iter().map(entry).collect::<Result<Roster, _>>()?;
        if !(1..=MEMBERS_MAX).contains(&roster.len()) {
            return Err(AdminError::MemberCount(roster.len()));
        }
        Ok(roster)
    }

    async fn enquire<R: Request>(
        &self,
        roster: &Roster,
        question: R,
    ) -> Result<Vec<(NodeId, R::Reply)>, CallError> {
        let enquiries = roster.keys().map(|&node| {
            let answer = self.client.peers.call(node, &question, ENQUIRY_TIME_MAX);
            async move { Ok((node, answer.await?)) }
        });
        join_all(Vec::from_iter(enquiries)).await.into_iter().collect()
    }
}

#[async_trait]
impl MetaStore for Meta {
    async fn read(&self, key: &str) -> Result<Versioned, MetaError> {
        let reading = Operation::Read(Keys::One(key.to_owned()));
        let Answer::Registers(mut found) = self.client.ask(reading).await? else {
            return Err(wrong_answer());
        };
        Ok(found.remove(key).inspect(|value| self.learn(key, value)).unwrap_or_default())
    }

    async fn swap(&self, key: &str, expected: Version, value: Bytes) -> Result<Swap, MetaError> {
        check_size(key, &value)?;
        let token = self.client.peers.host().random();
        let write = Write { key: key.to_owned(), expected, value, token };
        let Answer::Swap(swap) = self.client.ask(Operation::Swap(write)).await? else {
            return Err(wrong_answer());
        };
        let (Swap::Done(current) | Swap::Lost(current)) = &swap;
        self.learn(key, current);
        Ok(swap)
    }

    async fn swap_and_tell(
        &self,
        key: &str,
        expected: Version,
        value: Bytes,
        nodes: &[NodeId],
    ) -> Result<Swap, MetaError> {
        let generation = self.client.directory.generation();
        let swap = self.swap(key, expected, value).await?;
        if let Swap::Done(written) = &swap
            && self.tells_peers.load(Relaxed)
        {
            self.client.tell(nodes, generation, key, written);
        }
        Ok(swap)
    }

    fn watch(&self, key: &str) -> watch::Receiver<Versioned> {
        self.watches.key(key)
    }

    fn leader(&self) -> Option<NodeId> {
        self.client.directory.view().leader()
    }
}

impl Drop for Meta {
    fn drop(&mut self) {
        self.slots.current().close();
    }
}

async fn until_settled(client: &Client) -> Result<(), AdminError> {
    let host = client.peers.host();
    let settling = async {
        while !matches!(client.ask(Operation::IsSettled).await, Ok(Answer::Yes)) {
            host.sleep(SETTLE_CHECK).await;
        }
    };
    host.timeout(SETTLE_TIME_MAX, settling).await.map_err(|_| AdminError::Unfinished)
}

fn check_size(key: &str, value: &[u8]) -> Result<(), MetaError> {
    match key.len() + value.len() {
        0..=REGISTER_BYTES_MAX => Ok(()),
        bytes => Err(MetaError(format!(
            "a register holds at most {REGISTER_BYTES_MAX} bytes, not {bytes}; split it"
        ))),
    }
}

fn wrong_answer() -> MetaError {
    MetaError("the leader answered another question; do all nodes run the same version?".into())
}
