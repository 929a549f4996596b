//! Copies bytes between a client and a tunnel, and loses no answer when that ends.

use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use parking_lot::Mutex;
use stratum_access::Account;
use stratum_host::{Connection, Host};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// A buffer starts small, since most connections are idle, and grows while reads fill it.
const BUFFER_BYTES_MIN: usize = 2 << 10;
const BUFFER_BYTES_MAX: usize = 64 << 10;
/// The most that a request that has been passed on gets for its answer, once the connection is to end.
const ANSWER_WAIT: Duration = Duration::from_millis(750);
/// How long an idle client gets to close its side. One that has lately sent a request gets `ANSWER_WAIT`.
/// To drop a socket that is still written to resets it, and loses the answers that are not read yet.
const LINGER: Duration = Duration::from_millis(100);

/// Ends when the frontend closes, or either side fails.
/// A client that has only stopped writing still gets its answers.
pub(in crate::gateway) async fn copy_both_ways(
    host: &Host,
    account: &Account,
    client: Box<dyn Connection>,
    frontend: &mut Box<dyn Connection>,
) {
    let (mut from_client, mut to_client) = tokio::io::split(client);
    let (from_frontend, to_frontend) = tokio::io::split(frontend);
    let last_request = Mutex::new(host.now());
    let await_answers = || host.sleep_until(*last_request.lock() + ANSWER_WAIT);
    {
        let requests = pin!(async {
            let note_request = || *last_request.lock() = host.now();
            if copy(&mut from_client, to_frontend, account, note_request).await.is_ok() {
                std::future::pending().await
            }
            await_answers().await;
        });
        let answers = pin!(copy(from_frontend, &mut to_client, account, || ()));
        select(answers, requests).await;
    }
    let closing = async {
        to_client.shutdown().await?;
        copy(from_client, tokio::io::sink(), account, || ()).await
    };
    let is_idle = host.now() - *last_request.lock() >= ANSWER_WAIT;
    let _ = host.timeout(if is_idle { LINGER } else { ANSWER_WAIT }, closing).await;
}

/// Unlike `tokio::io::copy`, it yields on any executor, and its buffer is charged and shrinks again.
async fn copy(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    account: &Account,
    note_copied: impl Fn(),
) -> io::Result<()> {
    let (mut buffer, mut growth) = (vec![0; BUFFER_BYTES_MIN], account.hold(0));
    loop {
        let count = from.read(&mut buffer).await?;
        if count == 0 {
            return to.shutdown().await;
        }
        to.write_all(&buffer[..count]).await?;
        note_copied();
        let wanted = (2 * count).next_power_of_two().clamp(BUFFER_BYTES_MIN, BUFFER_BYTES_MAX);
        if wanted != buffer.len() {
            buffer = vec![0; wanted];
            growth.set(wanted - BUFFER_BYTES_MIN);
        }
        if count >= BUFFER_BYTES_MIN {
            stratum_host::yield_now().await;
        }
    }
}
