//! Waiting for a disk to hang costs little while it works.

use std::pin::pin;
use std::time::Duration;

use stratum_host::sim::Sim;

#[test]
fn a_waiter_is_seldom_woken_by_a_busy_disk_and_still_hears_of_a_hang_on_time() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let (machine, limit) = (sim.machine("n1"), Duration::from_secs(1));
        let host = machine.boot();
        let own = host.clone();
        let waiting = host.run(async move {
            let (mut waiting, mut polls) = (pin!(own.until_write_takes(limit)), 0);
            std::future::poll_fn(|context| {
                polls += 1;
                waiting.as_mut().poll(context)
            })
            .await;
            (polls, own.write_wait())
        });
        let own = host.clone();
        let _writing = host.spawn(async move {
            loop {
                let disk = own.disk();
                own.unblock_timed(move || disk.replace_whole("file".as_ref(), b"")).await.unwrap();
                own.sleep(Duration::from_millis(1)).await;
            }
        });
        sim.sleep(Duration::from_millis(4500)).await;
        machine.set_disk_hung(true);
        let (polls, wait) = waiting.await;
        assert!(polls < 250, "{polls}");
        assert!((limit..limit + Duration::from_millis(5)).contains(&wait), "{wait:?}");
    });
}
