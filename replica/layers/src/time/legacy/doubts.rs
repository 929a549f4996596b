//! The last few spells in which entries were stamped while the clocks disagreed. A backup notes them,
//! since it cannot tell whether those entries came before a moment in such a spell.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, LayerTxn, Position, Read, WallTime};

use crate::time::UNCERTAINTY_NEGLIGIBLE as NEGLIGIBLE;

const DOUBTS: &[u8] = b"doubts";

/// These decide what an entry does, so changing one needs a new format.
const GAP_MIN: Duration = Duration::from_secs(60);
const SPELLS_MAX: usize = 16;

#[derive(Serialize, Deserialize)]
pub(super) struct Spell {
    pub from: WallTime,
    pub until: WallTime,
    /// Those of its last entry.
    pub position: Position,
    time: WallTime,
    /// Whether the time has been sure since.
    pub is_settled: bool,
}

pub(super) fn read(rows: &impl Read) -> Result<Vec<Spell>, Fault> {
    Ok(rows.get_value(DOUBTS)?.unwrap_or_default())
}

/// Notes the entry that is being applied, and returns the spells, if its time is in doubt.
pub(super) fn note(txn: &mut LayerTxn) -> Result<Option<Vec<Spell>>, Fault> {
    let (time, until) = (txn.now(), txn.now_at_most());
    if until - time <= NEGLIGIBLE {
        return Ok(None);
    }
    let mut spells = read(&**txn)?;
    let last = spells.pop_if(|last| time - last.time < GAP_MIN);
    let (from, until) = last.map_or((time, until), |last| (last.from, last.until.max(until)));
    spells.push(Spell { from, until, position: txn.position(), time, is_settled: false });
    spells.drain(..spells.len().saturating_sub(SPELLS_MAX));
    txn.put_value(DOUBTS, &spells);
    Ok(Some(spells))
}

/// Ends the spells, and returns them, if all their entries come `before` a poll that was sure of `time`.
pub(super) fn settle(
    txn: &mut LayerTxn,
    time: WallTime,
    before: Position,
) -> Result<Option<Vec<Spell>>, Fault> {
    let mut spells = read(&**txn)?;
    if spells.iter().any(|it| it.position >= before) {
        return Ok(None);
    }
    for spell in &mut spells {
        // Clocks that agree may be so far apart.
        (spell.until, spell.is_settled) = (spell.until.min(time + NEGLIGIBLE), true);
    }
    txn.put_value(DOUBTS, &spells);
    Ok(Some(spells))
}
