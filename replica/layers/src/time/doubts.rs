//! The last few spells in which entries were stamped while the clocks disagreed. A backup notes them,
//! since it cannot tell whether those entries came before a moment in such a spell.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, LayerTxn, Position, Read, WallTime};

const DOUBTS: &[u8] = b"doubts";

/// These decide what an entry does, so changing one needs a new format.
const NEGLIGIBLE: Duration = Duration::from_secs(1);
const GAP_MIN: Duration = Duration::from_secs(60);
const SPELLS_MAX: usize = 16;

#[derive(Serialize, Deserialize)]
pub(super) struct Spell {
    pub from: WallTime,
    pub until: WallTime,
    /// Those of its last entry.
    pub position: Position,
    time: WallTime,
}

pub(super) fn read(rows: &impl Read) -> Result<Vec<Spell>, Fault> {
    Ok(rows.get_value(DOUBTS)?.unwrap_or_default())
}

/// Notes the entry that is being applied, if its time is in doubt.
pub(super) fn note(txn: &mut LayerTxn) -> Result<(), Fault> {
    let (time, until) = (txn.now(), txn.now_at_most());
    if until - time <= NEGLIGIBLE {
        return Ok(());
    }
    let mut spells = read(&**txn)?;
    let last = spells.pop_if(|last| time - last.time < GAP_MIN);
    let (from, until) = last.map_or((time, until), |last| (last.from, last.until.max(until)));
    spells.push(Spell { from, until, position: txn.position(), time });
    spells.drain(..spells.len().saturating_sub(SPELLS_MAX));
    txn.put_value(DOUBTS, &spells);
    Ok(())
}

/// Bounds the past by a tick that was sure of its `time`, unless that grew old on its way to the log.
pub(super) fn settle(txn: &mut LayerTxn, time: WallTime) {
    if txn.now() - time <= NEGLIGIBLE {
        // Clocks that agree may be so far apart, and it may have been on its way for as long again.
        txn.set_past_at_most(txn.now() + 2 * NEGLIGIBLE);
    }
}
