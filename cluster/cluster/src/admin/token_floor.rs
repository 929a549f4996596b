//! Chooses the [`TokenFloor`] of a recovery or a restore.
//!
//! The last floor is kept in a register, in each store that leapt to it, and in a backup's copies of
//! the map. The next follows the highest that can be found.

use stratum_stack::{TokenFloor, WallTime};

use super::{AdminError, OperatorClock, unavailable};
use crate::Node;
use crate::map::Key;

/// Leaves room for a thousand more recoveries.
const REQUESTED_MAX: u64 = 8_000_000_000_000_000;
/// Past this, only a recovery or a whole restore may raise the floor.
const ROUTINE_MAX: u64 = REQUESTED_MAX + 5 * TokenFloor::STEP;
const _: () = assert!(ROUTINE_MAX + 1000 * TokenFloor::STEP < TokenFloor::VALUE_MAX);

/// Checks an operator's `--floor`, before anything is changed.
pub fn check_requested_floor(requested: u64) -> Result<(), AdminError> {
    if requested > REQUESTED_MAX {
        return Err(AdminError::Invalid(format!(
            "the floor may be {REQUESTED_MAX} at most, so that tokens stay exact in JSON"
        )));
    }
    Ok(())
}

impl Node {
    /// For a table or an instance that is restored, or an instance that is made again. That must not use up
    /// what a disaster will need. `found` is its backup's floor, if it has one.
    pub(crate) async fn raise_token_floor_routinely(
        &self,
        found: TokenFloor,
        requested: u64,
    ) -> Result<TokenFloor, AdminError> {
        let recorded = self.read_record(Key::TokenFloor).await.map_err(unavailable)?;
        let highest = found.max(recorded.unwrap_or_default());
        let last = highest.value;
        if last > ROUTINE_MAX {
            return Err(AdminError::Invalid(format!(
                "the token floor has reached {last}, and the rest is kept for recoveries; restore \
                 the whole backup onto other nodes instead, with `stratum restore`"
            )));
        }
        let next = if recorded == Some(highest) {
            TokenFloor::next_without_loss
        } else {
            TokenFloor::next
        };
        self.record_token_floor(highest, None, |now| next(highest, now, requested)).await
    }

    /// Chooses and records the floor for all shards of one recovery. `found` is the highest that any
    /// store has.
    pub(crate) async fn raise_token_floor(
        &self,
        found: TokenFloor,
        requested: u64,
        witness: Option<OperatorClock>,
    ) -> Result<TokenFloor, AdminError> {
        let recorded = self.read_record(Key::TokenFloor).await.map_err(unavailable)?;
        self.record_token_floor_after(found.max(recorded.unwrap_or_default()), requested, witness)
            .await
    }

    /// Returns the floor that follows `last`, once the register has that or a higher one.
    pub(crate) async fn record_token_floor_after(
        &self,
        last: TokenFloor,
        requested: u64,
        witness: Option<OperatorClock>,
    ) -> Result<TokenFloor, AdminError> {
        self.record_token_floor(last, witness, |now| last.next(now, requested)).await
    }

    async fn record_token_floor(
        &self,
        last: TokenFloor,
        witness: Option<OperatorClock>,
        next_at: impl FnOnce(WallTime) -> Option<TokenFloor>,
    ) -> Result<TokenFloor, AdminError> {
        let now = self.time_of_running_nodes(witness).await?;
        let floor = next_at(now).ok_or_else(|| {
            AdminError::Invalid(format!(
                "tokens would leap past 2^53, which JSON does not hold exactly. The last floor was \
                 {}, and the nodes' clocks show {} ms since 1970; set them right",
                last.value, now.0
            ))
        })?;
        let raise = |known: Option<TokenFloor>| (known < Some(floor)).then_some(floor);
        self.update(Key::TokenFloor, raise).await.map_err(unavailable)?;
        Ok(floor)
    }
}
