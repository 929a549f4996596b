//! Reads, as plain functions of a view.

use stratum_stack::{Abort, View};

use super::hub::Mode;
use super::listings::Listings;
use crate::model::acl::{Credentials, permission::READ};
use crate::model::path::ROOT;
use crate::model::{Checked, Code, SessionId};
use crate::protocol::Query;
use crate::protocol::reply::Found;
use crate::tree::{Node, Totals, children, ephemerals};

/// A small multiRead may ask for the same large node again and again. Its reply is encoded in one
/// go.
const MULTI_BYTES_MAX: usize = 16 << 20;

pub(super) struct Reader<'a> {
    pub view: &'a View,
    pub session: SessionId,
    pub who: &'a Credentials,
    pub listings: &'a Listings,
}

impl Reader<'_> {
    pub fn answer(&self, query: &Query) -> Checked<Found> {
        let view = self.view;
        Ok(match query {
            Query::Exists(path) if path.contains('\0') => {
                return Err(Code::BadArguments.into());
            }
            Query::Exists(path) => Found::Stat(self.open(path)?.stat()),
            Query::Data(path) => {
                let node = self.open(path)?;
                Found::Data(node.data(view, path)?, node.stat())
            }
            Query::Acl(path) => {
                let node = Node::load(view, path)?.ok_or(Code::NoNode)?;
                let stat = node.stat();
                Found::Acl(node.acl.shown_to(self.who)?, stat)
            }
            Query::Children { path, with_stat } => {
                let node = self.open(path)?;
                let names = self.listings.list(view, path, &node)?;
                Found::Children(names, with_stat.then(|| node.stat()))
            }
            Query::Descendants(path) => Found::Number(self.count_descendants(path)? as i32),
            Query::Ephemerals { prefix } => {
                let prefix = if matches!(prefix.trim(), "" | ROOT) { "" } else { prefix };
                Found::Paths(ephemerals::list(view, self.session, prefix)?)
            }
            Query::Multi(parts) => Some(Found::Multi(self.answer_each(parts)?))
                .filter(|found| weight(found) <= MULTI_BYTES_MAX)
                .ok_or(Code::MarshallingError)?,
            Query::Sync(path) => Found::Path(path.clone()),
            Query::WhoAmI => Found::Users(self.who.users()),
        })
    }

    fn open(&self, path: &str) -> Checked<Node> {
        Node::open(self.view, path, self.who, READ)
    }

    fn count_descendants(&self, path: &str) -> Checked<u64> {
        let node = self.open(path)?;
        Ok(match path {
            ROOT => Totals::load(self.view)?.nodes - 1,
            _ => children::count_descendants(self.view, path, &node)?,
        })
    }

    fn answer_each(&self, parts: &[Query]) -> Checked<Vec<Result<Found, Code>>> {
        let answer = |part| match self.answer(part) {
            Err(Abort::Fault(fault)) => Err(fault.into()),
            Err(Abort::Rejected(code)) => Ok(Err(code)),
            Ok(found) => Ok(Ok(found)),
        };
        parts.iter().map(answer).collect()
    }
}

/// The watch that a read sets, if it asks for one. `outcome` says how it ends: a fault has no code.
pub(super) fn watch_set_by<'a>(
    query: &'a Query,
    outcome: impl FnOnce(&str) -> Result<(), Option<Code>>,
) -> Option<(Mode, &'a str)> {
    let (mode, path) = match query {
        Query::Exists(path) | Query::Data(path) => (Mode::Data, path),
        Query::Children { path, .. } => (Mode::Children, path),
        _ => return None,
    };
    let is_set = match outcome(path) {
        Err(Some(Code::NoNode)) => matches!(query, Query::Exists(_)),
        outcome => outcome.is_ok(),
    };
    is_set.then_some((mode, path))
}

/// About what an answer takes in memory, if that can be much.
pub(super) fn weight(found: &Found) -> usize {
    match found {
        Found::Data(_, stat) => stat.data_length as usize,
        Found::Children(names, _) => names.bytes(),
        Found::Paths(paths) => paths.iter().map(|path| size_of_val(path) + path.len()).sum(),
        Found::Multi(parts) => parts.iter().flatten().map(weight).sum(),
        _ => 0,
    }
}
