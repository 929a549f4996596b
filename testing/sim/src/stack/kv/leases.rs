//! Leases, each with a key, that are kept alive through any node for a while and then abandoned.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stratum_kv::frontend::Frontend;
use stratum_kv::pb;

use super::EtcdClients;
use crate::ms;

/// Each lease has a key in here, named by its ID.
pub const FOLDER: &str = "lease";

/// Until when each was promised to last, and when it was first known to be over.
#[derive(Default)]
pub struct Leases(BTreeMap<i64, (Duration, Option<Duration>)>);

impl Leases {
    fn promise(&mut self, id: i64, until: Duration) {
        self.0.entry(id).or_default().0 = until;
        self.check(id);
    }

    pub fn end(&mut self, id: i64, now: Duration) {
        self.0.entry(id).or_default().1.get_or_insert(now);
        self.check(id);
    }

    fn check(&self, id: i64) {
        let (until, ended) = self.0[&id];
        let is_kept = ended.is_none_or(|ended| ended >= until);
        assert!(
            is_kept,
            "KeptLeasesLast: {id} was to last until {until:?}, and ended by {ended:?}"
        );
    }
}

impl EtcdClients {
    pub(super) async fn keep_holding_leases(self: Arc<Self>) {
        while self.stage.is_under_load() {
            let _ = self.hold_lease().await;
            self.stage.sim.sleep(ms(100)).await;
        }
    }

    async fn hold_lease(&self) -> Result<(), String> {
        let sim = &self.stage.sim;
        let (ttl, sent) = (2 + sim.below(4) as i64, sim.elapsed());
        let term = Duration::from_secs(ttl as u64);
        let grant = |frontend: Arc<Frontend>| async move {
            let lease = frontend.grant(pb::GrantRequest { ttl, id: 0 }).await?.id;
            let key = format!("{FOLDER}/{lease}").into();
            frontend.put(pb::PutRequest { key, lease, ..Default::default() }).await.map(|_| lease)
        };
        let id = self.ask(self.stage.any_node(), term, grant).await?;
        self.leases.lock().promise(id, sent + term);
        while self.stage.is_under_load() && sim.chance(0.95) {
            let sent = sim.elapsed();
            let renew =
                |frontend: Arc<Frontend>| async move { frontend.renew(pb::LeaseId { id }).await };
            match self.ask(self.stage.any_node(), term / 3, renew).await {
                Ok(renewed) if renewed.ttl == 0 => {
                    self.leases.lock().end(id, sim.elapsed());
                    break;
                }
                Ok(_) => {
                    sim.host().mark("client.lease_renewed");
                    self.leases.lock().promise(id, sent + term);
                    sim.sleep(sim.between(ms(0)..term * 3 / 4)).await;
                }
                Err(_) => sim.sleep(ms(50)).await,
            }
        }
        Ok(())
    }
}
