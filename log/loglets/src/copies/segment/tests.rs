use stratum_host::sim::Sim;
use stratum_log::{AppendId, SegmentNumber};
use stratum_types::LogId;

use super::*;

fn with_copy(story: impl AsyncFnOnce(Arc<SegmentCopy>)) {
    let sim = Sim::new(1);
    sim.run(async {
        let storage = Storage::open(sim.machine("n1").boot(), Default::default()).await;
        let id = LogletId { log: LogId(1), segment: SegmentNumber::ZERO };
        story(Arc::new(SegmentCopy::load(id, storage.unwrap(), Arc::default()))).await;
    });
}

fn records(first: u64, end: u64) -> Vec<Record> {
    let id = |sequence| AppendId { writer: 0, sequence };
    (first..end).map(|it| Record { id: id(it), payload: "record".into() }).collect()
}

/// Resolves to the tail that the store is acknowledged with.
fn store(
    copy: &SegmentCopy,
    first: u64,
    end: u64,
    committed: u64,
) -> impl Future<Output = Result<u64, Refusal>> + use<> {
    let (tell, ack) = oneshot::channel();
    let on_durable = |progress: Progress| _ = tell.send(progress.tail.0);
    let taken = copy.store(Offset(first), Offset(committed), records(first, end), on_durable);
    async move { taken.map(|()| ack)?.await.map_err(|_| Refusal::Closed) }
}

#[test]
fn a_hole_is_allowed_only_below_the_commit_point() {
    with_copy(async |copy| {
        assert_eq!(store(&copy, 0, 2, 0).await, Ok(2));
        assert_eq!(store(&copy, 5, 7, 4).await, Err(Refusal::Gap(Offset(4))));
        assert_eq!(store(&copy, 5, 7, 5).await, Ok(7));
    });
}

#[test]
fn a_repeated_store_never_lowers_the_tail() {
    with_copy(async |copy| {
        store(&copy, 0, 6, 0).await.unwrap();
        store(&copy, 0, 2, 0).await.unwrap();
        assert_eq!(copy.progress_if_open().unwrap().tail, Offset(6));
        assert_eq!(store(&copy, 6, 7, 0).await, Ok(7));
    });
}

#[test]
fn a_seal_is_in_force_at_once_and_covers_stores_that_are_not_yet_durable() {
    with_copy(async |copy| {
        let (early, seal) = (store(&copy, 0, 2, 0), copy.seal());
        assert_eq!(store(&copy, 2, 3, 0).await, Err(Refusal::Closed));
        assert!(copy.progress_if_open().is_none() && !copy.commit_if_open(Offset(2)));
        assert_eq!(seal.await.unwrap().tail, Offset(2));
        assert_eq!(early.await, Ok(2));
    });
}

#[test]
fn a_repair_is_never_acknowledged_to_the_sequencer() {
    with_copy(async |copy| {
        let (early, _seal) = (store(&copy, 0, 2, 0), copy.seal());
        assert!(copy.copy_in(Offset(2), Offset::ZERO, records(2, 5)).await);
        assert_eq!(early.await, Ok(2));
    });
}

#[test]
fn records_that_a_failed_disk_refused_leave_no_hole_below_the_tail() {
    let tails = Vec::from_iter((0..32).map(tail_after_refused_records));
    assert!(tails.iter().any(|&tail| tail < Offset(4)), "no seed lost a record");
}

fn tail_after_refused_records(seed: u64) -> Offset {
    let sim = Sim::new(seed);
    sim.run(async {
        let machine = sim.machine("n1");
        let storage = Storage::open(machine.boot(), Default::default()).await.unwrap();
        let id = LogletId { log: LogId(1), segment: SegmentNumber::ZERO };
        let copy = SegmentCopy::load(id, storage.clone(), Arc::default());
        machine.set_sync_failing(true);
        // If the second has to wait for the first's commit, it never reaches the file.
        let first = store(&copy, 0, 2, 0);
        sim.sleep(std::time::Duration::from_micros(1)).await;
        assert!(futures::join!(first, store(&copy, 2, 4, 0)).1.is_err());
        machine.set_sync_failing(false);
        storage.reopen(|| copy.forget_unsaved()).await.unwrap();
        let tail = storage.summary(id).tail;
        assert_eq!(copy.copy_in(Offset(4), Offset::ZERO, records(4, 6)).await, tail == Offset(4));
        tail
    })
}

/// Storage then calls this segment sealed too, though the copy has gone on taking stores.
#[test]
fn the_seal_of_a_later_segment_does_not_pass_for_this_ones() {
    with_copy(async |copy| {
        let later = LogletId { segment: SegmentNumber(1), ..copy.id };
        Arc::new(SegmentCopy::load(later, copy.storage.clone(), Arc::default())).seal().await;
        let (early, seal, repeat) = (store(&copy, 0, 2, 0), copy.seal(), copy.seal());
        assert_eq!(repeat.await.unwrap().tail, Offset(2));
        assert_eq!(seal.await.unwrap().tail, Offset(2));
        assert_eq!(early.await, Ok(2));
    });
}
