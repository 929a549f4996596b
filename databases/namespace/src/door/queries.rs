//! Reads, as plain functions of a view.

use stratum_stack::{Abort, View};

use crate::model::acl::{Credentials, permission::READ};
use crate::model::path::ROOT;
use crate::model::{Checked, Code, SessionId};
use crate::protocol::Query;
use crate::protocol::reply::Found;
use crate::tree::{Node, Totals, children, ephemerals};

/// Reading more rows than this would keep other clients waiting for a millisecond or so.
const LISTED_AT_ONCE_MAX: u64 = 2000;
const PARTS_AT_ONCE_MAX: usize = 32;
/// A small multiRead could otherwise ask for the same large node until memory ran out.
const MULTI_BYTES_MAX: usize = 16 << 20;
const PARTS_MAX: usize = 16 << 10;

pub(super) struct Reader<'a> {
    pub view: &'a View,
    pub session: SessionId,
    pub who: &'a Credentials,
}

impl Reader<'_> {
    /// Whether the answer takes many rows. A listing that does is sure to succeed.
    pub fn is_long(&self, query: &Query) -> bool {
        match query {
            Query::Descendants(_) | Query::Ephemerals { .. } => true,
            Query::Multi(parts) => {
                parts.len() > PARTS_AT_ONCE_MAX
                    || parts.iter().map(|part| self.listed(part)).sum::<u64>() > LISTED_AT_ONCE_MAX
            }
            _ => self.listed(query) > LISTED_AT_ONCE_MAX,
        }
    }

    fn listed(&self, query: &Query) -> u64 {
        let Query::Children { path, .. } = query else { return 0 };
        self.open(path).map_or(0, |node| node.child_count().into())
    }

    pub fn answer(&self, query: &Query) -> Checked<Found> {
        let view = self.view;
        Ok(match query {
            Query::Exists(path) if path.contains('\0') => return Err(Code::BadArguments.into()),
            Query::Exists(path) => Found::Stat(Node::load(view, path)?.ok_or(Code::NoNode)?.stat()),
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
                Found::Children(children::names(view, path, &node)?, with_stat.then(|| node.stat()))
            }
            Query::Descendants(path) => Found::Number(self.count_descendants(path)? as i32),
            Query::Ephemerals { prefix } => {
                let prefix = if matches!(prefix.trim(), "" | ROOT) { "" } else { prefix };
                Found::Paths(ephemerals::list(view, self.session, prefix)?)
            }
            Query::Multi(parts) => Found::Multi(self.answer_each(parts)?),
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
        let (mut answers, mut bytes) = (Vec::new(), 0);
        for part in parts {
            answers.push(match self.answer(part) {
                Err(Abort::Fault(fault)) => return Err(fault.into()),
                Err(Abort::Rejected(code)) => Err(code),
                Ok(found) => {
                    bytes += weight(&found);
                    Ok(found)
                }
            });
            if bytes > MULTI_BYTES_MAX || parts.len() > PARTS_MAX {
                return Err(Code::MarshallingError.into());
            }
        }
        Ok(answers)
    }
}

/// About what an answer takes in memory, if that can be much.
pub(super) fn weight(found: &Found) -> usize {
    match found {
        Found::Data(_, stat) => stat.data_length as usize,
        Found::Children(names, _) => names.iter().map(|name| size_of_val(name) + name.len()).sum(),
        Found::Multi(parts) => parts.iter().flatten().map(weight).sum(),
        _ => 0,
    }
}
