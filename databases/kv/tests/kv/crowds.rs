//! What very many observers, contenders and renewals cost, and who pays.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use stratum_access::{Budget, MemoryLimits, Permit};
use stratum_kv::pb;

use crate::{put, simulate};

const A_WHILE: Duration = Duration::from_secs(1);

#[test]
fn an_observer_reads_the_line_only_when_its_leader_changes() {
    simulate(async |rig| {
        let (frontend, host) = (&rig.frontend, rig.sim.host());
        let request = pb::LeaderRequest { name: "e".into() };
        let mut leaders = frontend.clone().observe(request).await.unwrap();
        let mut next = async || {
            let told = host.timeout(A_WHILE, leaders.try_next()).await.ok()?;
            told.unwrap()?.kv.map(|kv| kv.value)
        };
        frontend.put(put("e/first", "1")).await.unwrap();
        assert_eq!(next().await.unwrap(), "1");
        // Such long keys make the line too much to read briefly.
        for n in 0..100 {
            frontend.put(put(format!("e/{n:020000}"), n.to_string())).await.unwrap();
        }
        assert_eq!((next().await, rig.sim.marked("stack.read_aside")), (None, 0));

        // It hears of each, though all are over before it looks.
        let delete = |key: String| pb::DeleteRequest { key: key.into(), ..Default::default() };
        frontend.put(put("e/first", "proclaimed")).await.unwrap();
        frontend.delete(delete("e/first".into())).await.unwrap();
        frontend.delete(delete(format!("e/{:020000}", 0))).await.unwrap();
        for value in ["proclaimed", "0", "1"] {
            assert_eq!(next().await.unwrap(), value);
        }
        assert!(next().await.is_none() && rig.sim.marked("stack.read_aside") > 0);
    });
}

#[test]
fn an_observer_whose_watch_is_compacted_away_goes_on_with_the_present_leader() {
    for has_news in [false, true] {
        simulate(async |rig| {
            let (frontend, host) = (&rig.frontend, rig.sim.host());
            frontend.put(put("e/leader", "first")).await.unwrap();
            let request = pb::LeaderRequest { name: "e".into() };
            let mut leaders = frontend.clone().observe(request).await.unwrap();
            let mut next = async || {
                let told = host.timeout(A_WHILE, leaders.try_next()).await.ok()?;
                told.expect("the stream has ended")?.kv.map(|kv| kv.value)
            };
            assert_eq!(next().await.unwrap(), "first");
            frontend.put(put(if has_news { "e/leader" } else { "other" }, "news")).await.unwrap();
            let revision = frontend.put(put("other", "")).await.unwrap().header.unwrap().revision;
            frontend.compact(pb::CompactRequest { revision }).await.unwrap();
            assert_eq!(next().await, has_news.then(|| "news".into()));
            frontend.put(put("e/leader", "last")).await.unwrap();
            assert_eq!(next().await.unwrap(), "last");
        });
    }
}

#[test]
fn a_contender_is_charged_for_its_task_and_its_watch() {
    simulate(async |rig| {
        let budget = Budget::default();
        let frontend = rig.frontend.for_client(budget.open_account("client"));
        let request = pb::CampaignRequest { name: vec![1; 10_000].into(), ..Default::default() };
        let permit = Permit::UNLIMITED;
        frontend.lock(&permit, request.clone()).await.unwrap();
        let mut waiting = Box::pin(frontend.lock(&permit, request));
        assert!(rig.sim.host().timeout(A_WHILE, &mut waiting).await.is_err());
        assert!(budget.bytes() > 30_000);
        drop(waiting);
        rig.sim.sleep(A_WHILE).await;
        assert_eq!(budget.bytes(), 0);
    });
}

#[test]
fn renewals_in_bulk_take_little_memory_and_each_has_its_own_answer() {
    simulate(async |rig| {
        let budget = Budget::new(MemoryLimits { client_bytes: 1 << 20, ..Default::default() });
        let account = budget.open_account("client");
        for id in [1, 3] {
            rig.frontend.grant(pb::GrantRequest { id, ttl: 100 * id }).await.unwrap();
        }
        let renew = async |_| {
            let leases = stream::iter((0..400).map(|n| Ok(pb::LeaseId { id: n % 4 })));
            let answers = rig.frontend.for_client(account.clone()).keep_alive(leases.boxed());
            answers.map_ok(|it| it.ttl).try_collect::<Vec<_>>().await.unwrap()
        };
        for ttls in join_all((0..20).map(renew)).await {
            assert_eq!(ttls, [0, 100, 0, 300].repeat(100));
        }
        assert!(!account.is_evicted());
    });
}
