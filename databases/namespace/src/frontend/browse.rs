//! A look at one node, for those who have no session. ACLs apply as to a client who has not
//! authenticated.

use serde::{Deserialize, Serialize};
use stratum_serving::Query;
use stratum_stack::{Abort, Fault, View};

use crate::Namespace;
use crate::model::acl::{Credentials, permission::READ};
use crate::model::{Checked, Code, Data, Stat, path};
use crate::tree::{Node, Session, Totals, children, ephemerals};

const CHILDREN_MAX: u32 = 1000;
/// A page ends with the name that takes it past this.
const NAMES_BYTES_MAX: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub struct Sight {
    pub data: Data,
    pub stat: Stat,
    /// Each page is in order by itself. A child may change pages when another is deleted.
    pub children: Vec<String>,
    /// Where the next page of children is `from`, if there is one.
    pub next: Option<u32>,
}

/// A read of bounded size. The caller must limit how many one client has under way.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Look {
    pub path: String,
    #[serde(default)]
    pub from: u32,
}

impl Query for Look {
    type Database = Namespace;
    const NAME: &'static str = "look";
    type Answer = Result<Sight, Code>;

    fn is_large(&self) -> bool {
        true
    }

    fn read(&self, view: &View) -> Result<Self::Answer, Fault> {
        match look(view, &self.path, self.from) {
            Ok(sight) => Ok(Ok(sight)),
            Err(Abort::Rejected(code)) => Ok(Err(code)),
            Err(Abort::Fault(fault)) => Err(fault),
        }
    }
}

/// It fails with [`Code::SessionExpired`] while it could show the nodes of a session that has ended.
fn look(view: &View, path: &str, from: u32) -> Checked<Sight> {
    path::validate(path)?;
    if Totals::load(view)?.import.is_some() {
        return Err(Code::ConnectionLoss.into());
    }
    for session in Session::all_ending(view)? {
        if ephemerals::any_at_or_below(view, session, path)? {
            return Err(Code::SessionExpired.into());
        }
    }
    let node = Node::open(view, path, &Credentials::of(None), READ)?;
    let end = from.saturating_add(CHILDREN_MAX).min(node.child_count());
    let names = match from < end {
        true => children::names_in(view, path, from..end, NAMES_BYTES_MAX)?,
        false => Vec::new(),
    };
    let end = from + names.len() as u32;
    let mut children =
        Vec::from_iter(names.iter().map(|it| String::from_utf8_lossy(it).into_owned()));
    children.sort();
    let next = (end < node.child_count()).then_some(end);
    Ok(Sight { data: node.data(view, path)?, stat: node.stat(), children, next })
}

/// Whether a client with no credentials may list each node above a path, and so learn its name.
#[derive(Clone, Serialize, Deserialize)]
pub struct IsListed {
    pub path: String,
}

impl Query for IsListed {
    type Database = Namespace;
    const NAME: &'static str = "is_listed";
    type Answer = bool;

    fn read(&self, view: &View) -> Result<bool, Fault> {
        if path::validate(&self.path).is_err() {
            return Ok(false);
        }
        let anyone = Credentials::of(None);
        let mut ancestors = path::lineage(&self.path).skip(1);
        match ancestors.try_for_each(|it| Node::open(view, it, &anyone, READ).map(drop)) {
            Err(Abort::Fault(fault)) => Err(fault),
            opened => Ok(opened.is_ok()),
        }
    }
}
