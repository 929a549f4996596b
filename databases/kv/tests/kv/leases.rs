//! The end of a lease, among other clients' calls.

use std::time::Duration;

use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use stratum_access::users::{KeyRange, Permission, Use, User, Users};
use stratum_access::{Budget, Gate, Grant, Permit, Right};
use stratum_kv::{Kv, pb};
use stratum_stack::{Format, Read};
use stratum_types::{NodeId, Principal};
use tonic::Code::{PermissionDenied, ResourceExhausted};

use crate::limits::put_many;
use crate::{LEASES_MAX, Rig, delete_everything, everything, put, simulate, simulate_in};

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

#[test]
fn a_revocation_whose_last_step_has_been_compacted_away_names_no_other_revision() {
    for format in [Format::Third, Format::Fourth, Format::NEWEST] {
        simulate_in(format, async |rig| {
            let id = grant(&rig, 0).await.unwrap();
            put_many(&rig, 10_000, id).await;
            let before = rig.frontend.status(pb::Empty {}).await.unwrap().header.unwrap().revision;
            let mut revoking = std::pin::pin!(rig.frontend.revoke(pb::LeaseId { id }));
            // Its task is then starved, from the first step until after a compaction.
            tokio::select! {
                biased;
                _ = &mut revoking => unreachable!(),
                () = async { while count_at(&rig, 0).await == 10_000 {} } => {}
            }
            rig.sim.sleep(SETTLING).await;
            assert!(has_all_ended(&rig).await);
            let answer = revoking.await;
            if format == Format::Third {
                assert_eq!(answer.unwrap_err().message(), "etcdserver: request timed out");
            } else {
                // All steps have the first one's revision.
                assert_eq!(answer.unwrap().header.unwrap().revision, before + 1);
            }
        });
    }
}

const SETTLING: Duration = Duration::from_secs(10);

/// Revokes the lease whose ID spells "deletion", and deletes many other keys. It does
/// the second while the first is under way.
async fn end_lease_and_delete(rig: &Rig, is_lease_first: bool) {
    let id = grant(rig, i64::from_be_bytes(*b"deletion")).await.unwrap();
    put_many(rig, 10_000, id).await;
    join_all((0..3000).map(|n| rig.frontend.put(put(format!("d{n}"), "")))).await;
    let until_gone = async |key: &'static str| {
        let request = pb::RangeRequest { key: key.into(), ..Default::default() };
        while rig.frontend.range(request.clone()).await.unwrap().count > 0 {}
    };
    let revoking = async {
        if !is_lease_first {
            until_gone("d0").await;
        }
        rig.frontend.revoke(pb::LeaseId { id }).await
    };
    let deleting = async {
        if is_lease_first {
            until_gone("k0").await;
        }
        let doomed = pb::DeleteRequest { key: "d".into(), range_end: "e".into(), prev_kv: false };
        rig.frontend.delete(doomed).await
    };
    let _ = rig.sim.host().timeout(SETTLING, futures::future::join(revoking, deleting)).await;
}

/// Once all is deleted and compacted, nothing but the key "last" may take any space.
async fn has_all_ended(rig: &Rig) -> bool {
    let revision = rig.frontend.put(put("last", "")).await.unwrap().header.unwrap().revision;
    rig.frontend.compact(pb::CompactRequest { revision }).await.unwrap();
    rig.sim.sleep(SETTLING).await;
    rig.frontend.status(pb::Empty {}).await.unwrap().db_size <= 2 * "last".len() as i64
}

#[test]
fn no_lease_id_takes_the_timer_of_a_large_deletion() {
    for is_lease_first in [false, true] {
        simulate(async |rig| {
            end_lease_and_delete(&rig, is_lease_first).await;
            assert!(has_all_ended(&rig).await);
        });
    }
}

#[test]
fn a_deletion_or_a_lease_that_lost_its_timer_in_the_first_format_ends_after_an_upgrade() {
    for is_lease_first in [false, true] {
        simulate_in(Format::First, async |mut rig| {
            end_lease_and_delete(&rig, is_lease_first).await;
            assert!(!has_all_ended(&rig).await);
            assert_eq!(count_at(&rig, 0).await > 0, is_lease_first);
            rig.upgrade().await;
            rig.sim.sleep(SETTLING).await;
            assert!(has_all_ended(&rig).await);
        });
    }
}

#[test]
fn a_deletion_that_was_under_way_in_the_second_format_ends_after_an_upgrade() {
    simulate_in(Format::Second, async |mut rig| {
        put_many(&rig, 40_000, 0).await;
        tokio::select! {
            biased;
            _ = rig.frontend.delete(delete_everything()) => unreachable!("it takes many steps"),
            () = async { while count_at(&rig, 0).await > 0 {} } => {}
        }
        rig.upgrade().await;
        let view = async || rig.shard.database::<Kv>(1).read().await.unwrap();
        while view().await.format() < Format::NEWEST {}
        let unrecorded = async || view().await.with_prefix(b"k").count();
        assert!(unrecorded().await > 0);
        rig.sim.sleep(SETTLING).await;
        assert_eq!(unrecorded().await, 0);
    });
}

async fn writer_of(prefixes: &[&str]) -> Permit {
    writer_with_role(prefixes, &[]).await
}

/// The role may write each range, which is a key and a `range_end`.
async fn writer_with_role(prefixes: &[&str], ranges: &[(&[u8], &[u8])]) -> Permit {
    let grant =
        |right, prefix: &str| Grant { right, on: "kv".into(), name: None, prefix: prefix.into() };
    let writing = prefixes.iter().map(|prefix| grant(Right::Write, prefix));
    let permissions = ranges.iter().map(|&(key, range_end)| Permission {
        keys: KeyRange { key: key.into(), range_end: range_end.into() },
        allows: Use::Write,
    });
    let gate = Gate::default();
    gate.set("app", writing.chain([grant(Right::Read, "")]).collect());
    gate.set_users(Users {
        users: [("app".into(), User { password: None, roles: ["role".into()].into() })].into(),
        roles: [("role".into(), permissions.collect())].into(),
        ..Users::default()
    });
    gate.mark_filled();
    gate.permit(&Principal::Client("app".into())).await
}

#[test]
fn a_revocation_is_denied_if_a_key_just_beyond_its_senders_role_gets_into_the_log_first() {
    for range_end in [&b""[..], b"k0", b"k1"] {
        simulate(async |rig| {
            let stranger = writer_with_role(&[], &[(b"k", range_end)]).await;
            let (id, (owner, _open)) = (grant(&rig, 0).await.unwrap(), rig.open_frontend(3));
            owner.put(pb::PutRequest { lease: id, ..put("k", "") }).await.unwrap();
            rig.sim.sleep(SETTLING).await;
            rig.shard.log.delay_appends(NodeId(2));
            let overtaking = async {
                rig.sim.sleep(Duration::from_secs(1)).await;
                owner.put(pb::PutRequest { lease: id, ..put("k1", "") }).await.unwrap();
                rig.shard.log.land_appends(NodeId(2));
            };
            let revoking = rig.frontend.revoke_within(&stranger, pb::LeaseId { id });
            assert_eq!(tokio::join!(revoking, overtaking).0.unwrap_err().code(), PermissionDenied);
            assert_eq!(count_at(&rig, 0).await, 2);
        });
    }
}

#[test]
fn a_revocation_is_denied_if_a_key_beyond_its_senders_rights_gets_into_the_log_first() {
    simulate(async |rig| {
        let (id, (owner, _open)) = (grant(&rig, 0).await.unwrap(), rig.open_frontend(3));
        let stranger = writer_of(&["a"]).await;
        rig.shard.log.delay_appends(NodeId(2));
        let overtaking = async {
            rig.sim.sleep(Duration::from_secs(1)).await;
            owner.put(pb::PutRequest { lease: id, ..put("k", "") }).await.unwrap();
            rig.shard.log.land_appends(NodeId(2));
        };
        let revoking = rig.frontend.revoke_within(&stranger, pb::LeaseId { id });
        assert_eq!(tokio::join!(revoking, overtaking).0.unwrap_err().code(), PermissionDenied);
        assert_eq!(count_at(&rig, 0).await, 1);
    });
}

#[test]
fn grants_and_roles_add_up_for_a_revocation_and_keys_need_not_be_text() {
    simulate(async |rig| {
        let id = grant(&rig, 0).await.unwrap();
        put_many(&rig, 3000, id).await;
        for key in [&b"a"[..], b"l", b"\xff\xff"] {
            rig.frontend.put(pb::PutRequest { lease: id, ..put(key, "") }).await.unwrap();
        }
        let revoke = async |permit| rig.frontend.revoke_within(&permit, pb::LeaseId { id }).await;
        let ranges: [(&[u8], &[u8]); 3] = [(b"a", b""), (b"k", b"l"), (b"\xff", b"\0")];
        for missing in 0..ranges.len() {
            let too_few = [&ranges[..missing], &ranges[missing + 1..]].concat();
            let refusal = revoke(writer_with_role(&["l"], &too_few).await).await.unwrap_err();
            assert_eq!(refusal.code(), PermissionDenied);
        }
        let refusal = revoke(writer_with_role(&[], &ranges).await).await.unwrap_err();
        assert_eq!(refusal.code(), PermissionDenied);
        revoke(writer_with_role(&["l"], &ranges).await).await.unwrap();
        assert_eq!(rig.frontend.range(everything()).await.unwrap().count, 0);
    });
}

#[test]
fn a_revocation_needs_the_right_to_every_key_of_the_lease() {
    simulate(async |rig| {
        let id = grant(&rig, 0).await.unwrap();
        put_many(&rig, 3000, id).await;
        for key in ["a", "l"] {
            rig.frontend.put(pb::PutRequest { lease: id, ..put(key, "") }).await.unwrap();
        }
        let revoke = async |prefixes| {
            rig.frontend.revoke_within(&writer_of(prefixes).await, pb::LeaseId { id }).await
        };
        for too_few in [&["k", "l"][..], &["a", "k"], &["a", "k1", "l"]] {
            assert_eq!(revoke(too_few).await.unwrap_err().code(), PermissionDenied);
        }
        revoke(&["l", "k1", "k", "a"]).await.unwrap();
        assert_eq!(count_at(&rig, 0).await, 0);
    });
}

#[test]
fn a_lease_is_renewed_by_its_owner_and_by_who_may_write_all_its_keys() {
    simulate(async |rig| {
        let gate = Gate::default();
        gate.mark_filled();
        let owner = gate.permit(&Principal::Client("owner".into())).await;
        let (stranger, sidecar) = (writer_of(&["a"]).await, writer_of(&["k"]).await);
        for (id, permit) in [(1, &owner), (2, &stranger)] {
            rig.frontend.grant_to(permit, pb::GrantRequest { ttl: 600, id }).await.unwrap();
        }
        let renew = async |permit: &Permit| {
            let requests = stream::iter([1, 2].map(|id| Ok(pb::LeaseId { id }))).boxed();
            let answers = rig.frontend.clone().keep_alive_within(permit.clone(), requests);
            answers.map(|it| it.map(|it| it.id).map_err(|it| it.code())).collect::<Vec<_>>().await
        };
        assert_eq!(renew(&sidecar).await, [Ok(2), Err(PermissionDenied)]);
        rig.frontend.put(pb::PutRequest { lease: 1, ..put("k", "") }).await.unwrap();
        assert_eq!(renew(&owner).await, [Ok(1), Err(PermissionDenied)]);
        assert_eq!(renew(&stranger).await, [Ok(2), Err(PermissionDenied)]);
        assert_eq!(renew(&sidecar).await, [Ok(1), Ok(2)]);
    });
}

#[test]
fn the_lease_that_a_lock_grants_is_its_callers() {
    simulate(async |rig| {
        let (holder, stranger) = (Gate::default(), writer_of(&["a"]).await);
        holder.mark_filled();
        let holder = holder.permit(&Principal::Client("holder".into())).await;
        let request = pb::CampaignRequest { name: "lock".into(), ..Default::default() };
        let id = rig.frontend.campaign(&holder, request).await.unwrap().leader.unwrap().lease;
        for (permit, expected) in [(holder, Ok(60)), (stranger, Err(PermissionDenied))] {
            let requests = stream::iter([Ok(pb::LeaseId { id })]).boxed();
            let answer = rig.frontend.clone().keep_alive_within(permit, requests).next().await;
            assert_eq!(answer.unwrap().map(|it| it.ttl).map_err(|it| it.code()), expected);
        }
    });
}

#[test]
fn leases_have_a_quota_of_which_one_client_gets_a_quarter_and_their_end_gives_it_back() {
    simulate(async |rig| {
        let budget = Budget::default();
        let grant = async |client: &str, ttl| {
            let frontend = rig.frontend.for_client(budget.open_account(client));
            frontend.grant(pb::GrantRequest { ttl, id: 0 }).await
        };
        rig.frontend.put(put("first", "")).await.unwrap();
        let revoked = grant("a", 600).await.unwrap().id;
        for (client, had, ttl) in [("a", 1, 600), ("b", 0, 600), ("c", 0, 600), ("d", 0, 10)] {
            let granted = join_all((0..LEASES_MAX / 3).map(|_| grant(client, ttl))).await;
            assert_eq!(had + granted.iter().flatten().count() as u64, LEASES_MAX / 4);
        }
        let refusal = grant("e", 600).await.unwrap_err();
        assert!(refusal.code() == ResourceExhausted && refusal.message().contains("kv_leases_max"));

        rig.frontend.revoke(pb::LeaseId { id: revoked }).await.unwrap();
        grant("a", 600).await.unwrap();
        rig.sim.sleep(2 * SETTLING).await;
        assert!(
            join_all((0..LEASES_MAX / 4).map(|_| grant("d", 600))).await.iter().all(Result::is_ok)
        );
    });
}

/// etcd's client gives a lease up if its first renewal is not answered within five seconds.
#[test]
fn as_many_renewals_as_a_client_may_have_leases_take_few_round_trips() {
    const RENEWALS: usize = 250_000;
    simulate(async |rig| {
        let lease = pb::LeaseId { id: grant(&rig, 0).await.unwrap() };
        rig.sim.sleep(SETTLING).await;
        let time_of = async |count| {
            let (began, requests) = (rig.sim.elapsed(), stream::repeat(Ok(lease)).take(count));
            let answers = rig.frontend.clone().keep_alive(requests.boxed());
            let renewed = answers.filter(|answer| ready(answer.as_ref().unwrap().ttl == 600));
            assert_eq!(renewed.count().await, count);
            rig.sim.elapsed() - began
        };
        let mut round_trips = Duration::ZERO;
        for _ in 0..200 {
            round_trips += time_of(1).await;
        }
        let all = time_of(RENEWALS).await;
        assert!(all < round_trips, "{all:?}, and 200 round trips take {round_trips:?}");
    });
}
