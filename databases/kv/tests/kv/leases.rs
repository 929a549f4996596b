//! The end of a lease, among other clients' calls.

use futures::future::join_all;
use stratum_kv::pb;

use crate::limits::put_many;
use crate::{Rig, everything, put, simulate};

async fn grant(rig: &Rig, id: i64) -> Result<i64, tonic::Status> {
    Ok(rig.frontend.grant(pb::GrantRequest { ttl: 600, id }).await?.id)
}

/// How many keys begin with "k".
async fn count_at(rig: &Rig, revision: i64) -> i64 {
    let (key, range_end) = ("k".into(), "l".into());
    let request = pb::RangeRequest { key, range_end, revision, count_only: true, ..everything() };
    rig.frontend.range(request).await.unwrap().count
}

#[test]
fn a_revocation_is_answered_with_the_revision_that_deleted_its_last_key() {
    simulate(async |rig| {
        for keys in [100, 100, 100, 10_000] {
            let id = grant(&rig, 0).await.unwrap();
            put_many(&rig, keys, id).await;
            let keep_writing = async || loop {
                rig.frontend.put(put("other", "")).await.unwrap();
            };
            let revision = tokio::select! {
                biased;
                done = rig.frontend.revoke(pb::LeaseId { id }) => done.unwrap().header.unwrap().revision,
                _ = join_all((0..4).map(|_| keep_writing())) => unreachable!(),
            };
            assert_ne!(count_at(&rig, revision - 1).await, 0);
            assert_eq!(count_at(&rig, revision).await, 0);
        }
    });
}
