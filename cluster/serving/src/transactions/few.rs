//! One transaction's steps that are under way.

use std::task::Poll;

use futures::FutureExt;
use futures::future::BoxFuture;

/// Each wake polls all of them, in order. For one or two, that costs far less than a `FutureSet`.
pub(super) struct Few<T>(Vec<BoxFuture<'static, T>>);

impl<T> Default for Few<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Few<T> {
    pub fn push(&mut self, step: impl Future<Output = T> + Send + 'static) {
        self.0.push(Box::pin(step));
    }

    /// Waits for any one to end, or gives `None` if there are none. It is safe to cancel.
    pub async fn next(&mut self) -> Option<T> {
        std::future::poll_fn(|context| {
            for index in 0..self.0.len() {
                if let Poll::Ready(output) = self.0[index].poll_unpin(context) {
                    drop(self.0.remove(index));
                    return Poll::Ready(Some(output));
                }
            }
            if self.0.is_empty() { Poll::Ready(None) } else { Poll::Pending }
        })
        .await
    }
}
