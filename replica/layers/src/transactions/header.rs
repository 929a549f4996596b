//! What goes into the log, and what comes back. These types are stored: see `docs/formats.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{
    Era, Failure, FailureKind, Place, Position, RecordKey, Tag, WallTime, split_note,
};
use stratum_types::wire;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId {
    /// How far the decider's shard had come before the attempt began.
    pub since: Position,
    pub random: u64,
}

/// The lesser is the older. All of one call's attempts have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age {
    pub began: WallTime,
    pub random: u64,
}

/// One try at a transaction, by one coordinator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub id: AttemptId,
    pub age: Age,
    pub database: Tag,
    /// The place of its first part.
    pub decider: Place,
    /// That of the decider's shard.
    pub era: Era,
}

/// Names one intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vote {
    pub place: Place,
    pub position: Position,
    pub needs_clock_poll: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Header {
    /// Before a part's command. Its outcome is a [`Prepared`].
    Prepare {
        attempt: Attempt,
        place: Place,
        client: u64,
        needs_clock_poll: bool,
    },
    /// Before the first part's command. Its outcome is an answer, with a [`Decision`] as its note.
    Decide {
        attempt: Attempt,
        tally: Tally,
    },
    Finish {
        attempt: AttemptId,
        ending: Ending,
    },
    /// Its outcome is the [`Ending`] of that intent.
    Resolve {
        attempt: Attempt,
        vote: Vote,
    },
    /// It also drops whatever a split has made another shard's.
    Forget {
        attempts: Vec<AttemptId>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Prepared {
    Accepted { vote: Vote, answer: Bytes },
    Rejected { answer: Bytes },
}

/// What came of the Prepares.
#[derive(Serialize, Deserialize)]
pub enum Tally {
    /// In the order of the parts, from the second.
    Accepted { votes: Vec<Vote>, answers: Vec<Bytes> },
    Rejected {
        part: u32,
        answer: Bytes,
        /// The answer counts only if the attempt's intents lasted until it was given. From format 9 on.
        rests_on_intents: bool,
    },
    /// It is the outcome, unless the request has had an answer.
    Failed(Failure),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Ending {
    Commit(Vote),
    /// With no position, it is for whichever intent the attempt has there.
    Abort(Place, Option<Position>),
}

/// What a transaction's answer says besides one part's. Sessions keep it, so it may be an earlier attempt's.
#[derive(Serialize, Deserialize)]
pub struct Decision {
    pub attempt: AttemptId,
    pub verdict: Verdict,
}

#[derive(Serialize, Deserialize)]
pub enum Verdict {
    /// It goes with the first part's answer, and has those of the others.
    Committed(Vec<Bytes>),
    /// It goes with that part's answer.
    Rejected { part: u32 },
}

impl Attempt {
    pub fn record_key(&self) -> RecordKey {
        (self.decider.dataset, self.id.since, self.id.random)
    }
}

impl Ending {
    pub fn place(self) -> Place {
        match self {
            Self::Commit(Vote { place, .. }) | Self::Abort(place, _) => place,
        }
    }

    pub(super) fn is_for(self, vote: Vote) -> bool {
        match self {
            Self::Commit(named) => named == vote,
            Self::Abort(_, position) => position.is_none_or(|it| it == vote.position),
        }
    }
}

impl Decision {
    /// For the outcome of a Decide. There is only an answer if an earlier try was a plain write.
    pub fn split_from(outcome: &Bytes) -> Result<(Option<Self>, Bytes), Failure> {
        let (note, answer) = split_note(outcome);
        let decision = note.map(wire::decode).transpose().map_err(|why| {
            let why = format!("cannot read the answer that was kept ({why}); upgrade this node");
            FailureKind::OutcomeUnknown.because(why)
        })?;
        Ok((decision, outcome.slice_ref(answer)))
    }
}
