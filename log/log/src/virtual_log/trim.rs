//! Gives up the start of a log: first in the chain, and then on each node.

use std::sync::Arc;
use std::time::Duration;

use stratum_host::Rounds;
use stratum_types::Position;

use super::shared::{Shared, changed};
use crate::{Chain, Unavailable, chain_key};

/// How long trimmed records stay, so that an appender that is a little behind can still see
/// whether its own are among them.
const GRACE: Duration = Duration::from_secs(1);

/// Rounds that ask the MetaStore for the first position kept, so that callers cannot flood it.
pub(super) type TrimChecks = Rounds<Result<Position, Unavailable>>;

impl Shared {
    pub async fn trim(&self, before: Position) -> Result<(), Unavailable> {
        let before = before.min(self.committed());
        let update =
            |chain: &Chain| (chain.trimmed() < before).then(|| chain.clone().trimmed_to(before));
        self.update_chain(update).await
    }

    pub async fn answer_trim_checks(self: Arc<Self>, checks: Arc<TrimChecks>) {
        loop {
            let announce = checks.begin().await;
            let register = self.meta.read(&chain_key(self.id)).await.map_err(Unavailable::from);
            let view = register.and_then(|register| self.adopt(&register));
            drop(announce.send(view.map(|view| view.chain.trimmed())));
        }
    }

    pub async fn carry_out_trims(self: Arc<Self>) {
        let mut chain = self.chain.subscribe();
        loop {
            chain.mark_unchanged();
            let view = self.view();
            self.host.sleep(GRACE).await;
            let first = view.chain.first();
            view.loglet(first).trim(view.chain.kept(first).start);
            changed(&mut chain).await;
        }
    }
}
