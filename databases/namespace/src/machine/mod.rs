//! The state machine: every change to the tree and its sessions.
//!
//! Where a request is wrong in two ways, the checks run in ZooKeeper's order, so that the client
//! gets the same code.

mod command;
mod half_ended;
mod import;
mod reaping;
mod roots;
mod sessions;
mod steps;
mod watches;

use std::sync::{Arc, LazyLock};

use command::Borrowed;
pub use command::{
    Command, Connect, Create, Effect, Event, NodeImage, Notice, Rejection, Reply, Step, TtlQuota,
};
use foldhash::HashSet;
pub(crate) use half_ended::Deferral;
pub use import::{NodeRecord, Record, is_system_node};
pub(crate) use roots::{CONFIG, planted_children};
use stratum_layers::jobs::Jobs;
use stratum_layers::liveness::Liveness;
use stratum_layers::sessions::Sessions;
use stratum_layers::time::Time;
use stratum_stack::{
    Abort, Applied, Database, DatasetId, Description, Encoded, Fault, Feature, Layer, Priority,
    Sharding, Txn, Upcoming,
};

use crate::model::acl::{Acl, Credentials};
use crate::model::{Change, Checked, ConnectionEpoch, Data, Zxid};
pub use crate::tree::Lifetime;
use crate::tree::{Endings, Node, Session, Totals, node_key, session_key};

#[derive(Clone, Copy, Debug, Default)]
pub struct Namespace;

impl Database for Namespace {
    const NAME: &'static str = "namespace";
    const SHARDING: Sharding<Command> = Sharding::none_with_data_under(crate::tree::DATA_PREFIXES);
    const NEEDS: &'static [&'static str] =
        &[Time::NAME, Jobs::NAME, Liveness::NAME, Sessions::NAME];
    const PREFETCHES_ROWS: bool = true;

    type Command = Command;
    type Reply = Reply;
    type Rejection = Rejection;
    type Event = Event;

    fn look_ahead(mut command: Upcoming<Self>) {
        let session = match command.decode() {
            Some(Borrowed::Write { epoch, steps, .. }) => {
                for path in steps.as_ref().iter().flat_map(Step::paths_read) {
                    command.will_get(&node_key(path));
                }
                epoch.session
            }
            Some(Borrowed::Connect(Connect { resume: Some(session), .. })) => session,
            _ => return,
        };
        command.will_get(&session_key(session));
    }

    /// A client needs a session in order to read or delete.
    fn describe(command: &Command) -> Description {
        let adds = |step: &Step| !matches!(step, Step::Delete { .. } | Step::Check { .. });
        let priority = match command {
            Command::Write { steps, .. } if steps.iter().any(adds) => Priority::Coordination,
            Command::Watch { .. } => Priority::Coordination,
            Command::Import(step) => step.priority(),
            _ => Priority::Cleanup,
        };
        let needs_clock_poll_in_format_7 = matches!(command, Command::Write { steps, .. } if steps.iter().any(Step::may_start_ttl));
        Description { priority, needs_clock_poll_in_format_7, ..Description::default() }
    }

    /// Zxids are fencing tokens, and tables on other shards remember the lost ones.
    fn on_loss(txn: &mut Txn, floor: u64, _: &[DatasetId]) -> Result<(), Fault> {
        Totals::load(txn).map(|totals| totals.leap_to(txn, Zxid(floor as i64)))
    }

    fn apply(
        &self,
        txn: &mut Txn,
        command: Command,
        events: &mut Vec<Event>,
    ) -> Result<Reply, Abort<Rejection>> {
        apply(txn, command, events)
    }

    fn decode_and_apply(&self, command: Encoded<Self>) -> Applied {
        command.apply_as(|_: &Borrowed| None, apply)
    }
}

fn apply<Path: AsRef<str>, Body: AsRef<[u8]>>(
    txn: &mut Txn,
    command: Command<impl AsRef<[Step<Path, Body>]>>,
    events: &mut Vec<Event>,
) -> Result<Reply, Abort<Rejection>> {
    let mut totals = Totals::load(txn)?;
    if txn.has(Feature::NamespaceKeepsEndings) {
        totals.endings.get_or_insert(Endings::after(totals.zxid));
    }
    let zxid = Zxid(totals.zxid.0 + 1);
    let (effects, acls, moved_bytes) = Default::default();
    let mut edit = Edit { txn, events, zxid, totals, effects, acls, moved_bytes };
    match edit.run(command) {
        Ok(()) => {
            let zxid = edit.zxid;
            if edit.events.last().map(Event::zxid) != Some(zxid) {
                edit.events.push(Event::Quiet(zxid));
            }
            Totals { zxid, ..edit.totals }.save(edit.txn);
            Ok(Reply { zxid, effects: edit.effects })
        }
        Err(Abort::Rejected(code)) => {
            Err(Abort::Rejected(Rejection { zxid: totals.zxid, code, step: edit.effects.len() }))
        }
        Err(Abort::Fault(fault)) => Err(fault.into()),
    }
}

/// For a step of a multi on a node with a short ACL. ZooKeeper takes as many as fit in a request.
const STEP_ALLOWANCE: u64 = 24 << 10;

static OPEN: LazyLock<Arc<Acl>> = LazyLock::new(|| Arc::new(Acl::Open));

/// One command under way.
struct Edit<'a> {
    txn: &'a mut Txn,
    events: &'a mut Vec<Event>,
    zxid: Zxid,
    totals: Totals,
    effects: Vec<Effect>,
    /// Those of its notices. A multi that kept a long ACL for each step would take tens of
    /// megabytes.
    acls: HashSet<Arc<Acl>>,
    /// See [`children::remove`](crate::tree::children::remove).
    moved_bytes: usize,
}

impl Edit<'_> {
    fn run<Path: AsRef<str>, Body: AsRef<[u8]>>(
        &mut self,
        command: Command<impl AsRef<[Step<Path, Body>]>>,
    ) -> Checked {
        self.totals.check_takes(&command)?;
        if self.totals.nodes == 0 {
            self.plant_roots();
        }
        match command {
            Command::Connect(connect) => self.connect(connect),
            Command::Adopt { connect, client } => {
                let session = connect.epoch(self.zxid).session;
                self.connect(connect).map(|()| Session::set_adopter(self.txn, session, &client))
            }
            Command::Write { epoch, credentials, steps, ttl_quota } => {
                self.write(epoch, &credentials, steps.as_ref(), ttl_quota.as_ref())
            }
            Command::Close(epoch) => {
                Session::check(self.txn, epoch)?;
                self.end_session(epoch.session)
            }
            Command::Expire(session) => self.end_session(session),
            Command::Reap(path) => self.reap(&path),
            Command::EndLife { path, modified } => self.end_life(&path, modified),
            Command::Clear { session, from } => self.clear(session, &from),
            Command::Watch { epoch, paths, quiet_since: Some(zxid), .. } => {
                self.backdate_watches(epoch, &paths, zxid)
            }
            Command::Watch { epoch, client, paths, .. } => self.watch(epoch, &client, &paths),
            Command::Forfeit(epoch) => self.forfeit(epoch),
            Command::Unwatch { epoch, path } => self.unwatch(epoch, &path),
            Command::ForgetWatches { session, from } => self.forget_watches(session, &from),
            Command::ListServers(lines) => self.list_servers(lines),
            Command::Import(step) => {
                stratum_import::apply(self, step)?;
                self.events.push(Event::Imported(self.zxid));
                Ok(())
            }
        }
    }

    fn write(
        &mut self,
        epoch: ConnectionEpoch,
        who: &Credentials,
        steps: &[Step<impl AsRef<str>, impl AsRef<[u8]>>],
        ttl_quota: Option<&TtlQuota>,
    ) -> Checked {
        Session::check(self.txn, epoch)?;
        self.read_ahead(steps);
        self.effects.reserve_exact(steps.len());
        for step in steps {
            self.txn.begin_part(STEP_ALLOWANCE);
            let effect = self.take_step(step, epoch.session, who)?;
            if step.has_ttl()
                && let (Effect::Created(path, _), Some(quota)) = (&effect, ttl_quota)
            {
                self.count_ttl_node(path, quota)?;
            }
            self.effects.push(effect);
        }
        Ok(())
    }

    /// `data` is the node's, if that has a row of its own and is at hand.
    fn announce(&mut self, change: Change, path: &str, node: Node, data: Option<Data>) {
        let image = self.image_of(node, data);
        let notice = Notice { zxid: self.zxid, change, path: path.into(), acl: image.acl.clone() };
        self.events.push(Event::Node(notice.into(), (change != Change::Deleted).then_some(image)));
    }

    fn image_of(&mut self, mut node: Node, data: Option<Data>) -> NodeImage {
        let (stat, data) = (node.stat(), data.or_else(|| node.take_data_if_small()));
        let acl = match node.acl {
            Acl::Open => OPEN.clone(),
            listed => self.acls.get(&listed).cloned().unwrap_or_else(|| {
                let first = Arc::new(listed);
                self.acls.insert(first.clone());
                first
            }),
        };
        NodeImage { stat, acl, data }
    }
}
