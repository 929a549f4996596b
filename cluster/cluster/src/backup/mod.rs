//! Backups of the whole cluster. Each shard's layer ships the shard. This tells them where to
//! (`plan`), saves the map beside them (`map_copies`), works out to which moments all of that can
//! be restored together (`contents`), and founds a cluster on it (`restore`, `datasets`).
//! One of its `instances` can also be restored by itself.

mod contents;
mod datasets;
mod instances;
mod looks;
mod map_copies;
mod plan;
mod promises;
mod restore;
mod unusable;

use std::sync::Arc;

use stratum_layers::time::Time;
use stratum_log::MetaStore;
use stratum_services::backup::{
    Archive, Backup, BackupError, BackupId, Clock, Doubts, Job, Schedule, Vault,
};
use stratum_stack::Replica;

pub use self::contents::{Contents, RestorePoint};
pub use self::instances::InstanceRestoration;
pub use self::map_copies::MARGIN;
pub use self::plan::{BackupStatus, Destination, Plan};
use self::plan::{PLAN, PlanRecord};
pub use self::restore::{Restoration, Restored};
use self::unusable::{UNUSABLE_SCHEDULE, Unusable};
use crate::{AdminError, Node};

/// How the keys of the plan and of a restore's progress begin, in the MetaStore.
pub(crate) const BACKUP: &str = "backup/";

/// Reaches an archive with whatever credentials this node has. It does no I/O.
pub type OpenArchive = Arc<dyn Fn(&Destination) -> Result<Arc<dyn Archive>, String> + Send + Sync>;

/// One node's part in backups. Clones share it.
#[derive(Clone)]
pub struct Backups {
    node: Node,
    open: OpenArchive,
}

impl Backups {
    pub fn new(node: Node, open: OpenArchive) -> Self {
        Self { node, open }
    }

    /// Follows the cluster's plan. While there is none, this only waits for one.
    pub async fn run(&self) {
        let _restoring = self.serve_restores();
        let mut register = self.node.meta().watch(PLAN);
        loop {
            let seen = register.borrow().clone();
            let record = PlanRecord::decode(&seen);
            let changing = async { register.wait_for(|it| it.value != seen.value).await.map(drop) };
            let working = async {
                match record.and_then(|record| self.vault_of(record)) {
                    Ok(Some((vault, plan))) => self.carry_out(&vault, plan.schedule).await,
                    Ok(None) => self.assign(|_| None),
                    Err(why) => {
                        let why = format!("this node cannot take part in backups: {why}");
                        tracing::error!("{why}");
                        let vault = Vault::new(Arc::new(Unusable(why)), BackupId::default());
                        self.carry_out(&vault, UNUSABLE_SCHEDULE).await;
                    }
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                Ok(()) = changing => {}
                () = working => {}
            }
        }
    }

    async fn carry_out(&self, vault: &Vault, schedule: Schedule) {
        let job = |replica: &Replica| {
            let (shard, vault) = (replica.shard(), vault.clone());
            let time = replica.layer::<Time>()?;
            let latest_before = Arc::new(move |position| time.latest_before(position));
            let time = replica.layer::<Time>()?;
            let lead = Arc::new(move || time.lead());
            let time = replica.layer::<Time>()?;
            let doubts: Doubts = Arc::new(move || Box::pin(time.clone().doubts()));
            Some(Job {
                shard,
                vault,
                schedule,
                clock: clock_of(replica)?,
                lead,
                doubts,
                latest_before,
            })
        };
        let assigning = async {
            let mut hosted = self.node.hosted().subscribe();
            loop {
                self.assign(job);
                let _ = hosted.changed().await;
            }
        };
        futures::future::join(assigning, self.keep_copying_map(vault, schedule)).await;
    }

    fn assign(&self, job: impl Fn(&Replica) -> Option<Job>) {
        let hosted = self.node.hosted().borrow();
        for replica in hosted.values().filter_map(|hosted| hosted.replica.as_ref().ok()?.as_ref()) {
            if let Some((service, time)) = replica.service::<Backup>().zip(replica.layer::<Time>())
            {
                let job = job(replica);
                time.poll_before_every_write(job.is_some());
                service.assign(job);
            }
        }
    }

    fn archive(&self, destination: &Destination) -> Result<Arc<dyn Archive>, AdminError> {
        (self.open)(destination).map_err(AdminError::Invalid)
    }
}

/// Backups tell time as the log does, which one wrong wall clock cannot move.
fn clock_of(replica: &Replica) -> Option<Clock> {
    let time = replica.layer::<Time>()?;
    Some(Arc::new(move || Box::pin(time.clone().stamp())))
}

impl From<BackupError> for AdminError {
    fn from(error: BackupError) -> Self {
        match error {
            BackupError::Unavailable(why) => Self::Unavailable(why),
            refusal => Self::Invalid(refusal.to_string()),
        }
    }
}
