//! Which layers are switched on. The log decides, so every replica switches alike.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};

use super::Replica;
use crate::{Applied, Entry, Failure, FailureKind, Fault, Layer, LayerTxn, Proposal, Read, Tag};

const FLIPPED: &[u8] = b"off";
/// With a layer's tag after it, the key of the turn of its last switch.
const TURN: &[u8] = b"turn";
const ANSWER_WAIT: Duration = Duration::from_secs(10);

/// The lowest layer of every stack.
pub(crate) struct Switches;

/// It does not say on or off, so that a build which lacks the layer applies it just as others do.
#[derive(Serialize, Deserialize)]
pub(crate) struct Switch {
    layer: Tag,
    is_as_it_started: bool,
    /// Only one switch of a layer takes each turn. With 0 it is taken whenever it comes.
    turn: u64,
}

/// Asks whether a replica's build has the layer of this name.
#[derive(Serialize, Deserialize)]
pub(super) struct HasLayer(pub String);

impl Message for HasLayer {
    const NAME: &'static str = "switches.has_layer";
}

impl Request for HasLayer {
    type Reply = bool;
}

impl Switches {
    pub const TAG: Tag = Tag::of(Self::NAME);

    /// The layers that are not as they [start](crate::Roles::starts_off).
    pub fn flipped(state: &impl Read) -> Result<BTreeSet<Tag>, Fault> {
        Ok(state.get_value(FLIPPED)?.unwrap_or_default())
    }

    fn last_turn(state: &impl Read, layer: Tag) -> Result<u64, Fault> {
        Ok(state.get_value(&turn_key(layer))?.unwrap_or_default())
    }
}

fn turn_key(layer: Tag) -> Vec<u8> {
    [TURN, &layer.bytes()].concat()
}

impl Layer for Switches {
    const NAME: &'static str = "switches";
    type Header = Switch;

    fn apply(&self, txn: &mut LayerTxn, switch: Switch, rest: Entry) -> Applied {
        let mut flipped = Self::flipped(&**txn)?;
        if switch.turn != 0 {
            if switch.turn > Self::last_turn(&**txn, switch.layer)? {
                txn.put_value(&turn_key(switch.layer), &switch.turn);
            } else if switch.is_as_it_started == flipped.contains(&switch.layer) {
                let why = "another switch of that layer came first; try again";
                return Ok(Err(FailureKind::Unavailable.because(why)));
            }
        }
        if switch.is_as_it_started {
            flipped.remove(&switch.layer);
        } else {
            flipped.insert(switch.layer);
        }
        txn.put_value(FLIPPED, &flipped);
        rest.apply(txn)
    }
}

impl Replica {
    /// The layers that can be switched, and whether each is on.
    pub fn switches(&self) -> Vec<(&'static str, bool)> {
        let optional = self.levels.iter().filter(|level| level.optional);
        optional.map(|level| (level.name, level.is_on())).collect()
    }

    /// Switches a layer on or off on every replica, through the log. A replica stops at the first
    /// header that it cannot read, so a layer goes on only if all of them say that they have it.
    pub async fn switch(&self, layer: &str, on: bool) -> Result<(), Failure> {
        self.switch_in_turn(layer, on, 0).await
    }

    /// The turn that a switch of this layer would take now.
    pub async fn next_turn(&self, layer: &str) -> Result<u64, Failure> {
        let view = self.shared.barrier().await?.of(Switches::TAG);
        let layer = Tag::of(layer);
        Ok(self.shared.peers.host().unblock(move || Switches::last_turn(&view, layer)).await? + 1)
    }

    /// Changes nothing if that [turn](Self::next_turn) has been taken, so a switch that arrives late
    /// undoes no later one. It needs the fourth format.
    pub async fn switch_in_turn(&self, layer: &str, on: bool, turn: u64) -> Result<(), Failure> {
        let Some(level) = self.levels.iter().find(|level| level.optional && level.name == layer)
        else {
            let names: Vec<_> = self.switches().into_iter().map(|(name, _)| name).collect();
            let (node, names) = (self.node(), names.join(", "));
            let why = format!("the build on {node} cannot switch {layer:?}; it has {names}");
            return Err(FailureKind::Invalid.because(why));
        };
        // Where it is on already nothing new is asked of any replica, so one may be down.
        if on && !(level.is_on() && self.catch_up().await.is_ok() && level.is_on()) {
            self.check_every_build_has(layer).await?;
        }
        let switch = Switch { layer: level.tag, is_as_it_started: on == level.starts_on, turn };
        self.shared.inbox.push_urgent(Proposal::of(Switches::TAG, &switch)).await.map(drop)
    }

    async fn check_every_build_has(&self, layer: &str) -> Result<(), Failure> {
        let (replicas, question) = (self.members().replicas, HasLayer(layer.into()));
        let ask = |&node| self.shared.peers.call(node, &question, ANSWER_WAIT);
        for (node, answer) in replicas.iter().zip(join_all(replicas.iter().map(ask)).await) {
            let unknown = |why| format!("cannot tell whether {node} has {layer:?} yet: {why}");
            if !answer.map_err(|why| FailureKind::Unavailable.because(unknown(why)))? {
                let why = format!("{node} runs a build without {layer:?}; upgrade it first");
                return Err(FailureKind::Invalid.because(why));
            }
        }
        Ok(())
    }

    pub(super) fn serve_layer_checks(&self) -> Handler {
        let names = Vec::from_iter(self.levels.iter().map(|level| level.name.to_owned()));
        self.shared.peers.serve(move |_, HasLayer(name), responder| {
            responder.reply(&names.contains(&name));
        })
    }
}
