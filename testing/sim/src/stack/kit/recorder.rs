//! A layer just below the database, which tells the journal what this replica did.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use stratum_stack::{
    Applied, Attachment, Entry, Layer, LayerTxn, Proposal, Read, Roles, Tag, View,
};
use stratum_types::{NodeId, wire};

use super::journal::{Effect, Journal, Turn};
use crate::stack::history::CallId;

const TURNS: &[u8] = b"turns";

/// Attached to each command.
#[derive(Clone)]
pub struct Witnessed(pub CallId);

impl Attachment for Witnessed {
    type Layer = Recorder;

    fn into_header(self) -> CallId {
        self.0
    }
}

pub struct Recorder {
    pub node: NodeId,
    pub database: Tag,
    pub journal: Arc<Journal>,
}

impl Recorder {
    /// How many commands a view shows.
    pub fn turn_of(view: &View) -> Turn {
        let count = rows_of(Tag::of(Self::NAME), view).next();
        count.map_or(0, |(_, count)| wire::decode(&count).expect("a count"))
    }

    /// Of the database's whole state, so that it covers what timers did too.
    pub fn digest_of(database: Tag, view: &View) -> u64 {
        digest(rows_of(database, view))
    }
}

fn rows_of(owner: Tag, view: &View) -> impl Iterator<Item = (Bytes, Bytes)> {
    let rows = view.everything().map(|row| row.expect("a store in memory"));
    rows.filter(move |(key, _)| key.starts_with(&owner.bytes()))
}

fn digest(items: impl Iterator<Item: Hash>) -> u64 {
    let mut hasher = DefaultHasher::new();
    items.for_each(|item| item.hash(&mut hasher));
    hasher.finish()
}

impl Layer for Recorder {
    const NAME: &'static str = "recorder";
    type Header = CallId;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        for proposal in proposals {
            if let Some(call) = proposal.detach::<Self>() {
                proposal.wrap::<Self>(&call);
            }
        }
    }

    fn apply(&self, txn: &mut LayerTxn, call: CallId, rest: Entry) -> Applied {
        let turn = txn.get_value::<Turn>(TURNS)?.unwrap_or(0) + 1;
        txn.put_value(TURNS, &turn);
        let before = txn.mark();
        let outcome = rest.apply(txn)?;
        let writes = digest(txn.writes_since(before));
        self.journal.applied(self.node, turn, Effect { call, outcome: outcome.clone(), writes });
        Ok(outcome)
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.follows_apply(Self::played);
    }
}

/// Its roles.
impl Recorder {
    fn played(&self, view: &View) {
        self.journal.reached(self.node, view.position(), Self::digest_of(self.database, view));
    }
}
