//! Which layers are switched off. The log decides, so every replica switches alike.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Entry, Fault, Layer, Outcome, Read, Tag, Txn};

const OFF: &[u8] = b"off";

/// The lowest layer of every stack.
pub(super) struct Switches;

#[derive(Serialize, Deserialize)]
pub(super) struct Switch {
    pub layer: Tag,
    pub on: bool,
}

impl Switches {
    pub const TAG: Tag = Tag::of(Self::NAME);

    pub fn off(state: &impl Read) -> Result<BTreeSet<Tag>, Fault> {
        Ok(state.get_value(OFF)?.unwrap_or_default())
    }
}

impl Layer for Switches {
    const NAME: &'static str = "switches";
    type Header = Switch;

    fn apply(&self, txn: &mut Txn, switch: Switch, rest: Entry) -> Result<Outcome, Fault> {
        let mut off = Self::off(txn)?;
        if switch.on {
            off.remove(&switch.layer);
        } else {
            off.insert(switch.layer);
        }
        txn.put_value(OFF, &off);
        rest.apply(txn)
    }
}
