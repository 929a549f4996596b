//! What reads return, and when.

use futures::FutureExt;
use stratum_log::Offset;
use stratum_loglets::storage::Write;

use crate::model::{loglet, record, records};
use crate::rig::with_seeds;

#[test]
fn queued_and_recent_records_are_read_without_waiting_or_copying() {
    with_seeds(&[], async |mut rig| {
        let (loglet, written) = (loglet(1, 0), record(loglet(1, 0), 0));
        let (first, records) = (Offset(0), vec![written.clone()]);
        rig.submit(Write::Records { loglet, first, committed: first, records });
        assert_eq!(rig.storage.summary(loglet).tail, Offset(0));
        assert!(rig.storage.queued_bytes() > written.payload.len());
        for _queued_then_durable in 0..2 {
            let run = rig.storage.read(loglet, first, Offset::MAX, 0).now_or_never().unwrap();
            assert_eq!(run[0].payload.as_ptr(), written.payload.as_ptr());
            assert_eq!(rig.storage.first_missing(loglet, first..Offset(1)), None);
            rig.drain().await;
        }
        assert_eq!(rig.storage.queued_bytes(), 0);
    });
}

#[test]
fn a_read_goes_on_from_disk_to_memory_until_a_limit_or_a_hole() {
    with_seeds(&["storage.read_from_disk"], async |mut rig| {
        let loglet = loglet(1, 0);
        rig.write(records(loglet, 0..200)).await;
        rig.submit(records(loglet, 200..205));
        rig.submit(records(loglet, 206..210));
        let read = async |from, until, bytes_max| {
            let run = rig.storage.read(loglet, Offset(from), Offset(until), bytes_max).await;
            run.iter().map(|record| record.id.sequence).collect::<Vec<_>>()
        };
        assert_eq!(read(7, 999, usize::MAX).await, Vec::from_iter(7..205));
        assert_eq!(read(7, 50, usize::MAX).await, Vec::from_iter(7..50));
        assert_eq!(read(7, 999, 0).await, [7]);
        assert!((2..20).contains(&read(7, 999, 600).await.len()));
        assert!(read(205, 999, usize::MAX).await.is_empty());
        assert!(read(9, 7, usize::MAX).await.is_empty());
    });
}

#[test]
fn a_read_whose_file_is_recycled_under_it_finds_the_records_and_no_damage() {
    with_seeds(&["storage.read_overtaken"], async |mut rig| {
        let idle = loglet(0, 0);
        rig.write(records(idle, 0..3)).await;
        for round in 0..40 {
            rig.write(records(loglet(1, 0), round * 30..round * 30 + 30)).await;
            rig.write(Write::Trim { loglet: loglet(1, 0), before: Offset(round * 30) }).await;
        }
        // A slow trip to the disk begins, and everything else goes on at the usual pace.
        let (storage, slow) = (rig.storage.clone(), std::time::Duration::from_secs(2));
        let mut read = Box::pin(storage.read(idle, Offset(0), Offset(3), usize::MAX));
        rig.machine.set_disk_latency(slow..slow * 2);
        let early = (&mut read).now_or_never();
        rig.machine.set_disk_latency(slow / 10_000..slow / 1000);
        for round in 40..120 {
            rig.write(records(loglet(1, 0), round * 30..round * 30 + 30)).await;
            rig.write(records(idle, round..round + 1)).await;
            rig.write(Write::Trim { loglet: loglet(1, 0), before: Offset(round * 30) }).await;
        }
        let run = match early {
            Some(run) => run,
            None => read.await,
        };
        assert_eq!(run, Vec::from_iter((0..3).map(|offset| record(idle, offset))));
        assert_eq!(*rig.storage.damage().borrow(), 0);
    });
}
