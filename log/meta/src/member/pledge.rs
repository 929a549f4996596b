//! A node's part in a [refounding](crate::refounding) that it or another node coordinates.

use std::sync::Arc;

use bytes::Bytes;
use stratum_net::{Handler, Responder};
use stratum_types::{History, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::{MemberSlot, Standing};
use crate::raft::Ballot;
use crate::refounding::{
    Install, MemberState, PIECE_BYTES_MAX, Pledge, Pledged, ReadPiece, ReadState, StagePiece,
    WasPutBack,
};
use crate::storage::{Contents, Snapshot};

/// An edit of the member's storage, for which Raft must be stopped. Dropping it refuses it.
pub enum Edit {
    Pledge(Ballot, Responder<Pledge>),
    /// With the seed's encoded registers.
    Install(Box<Install>, Bytes, Responder<Install>),
    /// Empties the member, for a leader of this history.
    SetAside(History),
    /// Empties a member whose seed is from an attempt that failed, once the store has resumed without
    /// it and has a leader of this ballot. Raft takes a seed for committed, so no leader could replace it.
    DropSeed(Ballot),
}

impl Edit {
    pub fn is_allowed(&self, contents: &Contents, adopted: &History) -> bool {
        match self {
            Edit::Pledge(ballot, _) => Some(*ballot) > contents.ballot(),
            Edit::Install(it, ..) => it.pledged.holds_in(contents) && it.history.includes(adopted),
            Edit::SetAside(history) => history == adopted && *history != contents.history,
            Edit::DropSeed(leader) => {
                contents.holds_only_a_seed()
                    && Some(*leader) > contents.end().map(|it| it.leader_id)
            }
        }
    }

    pub fn apply(&self, contents: &mut Contents, random: u64) {
        match self {
            // Even a sound member takes a new ID. Its old one may live on, on a disk left behind.
            Edit::Pledge(ballot, _) => {
                contents.begin_life(random);
                contents.vote = Some(Pledged { id: contents.me, ballot: *ballot }.vote());
            }
            Edit::Install(install, registers, _) => {
                let seed = Snapshot { meta: install.meta.clone(), registers: registers.clone() };
                contents.install(seed, install.history.clone());
                contents.me = install.id;
            }
            Edit::SetAside(history) => contents.set_aside(history.clone(), random),
            Edit::DropSeed(_) => {
                let vote = contents.vote;
                contents.set_aside(contents.history.clone(), random);
                contents.vote = vote;
            }
        }
    }

    /// Answers the coordinator, once `state` is durable. Returns the name of the step.
    pub fn acknowledge(self, state: MemberState) -> &'static str {
        match self {
            Edit::Pledge(_, responder) => {
                responder.reply(&state);
                "meta.pledged"
            }
            Edit::Install(.., responder) => {
                responder.reply(&());
                "meta.seed_installed"
            }
            Edit::SetAside(history) => {
                tracing::warn!("MetaStore: this member gave up its log, to join history {history}");
                "meta.log_set_aside"
            }
            Edit::DropSeed(_) => "meta.seed_dropped",
        }
    }
}

/// Encoded registers on their way, each with the pledge that they belong to.
#[derive(Default)]
pub struct Transfers {
    outgoing: Option<(Pledged, Bytes)>,
    incoming: Option<(Pledged, Vec<u8>)>,
}

impl MemberSlot {
    pub(super) fn listen_for_refounding(self: &Arc<Self>) -> [Handler; 6] {
        let peers = self.peers();
        let [a, b, c, d, e, f] = std::array::from_fn(|_| self.clone());
        [
            peers
                .serve(move |_, ReadState, responder| _ = a.state().map(|it| responder.reply(&it))),
            peers.serve(move |_, pledge, responder| b.pledge(pledge, responder)),
            peers.serve(move |_, read: ReadPiece, responder| {
                let slot = c.clone();
                let replying =
                    async move { _ = slot.read_piece(read).await.map(|it| responder.reply(&it)) };
                c.peers().host().spawn(replying).detach();
            }),
            peers.serve(move |_, piece: StagePiece, responder| {
                _ = d.stage_piece(piece).map(|()| responder.reply(&()))
            }),
            peers.serve(move |_, install, responder| e.install(install, responder)),
            peers.serve(move |_, WasPutBack, responder| {
                responder.reply(&f.read(|it| it.was_put_back).unwrap_or_default())
            }),
        ]
    }

    fn state(&self) -> Option<MemberState> {
        let standing = self.standing().borrow().clone();
        (!self.node.is_disk_stopped() && !matches!(standing, Standing::Failed(_))).then(|| {
            MemberState {
                has_leader: standing.has_leader(),
                is_coordinating: self.begin_coordinating().is_none(),
                ..self.stored_state()
            }
        })
    }

    pub(super) fn stored_state(&self) -> MemberState {
        let adopted = self.adopted_history();
        MemberState { adopted, ..self.read(MemberState::of).unwrap_or_default() }
    }

    fn pledge(self: &Arc<Self>, Pledge { founding, ballot }: Pledge, responder: Responder<Pledge>) {
        if self.take_if_empty(founding).is_some() {
            self.submit(Edit::Pledge(ballot, responder));
        }
    }

    async fn read_piece(&self, ReadPiece { pledged, offset }: ReadPiece) -> Option<Bytes> {
        if offset == 0 {
            let contents = self.read(|it| pledged.holds_in(it).then(|| it.clone()))??;
            let encoding = move || contents.registers().map(|it| wire::encode(&it));
            let whole = self.peers().host().unblock(encoding).await?;
            self.transfers.lock().outgoing = Some((pledged, whole));
        }
        let outgoing = &mut self.transfers.lock().outgoing;
        let (_, whole) = outgoing.as_ref().filter(|it| it.0 == pledged && offset <= it.1.len())?;
        let piece = whole.slice(offset..whole.len().min(offset + PIECE_BYTES_MAX));
        outgoing.take_if(|_| piece.len() < PIECE_BYTES_MAX);
        Some(piece)
    }

    fn stage_piece(&self, StagePiece { pledged, offset, bytes }: StagePiece) -> Option<()> {
        self.read(|contents| pledged.holds_in(contents))?.then_some(())?;
        let incoming = &mut self.transfers.lock().incoming;
        if offset == 0 {
            *incoming = Some((pledged, Vec::new()));
        }
        let (_, staged) = incoming.as_mut().filter(|it| it.0 == pledged && it.1.len() == offset)?;
        staged.extend_from_slice(&bytes);
        Some(())
    }

    fn install(self: &Arc<Self>, install: Install, responder: Responder<Install>) {
        let staged = self.transfers.lock().incoming.take_if(|(owner, _)| *owner == install.pledged);
        let staged = staged.filter(|(_, bytes)| xxh3_64(bytes) == install.digest);
        let (Some((_, registers)), Some(member)) = (staged, self.member()) else { return };
        let (slot, registers) = (self.clone(), Bytes::from(registers));
        let checking = async move {
            // A rebuilding has the operator's leave to lose committed entries.
            if install.history != member.history
                || member.check_snapshot(install.pledged.ballot, registers.clone()).await.is_some()
            {
                slot.submit(Edit::Install(install.into(), registers, responder));
            }
        };
        self.peers().host().spawn(checking).detach();
    }
}
