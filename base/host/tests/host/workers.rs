//! Tasks on further threads.

use std::collections::HashSet;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use futures::future::join_all;
use stratum_host::real::{self, event_loop, on_threads, unused_address};
use stratum_host::{Host, become_control_thread};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

const PATIENCE: Duration = Duration::from_secs(30);

/// Runs `test` on a control thread that ticks, as a node's does.
fn on_control(threads: usize, test: impl AsyncFnOnce(Host, Host)) {
    let folder = tempfile::tempdir().unwrap();
    event_loop().unwrap().block_on(async {
        let host = real::host(folder.path(), None).unwrap();
        let clock = host.clone();
        let _ticking = host.spawn(async move {
            loop {
                clock.sleep(Duration::from_millis(10)).await;
            }
        });
        let testing = test(host.clone(), on_threads(&host, "test", threads));
        host.timeout(PATIENCE, testing).await.expect("a task was held up");
    });
}

#[test]
fn tasks_that_hold_their_threads_get_more_up_to_the_limit() {
    on_control(4, async |_, workers| {
        let all_four = Arc::new(Barrier::new(4));
        let hold = |all_four: Arc<Barrier>| {
            workers.run(async move { (all_four.wait(), std::thread::current().id()).1 })
        };
        let threads = join_all(std::iter::repeat_n(all_four, 12).map(hold)).await;
        assert_eq!(HashSet::<_>::from_iter(threads).len(), 4);
    });
}

#[test]
fn sockets_and_timers_are_served_while_a_task_holds_the_only_thread_so_far() {
    on_control(2, async |host, workers| {
        let address = unused_address();
        let mut listener = host.network().listen(&address).await.unwrap();
        let mut client = host.network().connect(&address).await.unwrap();
        let (mut socket, _) = listener.accept().await.unwrap().0.await.unwrap();
        let ((release, released), (hold, held)) = (std::sync::mpsc::channel(), oneshot::channel());
        let clock = workers.clone();
        let reading = workers.run(async move {
            let byte = socket.read_u8().await.unwrap();
            clock.sleep(Duration::from_millis(1)).await;
            release.send(byte)
        });
        let holding = workers.run(async move { (hold.send(()), released.recv().unwrap()).1 });
        held.await.unwrap();
        client.write_u8(7).await.unwrap();
        assert_eq!(tokio::join!(reading, holding), (Ok(()), 7));
    });
}

#[test]
fn a_socket_that_the_control_thread_hands_on_no_longer_needs_it() {
    on_control(1, async |host, workers| {
        become_control_thread();
        let address = unused_address();
        let mut listener = host.network().listen(&address).await.unwrap();
        let mut client = std::net::TcpStream::connect(&address).unwrap();
        let (mut socket, _) = listener.accept().await.unwrap().0.await.unwrap();
        socket.write_u8(1).await.unwrap();
        let (tell, told) = std::sync::mpsc::channel();
        let _reading = workers.spawn(async move { tell.send(socket.read_u8().await).unwrap() });
        std::io::Write::write_all(&mut client, &[7]).unwrap();
        assert_eq!(told.recv_timeout(PATIENCE).unwrap().unwrap(), 7);
    });
}

#[test]
fn a_task_lasts_until_it_is_stopped_even_if_nothing_can_wake_it() {
    on_control(1, async |_, workers| {
        let wait = |alive: oneshot::Sender<()>| {
            workers.spawn(async move { (std::future::pending::<()>().await, drop(alive)).0 })
        };
        let ((first, mut detached), (second, stopped)) = (oneshot::channel(), oneshot::channel());
        wait(first).detach();
        let task = wait(second);
        workers.run(async {}).await;
        drop(task);
        assert!(stopped.await.is_err());
        assert_eq!(detached.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    });
}
