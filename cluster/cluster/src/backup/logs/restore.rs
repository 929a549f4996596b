//! Makes a bare log from what a backup has of one. No client finds it until it is whole, and an attempt that
//! is cut short is replaced by the next, on another shard. So no entry is ever appended twice.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};
use stratum_services::backup::Vault;
use stratum_stack::WallTime;
use stratum_types::LogId;

use super::{LogCatalog, LogRecipe};
use crate::admin::unavailable;
use crate::backup::restore::{OPEN_WAIT, REBUILD_WAIT};
use crate::backup::{Backups, Destination};
use crate::{AdminError, Purpose};

#[derive(Serialize, Deserialize)]
struct FillLog {
    source: Destination,
    time: WallTime,
    /// Its ID in the backup.
    saved: LogId,
    log: LogId,
}

impl Message for FillLog {
    const NAME: &'static str = "backup.fill_log";
}

impl Request for FillLog {
    type Reply = Result<(), AdminError>;
}

impl Backups {
    /// It leaves alone a log of that name which is open, since an earlier attempt has finished that.
    pub(in crate::backup) async fn restore_log(
        &self,
        (source, time): (&Destination, WallTime),
        name: &str,
        recipe: &LogRecipe,
    ) -> Result<(), AdminError> {
        let purpose = Purpose::Bare(name.into());
        self.node.refresh_own_map().await?;
        if self.node.map().shards.values().any(|it| it.purpose == purpose && it.stage.is_open()) {
            return Ok(());
        }
        let fill = async |log| {
            let sequencer = self.node.map().sequencer(log);
            let host = sequencer.unwrap_or(self.node.replicas_of(log).await?[0]);
            let request = FillLog { source: source.clone(), time, saved: recipe.log, log };
            self.node.peers().call(host, &request, REBUILD_WAIT).await.map_err(unavailable)?
        };
        self.node.make_prepared(&purpose, recipe.first, fill).await.map(drop)
    }

    pub(in crate::backup) fn serve_log_restores(&self) -> Handler {
        let backups = self.clone();
        self.node.peers().serve(move |_, request: FillLog, responder| {
            let filling = backups.clone();
            let reply = async move {
                responder
                    .reply(&filling.unless_dropped(request.log, filling.fill_log(request)).await)
            };
            backups.node.host().for_clients().spawn(reply).detach();
        })
    }

    async fn fill_log(
        &self,
        FillLog { source, time, saved, log }: FillLog,
    ) -> Result<(), AdminError> {
        let opening = || async {
            let closed = || unavailable(format!("{} has not opened {log}", self.node.id()));
            let log = self.node.log(log).ok_or_else(closed)?;
            Ok::<_, AdminError>((log.barrier().await.map_err(unavailable)?, log))
        };
        let (mut next, log) = self.node.retry_for(OPEN_WAIT, opening).await?;
        let vault = Vault::find(self.archive(&source)?).await?;
        let recipe = LogCatalog::read(&vault, saved).await?.recipe(time)?;
        let astray =
            || unavailable(format!("{} is not at the position that the backup has", log.id()));
        if next != recipe.first {
            return Err(astray());
        }
        let mut shipments = recipe.entries(&vault);
        while let Some(entries) = shipments.try_next().await? {
            for appending in Vec::from_iter(entries.into_iter().map(|it| log.append_async(it))) {
                if appending.await.map_err(unavailable)? != next {
                    return Err(astray());
                }
                next += 1;
            }
            self.node.host().mark("backup.log_shipment_appended");
        }
        Ok(())
    }
}
