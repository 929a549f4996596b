//! Every type that Stratum stores has golden bytes, and still reads them.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use stratum_cluster::backup::SavedPoint;
use stratum_host::sim::Sim;
use stratum_import::{Deferred, Progress};
use stratum_log::{Offset, Record};
use stratum_services::backup::legacy::Reach;
use stratum_services::backup::{BackupId, End, Origin};
use stratum_sim::stack::{
    simulate, simulate_kv, simulate_splits, simulate_tables, simulate_upkeep,
};
use stratum_stack::TokenFloor;
use stratum_types::decoders::{self, Use};
use stratum_types::wire::declare_stored;

fn declare_json<T: DeserializeOwned>(sample: &str) {
    let length = |bytes: &[u8]| serde_json::from_slice::<T>(bytes).ok().map(|_| bytes.len());
    decoders::note::<T>(Use::StoredAsJson, sample.as_bytes(), length);
}

#[test]
fn every_stored_type_reads_what_it_once_wrote() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden.txt");
    stratum_sim::golden::check(file, "", |seed| {
        let simulations =
            [simulate, simulate_kv, simulate_tables, simulate_splits, simulate_upkeep];
        drop(simulations[seed as usize % simulations.len()](&Sim::new(seed)));
        // No simulation has backups, recoveries, imports or hot shards, nor a log on etcd.
        declare_json::<Option<bool>>("true");
        declare_json::<Option<TokenFloor>>(r#"{"value":2000,"raised_at":2}"#);
        stratum_namespace::testing::declare_watch_rows();
        declare_json::<Vec<stratum_cluster::Quota>>(
            r#"[{"subject":{"client":"c"},"calls_per_second":5,"bytes":null},{"subject":{"collection":{"database":"table","table":"t"}},"calls_per_second":null,"bytes":9}]"#,
        );
        declare_stored::<BackupId>();
        declare_stored::<Reach>();
        declare_stored::<End>();
        declare_stored::<Origin>();
        declare_stored::<Vec<SavedPoint>>();
        declare_stored::<Progress>();
        declare_stored::<(u32, Deferred)>();
        declare_stored::<TokenFloor>();
        declare_stored::<Vec<Bytes>>();
        declare_stored::<Vec<(Bytes, Bytes)>>();
        declare_stored::<Vec<(Bytes, Option<Bytes>)>>();
        declare_stored::<(Offset, Vec<Record>)>();
    });
}
