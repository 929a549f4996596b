//! A look at one node, for those who have no session. ACLs apply as to a client who has not
//! authenticated.

use serde::{Deserialize, Serialize};
use stratum_stack::{Abort, ClientId, Failure, Handle, View};

use crate::Namespace;
use crate::model::acl::{Credentials, permission::READ};
use crate::model::{Checked, Code, Data, Stat, path};
use crate::tree::{Node, children};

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

/// A linearizable read of bounded size. The caller must limit how many one client has under way.
pub async fn browse(
    namespace: &Handle<Namespace>,
    path: String,
    from: u32,
) -> Result<Result<Sight, Code>, Failure> {
    let view = namespace.read().await?;
    match namespace.query(ClientId::default(), view, move |view| look(view, &path, from)).await? {
        Ok(sight) => Ok(Ok(sight)),
        Err(Abort::Rejected(code)) => Ok(Err(code)),
        Err(Abort::Fault(fault)) => Err(namespace.report(fault)),
    }
}

fn look(view: &View, path: &str, from: u32) -> Checked<Sight> {
    path::validate(path)?;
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
