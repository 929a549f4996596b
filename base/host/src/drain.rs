//! Asks whoever serves a connection to answer what it has begun, begin no more, and close.

use tokio::sync::watch;

#[derive(Clone)]
pub struct Drain(Option<watch::Receiver<()>>);

impl Drain {
    pub const NEVER: Self = Self(None);

    /// Nothing may be sent on `sender`.
    pub fn once_dropped(sender: &watch::Sender<()>) -> Self {
        Self(Some(sender.subscribe()))
    }

    pub fn is_asked(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.has_changed().is_err())
    }

    pub fn until_asked(&self) -> impl Future<Output = ()> + Send + use<> {
        let receiver = self.0.clone();
        async move {
            let Some(mut receiver) = receiver else { return std::future::pending().await };
            // Boxed, since every idle connection would otherwise keep room for it.
            Box::pin(async { _ = receiver.changed().await }).await;
        }
    }
}
