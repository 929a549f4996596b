//! A log in memory, shared by all replicas, that a test can steer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use stratum_types::{Entries, Mark, NodeId, Position, Salt, SegmentId, SegmentNumber};
use tokio::sync::watch;

use crate::{Failure, FailureKind, Format, Log, Members, Skip, Trimmed, Urgency};

/// The replicas are `n1`, `n2` and so on, and `n1` leads. It works on any host.
#[derive(Clone)]
pub struct FakeLog(Arc<watch::Sender<State>>);

struct State {
    kept: VecDeque<Bytes>,
    trimmed: Position,
    /// The salted segments and their starts, oldest first. Entries before the first are unsalted.
    segments: Vec<(Position, SegmentId)>,
    /// The nodes that have not heard of the last segment.
    stale: BTreeSet<NodeId>,
    is_recovering: bool,
    members: Members,
    cluster_format: Format,
    cut_off: BTreeSet<NodeId>,
    /// The nodes whose appends are held back, and those appends.
    delayed: BTreeMap<NodeId, Vec<Bytes>>,
    barriers: u64,
    barriers_held: bool,
    barriers_passed: u64,
    skips: Vec<Skip>,
    skips_closed_below: Position,
    confirmations_held: bool,
}

impl State {
    fn tail(&self) -> Position {
        self.trimmed + self.kept.len() as u64
    }

    fn mark_at(&self, position: Position, node: NodeId) -> Mark {
        let mut known = self.segments.iter().rev().skip(self.stale.contains(&node).into());
        let segment = known.find(|it| it.0 < position).map_or(SegmentId::default(), |it| it.1);
        Mark { position, segment }
    }

    fn seal(&mut self, salt: u64) {
        let number = SegmentNumber(self.segments.len() as u64 + 1);
        self.segments.push((self.tail(), SegmentId::new(number, Salt::from_random(salt))));
    }
}

impl FakeLog {
    pub fn new(replicas: u32) -> Self {
        let members = Members {
            replicas: (1..=replicas).map(NodeId).collect(),
            servers: Vec::new(),
            leader: NodeId(1),
            quorum: replicas as usize / 2 + 1,
        };
        Self(Arc::new(watch::Sender::new(State {
            kept: VecDeque::new(),
            trimmed: Position::ZERO,
            segments: Vec::new(),
            stale: BTreeSet::new(),
            is_recovering: false,
            members,
            cluster_format: Format::NEWEST,
            cut_off: BTreeSet::new(),
            delayed: BTreeMap::new(),
            barriers: 0,
            barriers_held: false,
            barriers_passed: 0,
            skips: Vec::new(),
            skips_closed_below: Position::ZERO,
            confirmations_held: false,
        })))
    }

    /// The log as one node sees it.
    pub fn at(&self, node: NodeId) -> Arc<dyn Log> {
        Arc::new(Access { state: self.0.clone(), node, is_alone: false })
    }

    /// The same for a node that has no way to its peers. It takes itself for the only replica.
    pub fn alone_at(&self, node: NodeId) -> Arc<dyn Log> {
        Arc::new(Access { state: self.0.clone(), node, is_alone: true })
    }

    pub fn set_cluster_format(&self, format: Format) {
        self.0.send_modify(|state| state.cluster_format = format);
    }

    pub fn set_leader(&self, node: NodeId) {
        self.0.send_modify(|state| state.members.leader = node);
    }

    /// A node that is cut off reads nothing, and its appends and barriers are refused.
    pub fn set_cut_off(&self, node: NodeId, cut_off: bool) {
        self.0.send_modify(|state| {
            state.cut_off.retain(|&other| other != node);
            state.cut_off.extend(cut_off.then_some(node));
        });
    }

    /// Keeps a node's appends out of the log until [`land_appends`](Self::land_appends).
    pub fn delay_appends(&self, node: NodeId) {
        self.0.send_modify(|state| _ = state.delayed.entry(node).or_default());
    }

    pub fn land_appends(&self, node: NodeId) {
        self.0.send_modify(|state| {
            state.kept.extend(state.delayed.remove(&node).unwrap_or_default())
        });
    }

    /// While they are held, barriers do not return.
    pub fn hold_barriers(&self, held: bool) {
        self.0.send_modify(|state| state.barriers_held = held);
    }

    /// Lets those return that are held now, and no later ones.
    pub fn pass_held_barriers(&self) {
        self.0.send_modify(|state| state.barriers_passed = state.barriers);
    }

    pub fn trim(&self, before: Position) {
        self.0.send_modify(|state| {
            let before = before.clamp(state.trimmed, state.tail());
            state.kept.drain(..(before - state.trimmed) as usize);
            state.trimmed = before;
        });
    }

    /// As an operator does. Returns false if a replica has confirmed the entry first.
    pub fn skip(&self, skip: Skip) -> bool {
        self.0.send_if_modified(|state| {
            let is_open = skip.position >= state.skips_closed_below;
            state.skips.extend(is_open.then_some(skip));
            is_open
        })
    }

    pub fn hold_confirmations(&self, held: bool) {
        self.0.send_modify(|state| state.confirmations_held = held);
    }

    /// Opens a segment with this salt. The log is unsalted until the first call.
    pub fn seal(&self, salt: u64) {
        self.0.send_modify(|state| state.seal(salt));
    }

    /// Loses the entries from `end` on, and opens a segment there, as when too many disks go back.
    pub fn roll_back(&self, end: Position, salt: u64) {
        self.0.send_modify(|state| {
            state.trimmed = state.trimmed.min(end);
            state.kept.truncate((end - state.trimmed) as usize);
            state.segments.retain(|&(start, _)| start < end);
            state.seal(salt);
        });
    }

    /// The node goes by the chain before the last seal, until it refreshes that.
    pub fn hide_last_seal(&self, node: NodeId) {
        self.0.send_modify(|state| _ = state.stale.insert(node));
    }

    pub fn set_recovering(&self, is_recovering: bool) {
        self.0.send_modify(|state| state.is_recovering = is_recovering);
    }

    /// What no log may do.
    pub fn lose_last_entry(&self) {
        self.0.send_modify(|state| drop(state.kept.pop_back()));
    }

    pub fn trimmed(&self) -> Position {
        self.0.borrow().trimmed
    }

    pub fn tail(&self) -> Position {
        self.0.borrow().tail()
    }

    /// How many barriers were asked for.
    pub fn barriers(&self) -> u64 {
        self.0.borrow().barriers
    }
}

struct Access {
    state: Arc<watch::Sender<State>>,
    node: NodeId,
    is_alone: bool,
}

#[async_trait]
impl Log for Access {
    fn append(&self, entry: Bytes, _: Urgency, failed: Box<dyn FnOnce(Failure) + Send>) {
        if let Err(why) = self.check() {
            return failed(why);
        }
        self.state.send_modify(|state| match state.delayed.get_mut(&self.node) {
            Some(delayed) => delayed.push(entry),
            None => state.kept.push_back(entry),
        });
    }

    async fn read_marked(&self, from: Position, bytes_max: usize) -> Result<Entries, Trimmed> {
        let mut changes = self.state.subscribe();
        let is_ready = |state: &State| from < state.tail() && !state.cut_off.contains(&self.node);
        let state = changes.wait_for(is_ready).await.expect("this holds the sender");
        if from < state.trimmed {
            return Err(Trimmed);
        }
        let mut bytes = 0;
        let has_room = |entry: &&Bytes| {
            bytes += entry.len();
            bytes <= bytes_max.max(entry.len())
        };
        let end = state.segments.iter().map(|it| it.0).find(|&start| start > from);
        let [first, end] =
            [from, end.unwrap_or(state.tail())].map(|it| (it - state.trimmed) as usize);
        let kept = state.kept.range(first..end);
        let payloads = kept.take_while(has_room).cloned().collect();
        let segment = state.mark_at(from + 1, self.node).segment;
        Ok(Entries { start: state.mark_at(from, self.node), segment, payloads })
    }

    fn mark_at(&self, position: Position) -> Option<Mark> {
        Some(self.state.borrow().mark_at(position, self.node))
    }

    async fn until_mark_differs(&self, mark: Mark) {
        let differs = |state: &State| state.mark_at(mark.position, self.node) != mark;
        let _ = self.state.subscribe().wait_for(differs).await;
    }

    async fn refresh(&self) -> Result<(), Failure> {
        self.check().map(|()| self.state.send_modify(|state| _ = state.stale.remove(&self.node)))
    }

    fn is_recovering(&self) -> bool {
        self.state.borrow().is_recovering
    }

    fn committed(&self) -> Position {
        self.state.borrow().tail()
    }

    async fn barrier(&self) -> Result<Position, Failure> {
        self.check()?;
        self.state.send_if_modified(|state| {
            state.barriers += 1;
            false
        });
        let number = self.state.borrow().barriers;
        let may_pass = |state: &State| !state.barriers_held || state.barriers_passed >= number;
        let _ = self.state.subscribe().wait_for(may_pass).await;
        Ok(self.committed())
    }

    fn check(&self) -> Result<(), Failure> {
        if self.state.borrow().cut_off.contains(&self.node) {
            return Err(FailureKind::Unavailable.because("the test has cut this node off"));
        }
        Ok(())
    }

    async fn trim(&self, before: Position) -> Result<(), Failure> {
        self.check().map(|()| FakeLog(self.state.clone()).trim(before))
    }

    fn trimmed(&self) -> Position {
        self.state.borrow().trimmed
    }

    fn skips(&self) -> Vec<Skip> {
        self.state.borrow().skips.clone()
    }

    async fn confirm(&self, until: Position, skips: &[Skip]) -> Result<bool, Failure> {
        self.check()?;
        let _ = self.state.subscribe().wait_for(|state| !state.confirmations_held).await;
        Ok(self.state.send_if_modified(|state| {
            if state.skips == skips {
                state.skips_closed_below = state.skips_closed_below.max(until);
            }
            state.skips == skips
        }))
    }

    fn cluster_format(&self) -> Format {
        self.state.borrow().cluster_format
    }

    fn members(&self) -> Members {
        let members = self.state.borrow().members.clone();
        if self.is_alone { Members { replicas: vec![self.node], ..members } } else { members }
    }
}
