//! Ends a stream whose client takes no replies. Nothing polls such a stream, so it could never
//! give back what it holds by itself.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use stratum_host::Host;
use tonic::Status;

/// Counted in looks, so that a pause of this process is not held against the client.
const LOOKS_MAX: u32 = 3;
const LOOK_PAUSE: Duration = Duration::from_secs(15);

struct Watched<T> {
    replies: BoxStream<'static, Result<T, Status>>,
    /// Since it handed out a reply. It is `None` while it is the client that waits.
    looks: Option<u32>,
}

pub(crate) fn ended_if_unread<T: Send + 'static>(
    host: &Host,
    replies: BoxStream<'static, Result<T, Status>>,
) -> impl Stream<Item = Result<T, Status>> + use<T> {
    let watched = Arc::new(Mutex::new(Watched { replies, looks: None }));
    let watching = host.spawn(watch(host.clone(), watched.clone()));
    stream::poll_fn(move |context| {
        let (_watching, mut watched) = (&watching, watched.lock());
        let polled = watched.replies.poll_next_unpin(context);
        watched.looks = matches!(polled, Poll::Ready(_)).then_some(0);
        polled
    })
}

async fn watch<T: Send + 'static>(host: Host, watched: Arc<Mutex<Watched<T>>>) {
    loop {
        host.sleep(LOOK_PAUSE).await;
        let mut watched = watched.lock();
        watched.looks = watched.looks.map(|looks| looks + 1);
        if watched.looks == Some(LOOKS_MAX) {
            let why = "the replies were not read for too long; open a new stream";
            watched.replies = stream::iter([Err(Status::deadline_exceeded(why))]).boxed();
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use stratum_host::sim::Sim;

    use super::*;

    #[test]
    fn a_stream_is_let_go_if_it_is_unread_and_not_if_it_is_idle() {
        let sim = Sim::new(0);
        sim.clone().run(async move {
            let (host, held, long) = (sim.host(), Arc::new(()), LOOK_PAUSE * 10);
            let holds = held.clone();
            let one = stream::iter([()]).chain(stream::pending()).map(move |()| Ok(holds.clone()));
            let mut idle = ended_if_unread::<()>(&host, stream::pending().boxed());
            let mut unread = ended_if_unread(&host, one.boxed());
            assert!(unread.next().await.unwrap().is_ok());
            assert!(host.timeout(long, idle.next()).await.is_err());
            assert_eq!(Arc::strong_count(&held), 1);
            assert!(unread.next().await.unwrap().is_err());
            assert!(host.timeout(long, idle.next()).await.is_err());
        });
    }
}
