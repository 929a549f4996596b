//! For a node that is about to end. That may reset its connections, and lose what they still carry.

use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::strand::Strand;
use crate::{Lane, Message, Peers, Request};

/// Nobody handles it. That is said too, once all that came before it on its lane has been read.
#[derive(Serialize, Deserialize)]
struct Flush<const IS_LARGE: bool>;

impl<const IS_LARGE: bool> Message for Flush<IS_LARGE> {
    const NAME: &'static str = "net.flush";
    const LANE: Lane = if IS_LARGE { Lane::ForwardLarge } else { Lane::Forward };
    const IS_ROUTINE: bool = true;
}

impl<const IS_LARGE: bool> Request for Flush<IS_LARGE> {
    type Reply = ();
}

impl Peers {
    /// Ends when each node that has forwarded calls here has read the replies so far, or is down.
    /// It may never end.
    pub async fn flush_forwarded(&self) {
        futures::join!(self.flush::<false>(), self.flush::<true>());
    }

    async fn flush<const IS_LARGE: bool>(&self) {
        let strand = Strand::first_of(Flush::<IS_LARGE>::LANE);
        let mut callers = self.all_links();
        callers.retain(|it| it.callee.lock()[strand.index()].last_heard.is_some());
        callers.retain(|it| !self.health(it.node).is_down());
        join_all(
            callers.iter().map(|it| self.call_unlimited(it.node, &Flush::<IS_LARGE>).map(drop)),
        )
        .await;
    }
}
