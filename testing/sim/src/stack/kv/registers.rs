//! Registers as keys. A receipt is a key put by the same transaction, and its version counts.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use stratum_kv::pb;
use stratum_kv::pb::request_op::Request;
use stratum_kv::pb::response_op::Response;
use stratum_types::NodeId;

use super::{EtcdClients, PATIENCE};
use crate::stack::calling::BARRIER_READ;
use crate::stack::history::{Call, CallId, Event, KEYS, Key, Seen, Write};

pub const RECEIPTS: &str = "receipt";
const DELETE: Write = Write { deletes: true, needs: None };

pub fn name(key: Key) -> Bytes {
    format!("register/{key}").into()
}

pub fn number(text: &[u8]) -> usize {
    let last = text.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    String::from_utf8_lossy(last).parse().expect("Intact: it ends with a number")
}

fn request(id: CallId, Call { key, write, .. }: Call) -> pb::TxnRequest {
    let put = |key| {
        Request::Put(pb::PutRequest { key, value: id.to_string().into(), ..Default::default() })
    };
    let (key, receipt) = (name(key), put(format!("{RECEIPTS}/{id}").into()));
    let is_absent = pb::Compare { key: key.clone(), ..Default::default() };
    let steps = match write {
        None => vec![Request::Range(pb::RangeRequest { key, ..Default::default() })],
        Some(Write { deletes: false, .. }) => vec![put(key), receipt],
        Some(_) => vec![Request::Delete(pb::DeleteRequest { key, ..Default::default() }), receipt],
    };
    pb::TxnRequest {
        compare: Vec::from_iter(write.and_then(|write| write.needs).map(|_absent| is_absent)),
        success: steps.into_iter().map(|step| pb::RequestOp { request: Some(step) }).collect(),
        failure: Vec::new(),
    }
}

/// Each write as often as it took effect, in order.
pub fn order(mut receipts: Vec<pb::KeyValue>) -> Vec<CallId> {
    receipts.sort_by_key(|receipt| receipt.create_revision);
    receipts.iter().flat_map(|it| vec![number(&it.key); it.version as usize]).collect()
}

impl EtcdClients {
    pub(super) async fn keep_using_registers(self: Arc<Self>) {
        let (sim, mut calls) = (&self.stage.sim, Vec::new());
        while self.stage.is_under_load() {
            let (clients, key) = (self.clone(), sim.below(KEYS));
            let write = *sim.pick(&[Write::PUT, Write::PUT, Write::CREATE, DELETE]);
            // The read is on the heels of the write, when a stale answer is likeliest.
            calls.push(sim.host().spawn(async move {
                let _ = clients
                    .use_register(clients.stage.any_node(), Call::of(key, Some(write)))
                    .await;
                let _ = clients.use_register(clients.stage.any_node(), Call::of(key, None)).await;
                clients.read_the_past(key).await;
            }));
            sim.sleep(self.stage.gap()).await;
        }
        std::future::pending().await
    }

    pub(super) async fn use_register(&self, node: NodeId, call: Call) -> Result<(), String> {
        self.frontend(node)?;
        let (id, floor) = (self.history.begin(call), self.shown.load(Relaxed));
        let (host, _) = self.frontend(node)?;
        let transact = |frontend: Arc<stratum_kv::frontend::Frontend>| async move {
            call.write.is_none().then(|| host.mark(BARRIER_READ));
            frontend.txn(request(id, call)).await
        };
        let mut answer = self.ask(node, PATIENCE, transact).await.inspect_err(|why| {
            if why.contains("no leader") || why.contains("too many requests") {
                self.history.record(id, Event::Refused);
            }
        })?;
        let revision = answer.header.unwrap_or_default().revision;
        assert!(
            revision >= floor,
            "Linearizable: call {id} is at {revision}, and {floor} was shown"
        );
        self.shown.fetch_max(revision, Relaxed);
        let event = match answer.responses.pop().and_then(|op| op.response) {
            None => Event::Saw(Seen::Present),
            Some(Response::Range(found)) => Event::Saw(
                found.kvs.first().map_or(Seen::Absent, |kv| Seen::Value(number(&kv.value))),
            ),
            Some(_) => Event::Applied(Vec::new()),
        };
        self.history.record(id, event);
        Ok(())
    }

    async fn read_the_past(&self, key: Key) {
        let revision = (self.shown.load(Relaxed) - self.stage.sim.below(20) as i64).max(1);
        let serializable = self.stage.sim.chance(0.5);
        let request =
            pb::RangeRequest { key: name(key), revision, serializable, ..Default::default() };
        match self
            .ask(self.stage.any_node(), PATIENCE, |frontend| async move {
                frontend.range(request).await
            })
            .await
        {
            Ok(found) => self.told.lock().check_past(&name(key), revision, found.kvs.first()),
            Err(why) => {
                let is_false = why.contains("future")
                    || why.contains("compacted") && revision >= self.compacting.load(Relaxed);
                assert!(!is_false, "PastIsKept: revision {revision} gets {why}");
            }
        }
    }
}
