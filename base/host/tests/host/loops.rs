//! Loops, on real threads.

use std::collections::HashSet;
use std::sync::{Arc, Barrier, mpsc};
use std::thread;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::real::{self, event_loop, on_loops, unused_address};
use stratum_host::{Host, Owner, yield_now};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

const PATIENCE: Duration = Duration::from_secs(30);

/// Runs `test` outside the loops, and gives it the hosts for control and for clients.
fn with_loops(clients_max: usize, test: impl AsyncFnOnce(Host, Host)) {
    let folder = tempfile::tempdir().unwrap();
    event_loop().unwrap().block_on(async {
        let outside = real::host(folder.path(), None).unwrap();
        let control = on_loops(&outside, "test", clients_max);
        let testing = test(control.clone(), control.for_clients());
        outside.timeout(PATIENCE, testing).await.expect("a task was held up");
    });
}

/// A task of `host` that waits for a byte from the returned socket, and then for a timer.
async fn listen(host: &Host) -> (std::net::TcpStream, impl Future<Output = u8> + use<>) {
    let (address, own, (bound, is_bound)) = (unused_address(), host.clone(), oneshot::channel());
    let reading = host.run(async move {
        let mut listener = own.network().listen(&address).await.unwrap();
        bound.send(address).unwrap();
        let (mut socket, _) = listener.accept().await.unwrap().0.await.unwrap();
        socket.write_u8(0).await.unwrap();
        let byte = socket.read_u8().await.unwrap();
        own.sleep(Duration::from_millis(1)).await;
        byte
    });
    let mut socket = std::net::TcpStream::connect(is_bound.await.unwrap()).unwrap();
    std::io::Read::read_exact(&mut socket, &mut [0]).unwrap();
    (socket, reading)
}

/// Work that says when it has begun, and then holds its thread until the sender is dropped.
fn hold() -> (impl FnOnce() + Send, oneshot::Receiver<mpsc::Sender<()>>) {
    let ((release, released), (begin, begun)) = (mpsc::channel(), oneshot::channel());
    (move || drop((begin.send(release), released.recv())), begun)
}

#[test]
fn tasks_that_hold_their_threads_get_more_up_to_the_limit() {
    with_loops(4, async |_, clients| {
        let (all_four, places) =
            (Arc::new(Barrier::new(4)), Arc::new(tokio::sync::Semaphore::new(4)));
        let meet = |_| {
            let (all_four, places) = (all_four.clone(), places.clone());
            clients.run(async move {
                let place = places.try_acquire();
                thread::sleep(Duration::from_millis(20));
                (all_four.wait(), place.is_ok()).1
            })
        };
        assert_eq!(join_all((0..12).map(meet)).await, [true; 12]);
    });
}

#[test]
fn sockets_and_timers_are_served_while_a_task_holds_the_only_loop_so_far() {
    with_loops(2, async |_, clients| {
        let ((mut socket, reading), (work, begun)) = (listen(&clients).await, hold());
        let _holding = clients.spawn(async { work() });
        let _release = begun.await.unwrap();
        std::io::Write::write_all(&mut socket, &[7]).unwrap();
        assert_eq!(reading.await, 7);
    });
}

#[test]
fn control_and_apply_go_on_while_clients_hold_all_the_loops_that_they_may() {
    with_loops(3, async |control, clients| {
        let (mut socket, reading) = listen(&control).await;
        let (work, mut begun): (Vec<_>, Vec<_>) = (0..100).map(|_| hold()).unzip();
        work.into_iter().for_each(|work| clients.spawn(async { work() }).detach());
        let _releases = join_all(begun.drain(..3)).await;
        std::io::Write::write_all(&mut socket, &[7]).unwrap();
        assert_eq!(reading.await, 7);
        assert_eq!(control.isolate_if_slow(|| 8).await, 8);
    });
}

#[test]
fn everything_else_goes_on_while_work_that_should_be_brief_hangs() {
    with_loops(1, async |control, clients| {
        let readers = [listen(&control).await, listen(&clients).await];
        let (work, begun): (Vec<_>, Vec<_>) = (0..20).map(|_| hold()).unzip();
        work.into_iter().for_each(|work| drop(control.isolate_if_slow(work)));
        let _releases = join_all(begun).await;
        for (mut socket, reading) in readers {
            std::io::Write::write_all(&mut socket, &[7]).unwrap();
            assert_eq!(reading.await, 7);
        }
    });
}

#[test]
fn no_kind_of_work_starves_another() {
    with_loops(1, async |control, clients| {
        let spin = |host: &Host| {
            let own = host.clone();
            host.spawn(async move {
                loop {
                    own.note_batch(usize::MAX);
                    yield_now().await;
                }
            })
        };
        let _floods = Vec::from_iter([&control, &clients].repeat(500).into_iter().map(spin));
        for host in [&control, &clients] {
            let (mut socket, reading) = listen(host).await;
            std::io::Write::write_all(&mut socket, &[7]).unwrap();
            assert_eq!(reading.await, 7);
        }
        assert_eq!(control.isolate_if_slow(|| 8).await, 8);
    });
}

#[test]
fn a_trailing_task_runs_after_the_control_tasks_that_are_ready_and_is_not_starved() {
    with_loops(1, async |control, _| {
        let _spinning = control.spawn(async {
            loop {
                yield_now().await;
            }
        });
        let (own, (done, mut order)) = (control.clone(), tokio::sync::mpsc::unbounded_channel());
        let last = done.clone();
        let starting = async move {
            own.spawn_trailing(async move { last.send("trailing").unwrap() }).detach();
            own.spawn(async move { done.send("other").unwrap() }).detach();
        };
        control.run(starting).await;
        assert_eq!([order.recv().await, order.recv().await], [Some("other"), Some("trailing")]);
    });
}

#[test]
fn control_tasks_run_one_at_a_time_on_whichever_loop() {
    with_loops(4, async |control, clients| {
        let threads = Arc::new(Mutex::new(HashSet::new()));
        let take_turns = |_| {
            let (threads, clients) = (threads.clone(), clients.clone());
            control.run(async move {
                for _ in 0..50 {
                    {
                        let Some(mut threads) = threads.try_lock() else { return false };
                        threads.insert(thread::current().id());
                        thread::sleep(Duration::from_micros(300));
                    }
                    clients.run(async { thread::sleep(Duration::from_millis(3)) }).await;
                }
                true
            })
        };
        assert_eq!(join_all((0..8).map(take_turns)).await, [true; 8]);
        assert!(threads.lock().len() > 1);
    });
}

#[test]
fn a_connections_tasks_never_run_at_once_and_two_connections_do() {
    with_loops(4, async |_, clients| {
        let (alone, both) = (Arc::new([Mutex::new(()), Mutex::new(())]), Arc::new(Barrier::new(2)));
        let take_turns = |task: usize| {
            let (host, alone, both) = (clients.clone(), alone.clone(), both.clone());
            clients.run(async move {
                // The first owner is the one that counts.
                for connection in [task % 2, task + 2] {
                    host.work_for(Owner { client: 0, connection: connection as u64 }).await;
                }
                for _ in 0..10 {
                    if alone[task % 2].try_lock().map(|_held| both.wait()).is_none() {
                        return false;
                    }
                    yield_now().await;
                }
                true
            })
        };
        assert_eq!(join_all((0..12).map(take_turns)).await, [true; 12]);
    });
}

#[test]
fn no_wake_up_is_lost_that_a_sync_or_the_control_tasks_after_it_cause() {
    with_loops(2, async |control, clients| {
        let keep_syncing = async |host: Host| {
            for round in 0..1000 {
                host.note_batch(if round % 200 == 0 { usize::MAX } else { 0 });
                let pause = Duration::from_micros(round % 7 * 10);
                host.unblock_timed(move || thread::sleep(pause)).await;
                match round % 3 {
                    0 => host.isolate_if_slow(|| ()).await,
                    1 => host.for_clients().run(yield_now()).await,
                    _ => host.sleep(pause).await,
                }
            }
        };
        control.run(keep_syncing(control.clone())).await;
        join_all([&control, &control, &clients].map(|it| it.run(keep_syncing(it.clone())))).await;
    });
}

#[test]
fn no_wake_up_is_lost_as_loops_go_to_sleep() {
    with_loops(2, async |control, clients| {
        for round in 0..3000 {
            control.note_batch(if round % 200 == 0 { usize::MAX } else { 0 });
            let pause = Duration::from_micros(if round % 50 == 0 { 3000 } else { round % 7 * 10 });
            let own = control.clone();
            tokio::join!(
                control.isolate_if_slow(move || thread::sleep(pause)),
                clients.run(async move { own.run(yield_now()).await }),
            );
        }
    });
}

#[test]
fn a_task_lasts_until_it_is_stopped_even_if_nothing_can_wake_it() {
    with_loops(1, async |_, clients| {
        let wait = |alive: oneshot::Sender<()>| {
            clients.spawn(async move { (std::future::pending::<()>().await, drop(alive)).0 })
        };
        let ((first, mut detached), (second, stopped)) = (oneshot::channel(), oneshot::channel());
        wait(first).detach();
        let task = wait(second);
        clients.run(async {}).await;
        drop(task);
        assert!(stopped.await.is_err());
        assert_eq!(detached.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    });
}

/// Each sender has one byte in flight, so a wake-up that is lost is made good by no later one.
#[test]
fn every_socket_and_timer_is_served_while_loops_come_go_and_are_held() {
    with_loops(3, async |control, clients| {
        let is_in_control = Arc::new(Mutex::new(()));
        let converse = async |(host, is_control): (&Host, bool)| {
            let (address, (bound, is_bound)) = (unused_address(), oneshot::channel());
            let (own, alone) = (host.clone(), is_in_control.clone());
            let echoing = host.run(async move {
                let mut listener = own.network().listen(&address).await.unwrap();
                bound.send(address).unwrap();
                let (mut socket, _) = listener.accept().await.unwrap().0.await.unwrap();
                while let Ok(byte) = socket.read_u8().await {
                    let hold = move || thread::sleep(Duration::from_micros(20 * u64::from(byte)));
                    match byte % 16 {
                        0 => own.note_batch(usize::MAX),
                        1 => own.sleep(Duration::from_micros(byte.into())).await,
                        2 => own.isolate_if_slow(hold).await,
                        3 => own.unblock(hold).await,
                        4 => own.for_clients().run(async move { hold() }).await,
                        _ if is_control => {
                            let _alone = alone.try_lock().expect("another control task is running");
                            thread::yield_now();
                        }
                        _ => yield_now().await,
                    }
                    socket.write_u8(byte).await.unwrap();
                }
            });
            let mut socket = std::net::TcpStream::connect(is_bound.await.unwrap()).unwrap();
            let sending = host.isolate(move || {
                for byte in std::iter::repeat_with(rand::random::<u8>).take(150) {
                    // Long enough for the node to stop being busy, and for its threads to sleep.
                    thread::sleep(Duration::from_millis(if byte > 240 { 12 } else { 0 }));
                    std::io::Write::write_all(&mut socket, &[byte]).unwrap();
                    let mut echo = [!byte];
                    std::io::Read::read_exact(&mut socket, &mut echo).unwrap();
                    assert_eq!(echo, [byte]);
                }
            });
            tokio::join!(echoing, sending);
        };
        for each_kind in [1, 4] {
            let hosts = [(&control, true), (&clients, false)].repeat(each_kind);
            join_all(hosts.into_iter().map(&converse)).await;
        }
    });
}

#[test]
fn timers_end_and_never_early_whichever_thread_sets_them_and_whatever_others_are_dropped() {
    with_loops(2, async |control, clients| {
        let _distant = control.spawn(control.sleep(Duration::MAX));
        let keep_sleeping = async |host: Host| {
            for _ in 0..100 {
                let [one, other] = [(); 2].map(|()| Duration::from_micros(host.random() % 3000));
                let began = host.now();
                let _ = host.timeout(one, host.sleep(other)).await;
                assert!(host.now() - began >= one.min(other));
            }
        };
        // From outside, while the loop waits for the distant one.
        keep_sleeping(control.clone()).await;
        join_all([&control, &clients, &clients].map(|it| it.run(keep_sleeping(it.clone())))).await;
    });
}
