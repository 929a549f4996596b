//! A look at one node, for those who have no session. ACLs apply as to a client who has not
//! authenticated.

use serde::{Deserialize, Serialize};
use stratum_stack::{Abort, Failure, Handle, View};

use crate::Namespace;
use crate::model::acl::{Credentials, permission::READ};
use crate::model::{Checked, Code, Data, Stat, path};
use crate::tree::{Node, children};

const CHILDREN_MAX: u32 = 1000;

#[derive(Serialize, Deserialize)]
pub struct Sight {
    pub data: Data,
    pub stat: Stat,
    /// Each page is in order by itself. A child may change pages when another is deleted.
    pub children: Vec<String>,
    /// Where the next page of children is `from`, if there is one.
    pub next: Option<u32>,
}

/// A linearizable read.
pub async fn browse(
    namespace: &Handle<Namespace>,
    path: &str,
    from: u32,
) -> Result<Result<Sight, Code>, Failure> {
    match look(&namespace.read().await?, path, from) {
        Ok(sight) => Ok(Ok(sight)),
        Err(Abort::Rejected(code)) => Ok(Err(code)),
        Err(Abort::Fault(fault)) => Err(namespace.report(fault)),
    }
}

fn look(view: &View, path: &str, from: u32) -> Checked<Sight> {
    path::validate(path)?;
    let node = Node::open(view, path, &Credentials::of(None), READ)?;
    let end = from.saturating_add(CHILDREN_MAX).min(node.child_count());
    let names = if from < end { children::names_in(view, path, from..end)? } else { Vec::new() };
    let mut children =
        Vec::from_iter(names.iter().map(|it| String::from_utf8_lossy(it).into_owned()));
    children.sort();
    let next = (end < node.child_count()).then_some(end);
    Ok(Sight { data: node.data(view, path)?, stat: node.stat(), children, next })
}
