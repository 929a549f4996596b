//! Ends the live segment and opens the next: prepare, seal, swap.

use std::sync::Arc;

use super::shared::Shared;
use super::view::View;
use crate::{
    Chain, Change, LogletConfig, Offset, REGISTER_BYTES_MAX, Salt, Swap, Unavailable, chain_key,
};

/// How often a change is tried while others keep winning the chain.
const RACES_MAX: usize = 8;

/// A chain grows with each seal until its log is trimmed, and must fit in a register beside its key.
pub(super) const CHAIN_BYTES_MAX: usize = REGISTER_BYTES_MAX - 64;
/// A seal that can wait leaves the other half to failovers and repairs.
const OPTIONAL_SEAL_BYTES_MAX: usize = CHAIN_BYTES_MAX / 2;
/// Past this a log should take no more entries, since a segment that is empty is not kept.
const CROWDED_BYTES: usize = CHAIN_BYTES_MAX / 8 * 7;

/// What is to follow the live segment.
pub(super) struct Successor {
    pub live: LogletConfig,
    /// A segment that goes before it and stays empty. It only gives the log a new
    /// [home](Chain::home), which a loglet with no servers cannot.
    home: Option<LogletConfig>,
    salt: Salt,
}

impl Successor {
    fn after(&self, chain: &Chain, end: Offset, reason: &str) -> Chain {
        let (live, salt) = (self.live.clone(), self.salt);
        match self.home.clone() {
            Some(home) => {
                chain.extended(end, home, reason, salt).extended(Offset::ZERO, live, reason, salt)
            }
            None => chain.extended(end, live, reason, salt),
        }
    }
}

impl Shared {
    /// Fails if the chain, with `successor` after a segment that is not empty, is over `bytes_max`.
    pub fn check_fits(
        &self,
        chain: &Chain,
        successor: &Successor,
        change: &Change,
        bytes_max: usize,
    ) -> Result<(), Unavailable> {
        let bytes = successor.after(chain, Offset(u32::MAX.into()), &change.reason).encode().len();
        if bytes <= bytes_max { Ok(()) } else { Err(self.too_long(chain)) }
    }

    pub fn check_room(&self) -> Result<(), Unavailable> {
        let view = self.view();
        if view.chain_bytes <= CROWDED_BYTES { Ok(()) } else { Err(self.too_long(&view.chain)) }
    }

    fn too_long(&self, chain: &Chain) -> Unavailable {
        let (id, count, live) = (self.id, chain.segments().len(), chain.live().start);
        Unavailable(format!(
            "the list of the {count} segments of {id} has too little room left; trim the log, \
             which drops those that end before the trim point (the last begins at {live})"
        ))
    }

    pub async fn reconfigure(&self, change: &Change) -> Result<(), Unavailable> {
        let mut view = self.refresh().await?;
        for _ in 0..RACES_MAX {
            let live = view.chain.live().number;
            if change.replaces.is_some_and(|segment| segment != live) {
                break;
            }
            let replacing = async {
                let successor = self.prepare(&view, change).await?;
                let is_needed =
                    change.servers.is_some() || change.without.is_some() || change.accept_loss;
                let bytes_max = if is_needed { CHAIN_BYTES_MAX } else { OPTIONAL_SEAL_BYTES_MAX };
                self.check_fits(&view.chain, &successor, change, bytes_max)?;
                self.replace(&view, successor, change).await
            };
            self.while_live(live, replacing).await.transpose()?;
            view = self.view();
            if change.is_met_by(&view.chain) {
                return Ok(());
            }
        }
        Err(Unavailable(format!("other changes to {} keep coming first; try again", self.id)))
    }

    /// The chain as it is now, which also shows that the MetaStore is up.
    pub async fn refresh(&self) -> Result<Arc<View>, Unavailable> {
        self.adopt(&self.meta.read(&chain_key(self.id)).await?)
    }

    /// Plans the live segment's successor, and checks that nothing stands in the way. A seal
    /// cannot be taken back, so a log that works must not get one that nobody can finish.
    pub async fn prepare(&self, view: &View, change: &Change) -> Result<Successor, Unavailable> {
        let (planning, (_, loglet)) = (self.plan(&view.chain, change), view.live());
        if change.accept_loss {
            return planning.await;
        }
        // Its last segments may be missing, and only a recovery looks for those.
        if view.chain.is_doubted() {
            let why = format!(
                "{} is being recovered; if that has stopped, repeat `stratum recover`",
                self.id
            );
            return Err(Unavailable(why));
        }
        let checking = loglet.check_sealable(change.without.as_ref());
        let ((), successor) = futures::future::try_join(checking, planning).await?;
        Ok(successor)
    }

    async fn plan(&self, chain: &Chain, change: &Change) -> Result<Successor, Unavailable> {
        // One death should not cost both a failover and an election.
        let plan =
            |current, change| self.provider.plan(self.id, current, change, self.meta.leader());
        let (live, home) = (chain.live(), chain.home());
        let is_salted = change.salted || chain.is_salted();
        let salt = if is_salted { Salt::from_random(self.host.random()) } else { Salt::NONE };
        if home.number == live.number || change.servers.is_none() || change.kind.is_some() {
            return Ok(Successor { live: plan(&live.config, change).await?, home: None, salt });
        }
        let rest = Change { servers: None, ..change.clone() };
        let home = Some(plan(&home.config, change).await?);
        Ok(Successor { live: plan(&live.config, &rest).await?, home, salt })
    }

    /// Seals the live segment of `view`, and sees that another follows it: `successor`, unless
    /// somebody else is quicker.
    pub async fn replace(
        &self,
        view: &View,
        successor: Successor,
        change: &Change,
    ) -> Result<(), Unavailable> {
        let ((sealed, loglet), reason) = (view.live(), &change.reason);
        let next_sequencer = successor.live.sequencer.map(tracing::field::display);
        tracing::info!(
            next_sequencer,
            "sealing segment {} of {}: {reason}",
            sealed.number,
            self.id
        );
        self.metrics.counter("log_seals", "Seals that this node began").inc();
        let sealing = match change.accept_loss {
            true => loglet.seal_accepting_loss(change.without.as_ref()),
            false => loglet.seal(change.without.as_ref()),
        };
        let end = sealing.await?;
        let (tail, trimmed) = (sealed.position(end), view.chain.trimmed());
        if tail < trimmed && !change.accept_loss && !view.chain.is_doubted() {
            return Err(Unavailable(format!(
                "its servers' disks have gone back to position {tail}, and it had reached at least \
                 {trimmed}; bring their newest disks back, or accept the loss with `stratum recover`"
            )));
        }
        self.update_chain(|chain| {
            let still_live = chain.live().number == sealed.number;
            let next = still_live.then(|| successor.after(chain, end, reason))?;
            Some(if change.accept_loss { next.with_loss_accepted() } else { next })
        })
        .await
    }

    /// Swaps in what `update` makes of the chain, until it has nothing left to change.
    pub async fn update_chain(
        &self,
        update: impl Fn(&Chain) -> Option<Chain>,
    ) -> Result<(), Unavailable> {
        let mut view = self.view();
        while let Some(updated) = update(&view.chain) {
            // A new segment commits nothing until its servers have heard of it.
            let is_sealed = updated.live().number != view.chain.live().number;
            let waiting =
                if is_sealed { updated.live().config.servers.clone() } else { Vec::new() };
            let (key, mut value) = (chain_key(self.id), updated.encode());
            if value.len() > CHAIN_BYTES_MAX {
                value = updated.without_reasons().encode();
            }
            if value.len() > CHAIN_BYTES_MAX {
                return Err(self.too_long(&view.chain));
            }
            view = match self.meta.swap_and_tell(&key, view.version, value, &waiting).await? {
                Swap::Done(register) => self.adopt(&register)?,
                Swap::Lost(register) => {
                    self.host.mark("log.swap_lost");
                    self.adopt(&register)?
                }
            };
        }
        Ok(())
    }
}
