//! A table that is made, filled and dropped under one name, and written to by old routes after.

use std::sync::Arc;

use futures::FutureExt;
use stratum_stack::{Dataset, DatasetId, Handle, Read};
use stratum_table::{Change, Columns, Table};
use stratum_table_api::pb::{Code, Failure, ScanTableRequest};

use super::Tables;
use super::writers::mutation;

const NAME: &str = "scratch";
/// The record of a table's chores.
const TOMBSTONE_KEYS: usize = 1;

impl Tables {
    pub(super) async fn keep_dropping(self: Arc<Self>) {
        while self.stage.is_under_load() {
            self.stage.sim.sleep(self.stage.gap() * 2).await;
            let _may_fail = self.make_and_drop().await;
        }
    }

    async fn make_and_drop(&self) -> Result<(), Failure> {
        let table = self.frontends.create(NAME).await?;
        let id = table.id;
        self.fill(&table).await;
        let scan = ScanTableRequest { table: NAME.into(), ..Default::default() };
        let page =
            self.frontends.call(|frontend| async move { frontend.scan_table(&scan).await }).await?;
        let page = page.decode_rows().expect("stored rows decode");
        let is_of_dropped =
            |sort: &[u8]| self.dropped.lock().iter().any(|it| it.0.to_string().as_bytes() == sort);
        assert!(
            !page.rows.iter().any(|row| is_of_dropped(&super::key(row).1)),
            "DropsLast: {page:?}"
        );

        self.stage.sim.sleep(self.stage.gap()).await;
        let routes = self.frontends.find(NAME).ok().filter(|it| it.id == id).unwrap_or(table);
        self.frontends
            .call(|frontend| async move { frontend.drop_table(NAME, Some(id.0)).await })
            .await?;
        self.stage.sim.host().mark("client.table_dropped");
        self.dropped.lock().push(id);
        assert!(!self.fill(&routes).await, "DropsLast: {id:?} took a write");
        Ok(())
    }

    /// Says whether any write was taken. Rows are named for their table's ID.
    async fn fill(&self, table: &Dataset) -> bool {
        let writes = self.partitions.iter().map(|partition| {
            let put = mutation(table.id.0, Change::Put(Columns::default()));
            let (node, name) = (self.stage.any_node(), partition.clone());
            // The serving path would soon find the table gone, and ask no replica.
            match self.stage.sim.chance(0.5) {
                true => self.frontends.write(node, table, name, vec![put]).boxed(),
                false => self.frontends.write_to_replica(node, table, name, vec![put]).boxed(),
            }
        });
        futures::future::join_all(writes).await.iter().any(Result::is_ok)
    }

    /// No drop is left half done, and none has left a row anywhere.
    pub(super) async fn check_drops(&self) -> Result<(), String> {
        let scan = ScanTableRequest { table: NAME.into(), ..Default::default() };
        match self.frontends.call(|frontend| async move { frontend.scan_table(&scan).await }).await
        {
            Err(why) if why.code() != Code::NoSuchTable => return Err(why.message),
            _ => {}
        }
        for shard in self.stage.known_shards() {
            for replica in self.stage.ids.iter().filter_map(|&node| self.stage.replica(node, shard))
            {
                let table: Handle<Table> = replica.database().expect("every stack has it");
                let view = table.read_stale().map_err(|why| why.message)?;
                let is_left = |id: &&DatasetId| {
                    view.with_prefix(&id.0.to_be_bytes()).count() > TOMBSTONE_KEYS
                };
                if let Some(id) = self.dropped.lock().iter().find(is_left) {
                    return Err(format!(
                        "DropsFree: {shard} on {} has rows of {id:?}",
                        replica.node()
                    ));
                }
            }
        }
        Ok(())
    }
}
