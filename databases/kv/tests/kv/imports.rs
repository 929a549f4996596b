//! An import's steps, among clients and crashes. `stratum/tests/processes/moving_in` has the rest.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use stratum_import::{Importer, Phase, Step, Summary};
use stratum_kv::Kv;
use stratum_kv::machine::{Command, Record};
use stratum_kv::pb::{self, watch_request::Request};
use stratum_serving::testing::serve_alone;
use stratum_stack::{Format, Handle, Read};
use tonic::Code::Unavailable;

use crate::watches::{next, revisions, watch};
use crate::{Rig, ZERO, delete_everything, everything, put, simulate, simulate_in};

const LAST_REVISION: i64 = 700;
const TTL: Duration = Duration::from_secs(20);
/// More than one step can start, or discard.
const LEASES: i64 = 5000;

struct Source {
    records: Vec<Record>,
    summary: Summary,
    importer: Importer<Kv>,
    kv: Handle<Kv>,
}

impl Source {
    /// Each key has a lease of its own. Their revisions are also those of the store's own past.
    fn new(rig: &Rig) -> Self {
        let pair = |id: i64| {
            let (key, value, revision) = (format!("k{id}").into(), Bytes::from("v"), 2 + id % 600);
            let key = Record::Key {
                key,
                value,
                create_revision: 2,
                mod_revision: revision,
                version: 9,
                lease: id,
            };
            [key, Record::Lease { id, ttl_seconds: TTL.as_secs().cast_signed() }]
        };
        let (records, mut summary) =
            (Vec::from_iter((1..=LEASES).flat_map(pair)), Summary::default());
        records.iter().for_each(|it| summary.add(it));
        let kv = rig.shard.database::<Kv>(1);
        let importer = Importer::new(serve_alone(kv.host(), rig.shard.peers(1), kv.clone()));
        Self { records, summary, importer, kv }
    }

    /// Every step is sent twice, and one that would publish comes too soon.
    async fn stage(&self) {
        let source = self.summary;
        for (records, first) in self.records.chunks(500).zip((0..).step_by(500)) {
            let stage = Step::Stage { source, first, records: records.into() };
            for step in [Step::Begin(source), self.publication(), stage.clone(), stage] {
                self.kv.propose(&Command::Import(step)).await.unwrap().unwrap();
            }
        }
        let (mut found, mut cursor) = (Summary::default(), Some(Bytes::new()));
        while let Some(from) = cursor {
            let page = self.importer.read_back(from).await.unwrap();
            found.merge(page.summary);
            cursor = page.next;
        }
        assert_eq!(found, source);
    }

    fn publication(&self) -> Step<Record> {
        Step::Publish { source: self.summary, last_token: LAST_REVISION.cast_unsigned() }
    }

    async fn phase_after(&self, step: Step<Record>) -> Option<Phase> {
        self.importer.take(step).await.unwrap().progress.and_then(|it| it.phase)
    }
}

async fn count(rig: &Rig) -> i64 {
    rig.frontend.range(pb::RangeRequest { count_only: true, ..everything() }).await.unwrap().count
}

#[test]
fn imported_leases_begin_when_they_are_published_and_all_end_though_a_replica_restarts() {
    simulate(async |mut rig| {
        let source = Source::new(&rig);
        source.stage().await;
        rig.sim.sleep(3 * TTL).await;
        assert_eq!(
            rig.frontend.renew(pb::LeaseId { id: 1 }).await.unwrap_err().code(),
            Unavailable
        );
        assert_eq!(
            rig.frontend.revoke(pb::LeaseId { id: 1 }).await.unwrap_err().code(),
            Unavailable
        );
        assert_eq!(rig.frontend.range(everything()).await.unwrap_err().code(), Unavailable);
        assert_eq!(
            rig.frontend.clone().hash(Default::default()).await.unwrap_err().code(),
            Unavailable
        );

        assert_eq!(source.phase_after(source.publication()).await, Some(Phase::Opening));
        source.phase_after(Step::Discard(source.summary)).await;
        rig.shard.restart(3).await;
        rig.sim.sleep(TTL * 3 / 4).await;
        assert_eq!(count(&rig).await, LEASES);
        assert_eq!(rig.frontend.renew(pb::LeaseId { id: LEASES }).await.unwrap().ttl, 20);
        rig.sim.sleep(TTL * 3 / 4).await;
        assert_eq!(count(&rig).await, 1);
        rig.shard.assert_same_contents(1, 3).await;
    });
}

#[test]
fn a_watcher_from_the_source_goes_on_and_one_that_saw_the_store_empty_must_list_again() {
    simulate(async |rig| {
        let mut local = watch(&rig, false).await;
        rig.frontend.delete(delete_everything()).await.unwrap();
        assert_eq!(revisions(&next(&mut local).await), [3]);
        let source = Source::new(&rig);
        source.stage().await;
        let watch_from = async |start_revision| {
            let (key, range_end) = ("k1".into(), ZERO);
            let create = pb::WatchCreate { key, range_end, start_revision, ..Default::default() };
            let request = pb::WatchRequest { request: Some(Request::Create(create)) };
            let mut responses =
                rig.frontend.clone().watch(stream::iter([Ok(request)]).boxed(), false);
            assert!(next(&mut responses).await.created);
            responses
        };
        let (mut early, mut behind) = (watch_from(LAST_REVISION + 1).await, watch_from(2).await);
        let waiting = rig.sim.host().timeout(Duration::from_secs(1), behind.next()).await;
        assert!(waiting.is_err(), "{waiting:?}");

        source.phase_after(source.publication()).await;
        rig.sim.sleep(Duration::from_secs(3)).await;
        for watcher in [&mut local, &mut behind] {
            let mut ends = watcher.filter(|it| std::future::ready(it.as_ref().unwrap().canceled));
            assert_eq!(ends.next().await.unwrap().unwrap().compact_revision, LAST_REVISION + 1);
        }
        rig.frontend.put(put("k1", "new")).await.unwrap();
        assert_eq!(revisions(&next(&mut early).await), [LAST_REVISION + 2]);
        // The store's own history has been swept away meanwhile.
        assert_eq!(rig.frontend.range(everything()).await.unwrap().kvs.len(), LEASES as usize);
    });
}

#[test]
fn a_discarded_import_leaves_no_row_behind() {
    simulate(async |rig| {
        rig.frontend.put(put("k1", "past")).await.unwrap();
        rig.frontend.delete(delete_everything()).await.unwrap();
        let rows = async || {
            let view = rig.shard.database::<Kv>(1).read().await.unwrap();
            Vec::from_iter(view.with_prefix(&[]).map(Result::unwrap))
        };
        let (before, source) = (rows().await, Source::new(&rig));
        source.stage().await;
        let too_high = Step::Publish { source: source.summary, last_token: 1 << 60 };
        assert_eq!(source.phase_after(too_high).await, Some(Phase::Staging));
        assert_eq!(
            source.phase_after(Step::Discard(source.summary)).await,
            Some(Phase::Discarding)
        );
        source.phase_after(source.publication()).await;
        rig.sim.sleep(Duration::from_secs(3)).await;
        assert_eq!(rows().await, before);
    });
}

/// As any release would. Returns a revision at which the keys were there, once they have expired.
async fn import_and_outlive(rig: &Rig) -> i64 {
    let source = Source::new(rig);
    source.stage().await;
    let publish = Command::Import(source.publication());
    let published = source.kv.propose(&publish).await.unwrap().unwrap();
    rig.sim.sleep(TTL / 2).await;
    assert_has_values(rig, 0).await;
    rig.sim.sleep(3 * TTL).await;
    assert_eq!(count(rig).await, 0);
    published.revision
}

async fn assert_has_values(rig: &Rig, revision: i64) {
    let keys = rig.frontend.range(pb::RangeRequest { revision, ..everything() }).await.unwrap().kvs;
    assert_eq!(keys.iter().filter(|it| it.value == "v").count() as i64, LEASES);
}

#[test]
fn an_import_shares_no_value_with_an_earlier_one_of_this_format_or_the_last() {
    simulate_in(Format::Third, async |mut rig| {
        let mut past = import_and_outlive(&rig).await;
        rig.upgrade().await;
        rig.sim.sleep(TTL).await;
        for _ in 0..2 {
            let source = Source::new(&rig);
            source.stage().await;
            source.phase_after(Step::Discard(source.summary)).await;
            rig.sim.sleep(Duration::from_secs(3)).await;
            assert_has_values(&rig, past).await;
            past = import_and_outlive(&rig).await;
        }
    });
}

#[test]
fn a_second_import_that_format_3_left_unfinished_can_only_be_discarded_with_the_history() {
    simulate_in(Format::Third, async |mut rig| {
        let revision = import_and_outlive(&rig).await;
        Source::new(&rig).stage().await;
        rig.upgrade().await;
        rig.sim.sleep(TTL).await;
        let source = Source::new(&rig);
        let why = source.importer.take(source.publication()).await.unwrap_err().message;
        assert!(why.contains("discard it"), "{why}");
        source.phase_after(Step::Discard(source.summary)).await;
        rig.sim.sleep(Duration::from_secs(3)).await;
        let past = rig.frontend.range(pb::RangeRequest { revision, ..everything() }).await;
        assert!(past.unwrap_err().message().contains("compacted"));
        import_and_outlive(&rig).await;
    });
}
