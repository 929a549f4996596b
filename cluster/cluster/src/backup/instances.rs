//! Restores one instance from a backup into a running cluster, on a new shard.

use serde::{Deserialize, Serialize};
use stratum_stack::WallTime;

use super::restore::{POSITIONS_SKIPPED, Rebuild};
use super::{Backups, Contents, Destination, Named};
use crate::admin::{check_requested_floor, unavailable};
use crate::instances::Beginning;
use crate::{AdminError, InstanceChange, NewInstance};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InstanceRestoration {
    pub source: Destination,
    /// A point's label, or a moment from before the first point.
    pub time: WallTime,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub point: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_behind: bool,
    /// Its name in the backup.
    pub saved_name: String,
    pub name: String,
    /// As in [`NewInstance`].
    pub port: u16,
    /// New tokens are above this too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<u64>,
    /// Lets a cluster without TLS take an instance of one that had it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub insecure: bool,
}

impl Backups {
    /// Clients reach the instance only once its shard is durable on a majority.
    pub async fn restore_instance(
        &self,
        restoration: InstanceRestoration,
    ) -> Result<InstanceChange, AdminError> {
        let InstanceRestoration {
            source,
            time,
            point,
            allow_behind,
            saved_name,
            name,
            port,
            floor,
            insecure,
        } = restoration;
        let requested_floor = floor.unwrap_or(0);
        check_requested_floor(requested_floor)?;
        let contents = Contents::read(self.archive(&source)?).await?;
        let point = contents
            .allowing_behind(allow_behind)
            .of(&Named::Instance(saved_name.clone()))
            .await?
            .exactly(time, point)
            .await?;
        if point.has_had_tls() && !self.node.settings().has_tls && !insecure {
            return Err(AdminError::Invalid(
                "this backup's cluster had TLS, and this one has none, so whoever reaches the port \
                 could read the copy; restore it into a cluster with TLS, or give --insecure"
                    .into(),
            ));
        }
        let (saved_shard, saved) =
            point.map.instance(&saved_name).expect("only its shard was kept");
        let new = NewInstance { database: saved.database.clone(), name, port };
        let instance = self.node.check_new_instance(new).await?;
        let format = point.format().await?;
        if format > self.node.format() {
            return Err(AdminError::Invalid(format!(
                "that instance was saved in {}, which this cluster does not have yet; upgrade every \
                 node first",
                format.name()
            )));
        }
        let last_floor = point.map.token_floor.unwrap_or_default();
        let floor = self.node.raise_token_floor_routinely(last_floor, requested_floor).await?;
        let start = point.recipes[&saved_shard].end() + POSITIONS_SKIPPED;
        let mark = point.marks.get(&saved_shard).copied();
        let fill = |shard| async move {
            let (datasets, saved_shard) = (Default::default(), Some(saved_shard));
            let rebuild = Rebuild {
                source,
                time,
                shard,
                start,
                floor,
                datasets,
                saved_shard,
                mark,
                is_behind: false,
                due: Vec::new(),
            };
            tokio::select! {
                biased;
                filled = self.fill(rebuild) => filled,
                // That passes over an unfinished shard, whose log may be lost too.
                () = self.node.until_next_recovery() => Err(unavailable(
                    "`stratum recover` has begun meanwhile; restore the instance again after it",
                )),
            }
        };
        let beginning = Beginning { log_start: start, floor: None };
        let shard = self.node.make_instance(&instance, beginning, fill).await?;
        self.node.announce_instance(shard, &instance).await
    }
}
