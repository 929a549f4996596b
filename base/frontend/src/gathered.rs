//! Sends all that `h2` writes in one turn with one system call. By itself it makes one for each
//! frame of over 256 bytes, which costs many times as much as a copy.

use std::cell::Cell;
use std::io::{ErrorKind, IoSlice, Result};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use stratum_access::{Account, Charge};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const GATHERED_BYTES_MAX: usize = 64 << 10;
/// A longer write is worth a system call of its own, and is not copied.
const COPIED_BYTES_MAX: usize = GATHERED_BYTES_MAX / 2;

thread_local! {
    /// A new buffer for each turn would be in no cache, and would be copied as it grew.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Once [`poll_end_turn`](Self::poll_end_turn) has been called, only that flushes it.
pub(crate) struct Gathered<S>(Arc<Mutex<State<S>>>);

struct State<S> {
    stream: S,
    /// It has no room between turns, unless the socket is full.
    unsent: Vec<u8>,
    charge: Charge,
    has_turns: bool,
}

impl<S: AsyncWrite + Unpin> Gathered<S> {
    /// One is for `h2`, which never gives its stream back, and the other is for ending turns.
    pub fn pair(stream: S, account: &Account) -> (Self, Self) {
        let state = State { stream, unsent: Vec::new(), charge: account.hold(0), has_turns: false };
        let state = Arc::new(Mutex::new(state));
        (Self(state.clone()), Self(state))
    }

    pub fn poll_end_turn(&self, context: &mut Context) -> Poll<Result<()>> {
        let state = &mut *self.0.lock();
        state.has_turns = true;
        let flushed = state.poll_flush(context);
        if state.unsent.is_empty() && state.unsent.capacity() > 0 {
            SPARE.set(std::mem::take(&mut state.unsent));
        }
        state.charge.set(state.unsent.capacity());
        flushed
    }
}

impl<S: AsyncWrite + Unpin> State<S> {
    fn poll_send(&mut self, context: &mut Context) -> Poll<Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                sent => drop(self.unsent.drain(..sent)),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Gathered<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(cx, to)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Gathered<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, from: &[u8]) -> Poll<Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(from)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        from: &[IoSlice],
    ) -> Poll<Result<usize>> {
        let (state, bytes) = (&mut *self.0.lock(), from.iter().map(|it| it.len()).sum::<usize>());
        if bytes > COPIED_BYTES_MAX || state.unsent.len() + bytes > GATHERED_BYTES_MAX {
            ready!(state.poll_send(cx))?;
        }
        if bytes > COPIED_BYTES_MAX {
            return Pin::new(&mut state.stream).poll_write_vectored(cx, from);
        }
        if state.has_turns && state.unsent.capacity() == 0 {
            state.unsent = SPARE.take();
        }
        // A second write is likely to be one of many.
        let room = if state.unsent.is_empty() { bytes } else { GATHERED_BYTES_MAX };
        state.unsent.reserve_exact(room - state.unsent.len());
        from.iter().for_each(|part| state.unsent.extend_from_slice(part));
        Poll::Ready(Ok(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        let mut state = self.0.lock();
        if state.has_turns { Poll::Ready(Ok(())) } else { state.poll_flush(cx) }
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        let mut state = self.0.lock();
        ready!(state.poll_send(cx))?;
        Pin::new(&mut state.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Waker;

    use futures::FutureExt;
    use stratum_access::Budget;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn writes_leave_at_the_end_of_a_turn_and_are_charged_while_the_socket_is_full() {
        let (budget, (near, mut far)) = (Budget::default(), tokio::io::duplex(10_000));
        let (mut stream, turns) = Gathered::pair(near, &budget.open_account("client"));
        let end_turn = || turns.poll_end_turn(&mut Context::from_waker(Waker::noop()));
        assert!(end_turn().is_ready());
        for _ in 0..30 {
            stream.write_all(&[1; 500]).await.unwrap();
            stream.flush().await.unwrap();
        }
        assert!(far.read_u8().now_or_never().is_none());
        assert!(end_turn().is_pending() && budget.bytes() >= 5000);
        far.read_exact(&mut [0; 10_000]).await.unwrap();
        assert!(end_turn().is_ready() && budget.bytes() == 0);
    }

    #[tokio::test]
    async fn writes_of_every_size_arrive_in_order_up_to_the_shutdown() {
        let (near, mut far) = tokio::io::duplex(7000);
        let (mut stream, turns) = Gathered::pair(near, &Account::UNLIMITED);
        let sizes = [1, 40_000, 300, 16_000, 32_768, 32_768, 9, 100_000, 5].repeat(3);
        let parts = Vec::from_iter((0..).zip(sizes).map(|(byte, size)| vec![byte; size]));
        let sending = async {
            poll_fn(|context| turns.poll_end_turn(context)).await?;
            for part in &parts {
                stream.write_all(part).await?;
            }
            stream.shutdown().await
        };
        let mut received = Vec::new();
        tokio::try_join!(sending, far.read_to_end(&mut received)).unwrap();
        assert!(received == parts.concat());
    }
}
