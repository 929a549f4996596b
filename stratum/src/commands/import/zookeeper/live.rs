//! A running ZooKeeper as a source. It has no reads as of a zxid, so a walk of the tree counts only
//! while the zxid stays as it was. If that has moved, the tree is walked again, and compared.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use stratum_import::Summary;
use stratum_namespace::Namespace;
use stratum_namespace::machine::{Lifetime, NodeRecord, Record, is_system_node};
use stratum_namespace::model::acl::Acl;
use stratum_namespace::model::{Code, Data, SessionId, Stat, Zxid, path};
use stratum_namespace::protocol::jute::Decode;
use stratum_namespace::protocol::opcode::{GET_ACL, GET_CHILDREN, GET_DATA};

use super::Owners;
use super::client::{Client, Idling};
use super::tree::Tree;
use super::wall_time;
use crate::commands::import::scratch::Scratch;
use crate::commands::import::server::Server;
use crate::commands::import::{Reading, Source, progress_bar};

/// Each takes two requests, and a server stops reading at a thousand.
const NODES_IN_FLIGHT: usize = 448;
/// A session that opens or closes takes a zxid too, so the tree may well be the same.
const WALKS_MAX: usize = 4;
const ADVICE: &str = "is the password right? Give --login for a super user, or import its dataDir";

pub struct Live {
    server: Server,
    owners: Owners,
    /// Later zxids are given out in the epoch after this one's.
    read_at: Zxid,
    /// A zxid at which the tree was as it has been read, and the session that saw that.
    proved: Option<(Zxid, Idling)>,
}

impl Live {
    pub fn new(server: Server, owners: Owners) -> Self {
        Self { server, owners, read_at: Zxid::default(), proved: None }
    }

    fn name(&self) -> String {
        format!("ZooKeeper at {}", self.server.address)
    }

    fn fill(&mut self, tree: Tree) -> anyhow::Result<()> {
        let mut client = Client::connect(&self.server)?;
        let (before, after) = walk(&mut client, "reading", |it| tree.put(it))?;
        self.read_at = after;
        self.proved = (before == after).then(|| (after, client.idle()));
        Ok(())
    }

    fn compare(&mut self, read: Summary) -> anyhow::Result<Option<&'static str>> {
        let proved = self.proved.take().and_then(|(zxid, it)| Some((Some(zxid), it.wake().ok()?)));
        let (mut proved, mut client) = match proved {
            Some(proved) => proved,
            None => (None, Client::connect(&self.server)?),
        };
        for _ in 0..WALKS_MAX {
            let now = client.sync()?;
            if now.0 >> 32 != self.read_at.0 >> 32 {
                return Ok(Some("it has elected another leader"));
            } else if proved == Some(now) {
                self.proved = Some((now, client.idle()));
                return Ok(None);
            } else if summarize(&mut client, &self.owners)? != read {
                return Ok(Some("its nodes are no longer those that were read"));
            }
            proved = Some(now);
        }
        bail!(
            "its zxid never rests, so a write may be missed; stop the clients that keep \
             connecting, or stop the server and import its dataDir"
        )
    }
}

impl Drop for Live {
    fn drop(&mut self) {
        let _closed = self.proved.take().map(|(_, idling)| idling.wake());
    }
}

impl Source for Live {
    type Database = Namespace;

    fn read(&mut self, scratch: &Scratch) -> anyhow::Result<Reading> {
        self.fill(Tree(scratch)).with_context(|| self.name())?;
        Tree(scratch).assign(&self.owners)?;
        let mut reading = Tree(scratch).describe(self.read_at)?;
        let untold =
            "which nodes are containers or have a TTL, since only ZooKeeper's files say so";
        reading.omissions.push(untold.into());
        Ok(reading)
    }

    fn find_change(&mut self, read: Summary) -> anyhow::Result<Option<String>> {
        Ok(self.compare(read).with_context(|| self.name())?.map(String::from))
    }
}

fn summarize(client: &mut Client, owners: &Owners) -> anyhow::Result<Summary> {
    let (mut summary, mut sessions) = (Summary::default(), BTreeSet::new());
    walk(client, "comparing", |node| {
        if let Lifetime::Ephemeral(owner) = node.lifetime {
            sessions.insert(owner);
        }
        if !is_system_node(&node.path) {
            summary.add(&Record::Node(node));
        }
        Ok(())
    })?;
    for session in sessions {
        summary.add(&owners.record_of(session)?);
    }
    Ok(summary)
}

/// Returns the zxids from before and after. It passes over a node that goes meanwhile.
fn walk(
    client: &mut Client,
    task: &'static str,
    mut visit: impl FnMut(NodeRecord) -> anyhow::Result<()>,
) -> anyhow::Result<(Zxid, Zxid)> {
    let (before, bar) = (client.sync()?, progress_bar(task, None));
    let mut unread = vec![path::ROOT.to_owned()];
    while !unread.is_empty() {
        let paths = unread.split_off(unread.len().saturating_sub(NODES_IN_FLIGHT));
        for path in &paths {
            client.request(GET_DATA, (path, false));
            client.request(GET_ACL, path);
        }
        let mut parents = Vec::new();
        for path in paths {
            let data: Option<(Data, Stat)> = answer(client, &path)?;
            let acl: Option<(Acl, Stat)> = answer(client, &path)?;
            let (Some((data, stat)), Some((acl, _))) = (data, acl) else { continue };
            parents.extend((stat.num_children > 0).then(|| path.clone()));
            visit(record_of(path, data, acl, stat)?)?;
            bar.inc(1);
        }
        parents.iter().for_each(|parent| client.request(GET_CHILDREN, (parent, false)));
        for parent in parents {
            let names: Vec<String> = answer(client, &parent)?.unwrap_or_default();
            unread.extend(names.into_iter().map(|name| path::join(&parent, &name)));
        }
    }
    Ok((before, client.sync()?))
}

fn answer<T: Decode>(client: &mut Client, path: &str) -> anyhow::Result<Option<T>> {
    let reply = client.reply()?;
    let is_missed = !matches!(reply, Ok(_) | Err(Code::NoNode)) && !is_system_node(path);
    ensure!(!is_missed, "an ACL forbids reading {path:?}; {ADVICE}");
    Ok(reply.ok())
}

/// A client is told neither that a node is a container, nor its TTL.
fn record_of(path: String, data: Data, acl: Acl, stat: Stat) -> anyhow::Result<NodeRecord> {
    if let Acl::Listed(grants) = &acl {
        let is_masked = grants.iter().any(|it| it.scheme == "digest" && it.id.ends_with(":x"));
        ensure!(
            !is_masked || is_system_node(&path),
            "the digests in the ACL of {path:?} are hidden; {ADVICE}"
        );
    }
    Ok(NodeRecord {
        path,
        data,
        lifetime: match stat.ephemeral_owner {
            0 => Lifetime::Persistent,
            owner => Lifetime::Ephemeral(SessionId(owner)),
        },
        acl,
        acl_version: stat.aversion,
        created: (stat.czxid, wall_time(stat.ctime)),
        modified: (stat.mzxid, wall_time(stat.mtime)),
        version: stat.version,
        // A client's cversion counts each child when it is made, and again when it goes.
        children_made: (stat.cversion.wrapping_add(stat.num_children).cast_unsigned() / 2)
            .cast_signed(),
        children_changed: stat.pzxid,
    })
}
