//! The calls that concern whole tables, on a map that puts every range on one replica.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stratum_serving::{Directory, Hosts, Served};
use stratum_stack::testing::TestShard;
use stratum_stack::{Dataset, DatasetId, Failure, Handle, Notes};
use stratum_table::Table;
use stratum_table::frontend::Tables;
use stratum_types::{LogId, NodeId};

use crate::writes::TABLES;

struct OneShard {
    replica: Handle<Table>,
    tables: Mutex<BTreeMap<String, Arc<Dataset>>>,
}

pub fn name(table: DatasetId) -> String {
    table.0.to_string()
}

/// Each table has three ranges, so that pages are merged and cursors have several spans.
pub fn open(shard: &TestShard, node: u32) -> Tables {
    let replica = shard.database::<Table>(node);
    let tables = TABLES.map(|id| (name(id), Arc::new(Dataset::spread(id, &[LogId(1); 3]))));
    let (host, tables) = (replica.host().clone(), Mutex::new(tables.into()));
    let directory = Arc::new(OneShard { replica, tables });
    Tables::new(Served::start(host, shard.peers(node), directory, Default::default()))
}

#[tonic::async_trait]
impl Directory<Table> for OneShard {
    async fn revision(&self, name: &str) -> Result<u64, Failure> {
        Ok(1 + self.find(name).map_or(0, |it| it.notes.configuration.revision))
    }

    async fn create(&self, _: &str, _: u32, _: Option<u64>) -> Result<bool, Failure> {
        Ok(false)
    }

    fn find(&self, name: &str) -> Option<Arc<Dataset>> {
        self.tables.lock().get(name).cloned()
    }

    fn list(&self) -> Vec<(String, Arc<Dataset>)> {
        self.tables.lock().clone().into_iter().collect()
    }

    async fn annotate(
        &self,
        name: &str,
        _: DatasetId,
        _: &Notes,
        new: &Notes,
    ) -> Result<bool, Failure> {
        Arc::make_mut(self.tables.lock().get_mut(name).unwrap()).notes = new.clone();
        Ok(true)
    }

    async fn remove(&self, name: &str, _: DatasetId, _: u64) -> Result<(), Failure> {
        self.tables.lock().remove(name);
        Ok(())
    }

    async fn refresh(&self) -> Result<(), Failure> {
        Ok(())
    }

    async fn check_health(&self) -> Result<(), Failure> {
        Ok(())
    }

    fn replica(&self, _: LogId) -> Option<Handle<Table>> {
        Some(self.replica.clone())
    }

    fn home_shard(&self) -> Option<LogId> {
        None
    }

    fn hosts(&self, _: LogId) -> Hosts {
        Hosts::default()
    }

    fn frontend_of(&self, _: NodeId) -> Option<String> {
        None
    }
}
