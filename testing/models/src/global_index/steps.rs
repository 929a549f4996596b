//! The rules.

use super::Weakening::*;
use super::state::{Definition, IDS, Index, LookUp, Move, Plan, SHARDS, Scan, Shard};
use super::{GlobalIndex, State, Step, TRUE_DUPLICATE, TRUE_LOOK_UP, UNIQUE, Weakening};
use crate::{require, spend};

impl GlobalIndex {
    fn is(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    /// To a shard that has heard of a drop, every value is free.
    pub(super) fn forget_dropping_claims(&self, state: &mut State) {
        for shard in state.shards.iter_mut().filter(|_| !self.is(DroppingKeepsClaims)) {
            if let Some(index) = shard.index.filter(|it| it.definition.is_dropping) {
                shard.claims[index.definition.id] = None;
            }
        }
    }

    pub(super) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Write { row, value, has_ttl } => {
                spend(&mut state.writes)?;
                require(state.move_of(row, value).is_none() || self.is(TrustsPlan))?;
                require(!has_ttl || state.shards[row].index.is_none() || self.is(AllowsTtl))?;
                (state.shards[row].value, state.shards[row].has_ttl) = (value, has_ttl);
            }
            Step::Plan { writer, row, value } => {
                spend(&mut state.writes)?;
                require(state.plans.iter().position(Option::is_none) == Some(writer))?;
                let planned = state.move_of(row, value)?;
                let claims = [0, 1].map(|value| (planned.from == Some(value)).then_some(row));
                state.plans[writer] = Some(Plan { row, planned, claims });
            }
            Step::ReadClaims { writer } => {
                let plan = state.plans[writer].as_mut()?;
                plan.claims = state.shards.map(|shard| shard.claims[plan.planned.id]);
            }
            Step::Commit { writer } => {
                let plan = state.plans[writer].take()?;
                self.commit(state, plan)?;
            }
            Step::HandOver { row } => {
                spend(&mut state.writes)?;
                let (id, value) = (state.settled()?, state.shards[row].value.take()?);
                require(state.shards[1 - row].value.replace(value).is_none())?;
                state.shards[value].claims[id] = Some(1 - row);
            }
            Step::Expire { row } => {
                require(std::mem::take(&mut state.shards[row].has_ttl))?;
                state.shards[row].value = None;
            }
            Step::Create => {
                require(state.map.is_none())?;
                define(state, false)?;
            }
            Step::BeginDrop => {
                spend(&mut state.drops)?;
                let definition = state.map.as_mut()?;
                *definition = Definition {
                    is_ready: false,
                    is_rebuilt: false,
                    is_dropping: true,
                    ..*definition
                };
            }
            Step::Drop => {
                let definition = state.map.take().filter(|it| it.is_dropping)?;
                let has_heard = |it: &Shard| it.index.is_some_and(|it| it.definition == definition);
                require(state.shards.iter().all(has_heard) || self.is(DropsAtOnce))?;
            }
            Step::Deliver { shard } => {
                let map = state.map;
                state.halves(shard).iter_mut().for_each(|half| self.configure(half, map));
            }
            Step::Scan { row } => {
                let Shard { value, has_ttl, index, .. } = state.shards[row];
                require(!has_ttl || self.is(BuilderPassesTtl))?;
                let id = index.filter(|it| !it.is_filled)?.definition.id;
                state.scan = Some(Scan { id, row, value: value.filter(|_| !has_ttl) });
            }
            Step::Fill => {
                let scan = state.scan.as_mut()?;
                let (id, row, value) = (scan.id, scan.row, scan.value.take()?);
                // Otherwise a write has moved the row, and has made its claim.
                if state.shards[row].value == Some(value) || self.is(BuilderTrustsScan) {
                    let claim = self.claim(state, id, value)?;
                    require(claim.replace(row).is_none_or(|holder| holder == row))?;
                }
            }
            Step::NoteFilled => {
                let Scan { id, row, value: None } = state.scan.take()? else { return None };
                state.shards[row].index.as_mut().filter(|it| it.definition.id == id)?.is_filled =
                    true;
            }
            Step::SeeFilled { shard } => {
                let index = state.shards[shard].index?;
                require(index.definition.id == state.map?.id && index.is_filled)?;
                state.seen_filled[shard] = true;
            }
            Step::MakeReady => {
                require(state.seen_filled == [true; SHARDS])?;
                state.map.as_mut().filter(|it| !it.is_dropping)?.is_ready = true;
            }
            Step::Split => {
                require(!std::mem::replace(&mut state.is_split, true))?;
                let child = state.shards[1].index.iter_mut();
                child.for_each(|index| index.is_filled |= self.is(ChildIsBuilt));
            }
            Step::Save { shard } => {
                require(state.is_split && state.losses > 0 && state.saved.is_none())?;
                state.saved = Some((shard, state.shards[shard]));
            }
            Step::Lose => {
                spend(&mut state.losses)?;
                let (shard, mut saved) = state.saved.take()?;
                saved.has_had_loss = true;
                saved.index.iter_mut().for_each(|index| index.is_suspect = !self.is(IgnoresLoss));
                (state.shards[shard], state.first_sound_id) = (saved, state.next_id);
            }
            Step::Rebuild { shard } => {
                let (index, old) = (state.shards[shard].index?, state.map?);
                require(index.is_suspect && index.definition.id == old.id && !old.is_dropping)?;
                define(state, old.is_ready || old.is_rebuilt)?;
            }
            Step::ReadEntry { value } => {
                spend(&mut state.look_ups)?;
                let Shard { index, claims, .. } = state.shards[value];
                let id = index.filter(|it| it.definition.is_ready && !it.is_suspect)?.definition.id;
                state.look_up = Some(LookUp { id, value, claim: claims[id], was_free: false });
            }
            Step::ReadRow => {
                let LookUp { id, value, claim, was_free } = state.look_up.take()?;
                let is_found = claim.is_some_and(|row| state.shards[row].value == Some(value));
                // Otherwise it begins again.
                require(is_found || claim.is_none() || self.is(LookUpGivesUp))?;
                judge(state, id, TRUE_LOOK_UP, is_found || was_free);
            }
        }
        Some(())
    }

    /// A transaction of the row and the places of its two values.
    fn commit(&self, state: &mut State, Plan { row, planned, claims }: Plan) -> Option<()> {
        let Move { id, from, to } = planned;
        require(state.move_of(row, to) == Some(planned) || self.is(TrustsPlan))?;
        if let Some(value) = to.filter(|&value| claims[value].is_some_and(|it| it != row)) {
            let is_confirmed = *self.claim(state, id, value)? == claims[value];
            require(is_confirmed || self.is(DuplicateUnconfirmed))?;
            judge(state, id, TRUE_DUPLICATE, state.shards[1 - row].value == to);
            return Some(());
        }
        let Index { definition, is_suspect, .. } = state.shards[row].index?;
        let is_closed = definition.is_rebuilt && !definition.is_ready;
        require(to.is_none() || !is_suspect && (!is_closed || self.is(RebuildTakesValues)))?;
        for value in from.into_iter().chain(to) {
            let is_old = from == Some(value);
            if is_old && claims[value].is_none() && self.is(SkipsMissingClaim) {
                continue;
            }
            let claim = self.claim(state, id, value)?;
            require(*claim == claims[value] || self.is(TrustsClaim))?;
            *claim = if is_old { claim.filter(|&holder| holder != row) } else { Some(row) };
        }
        (state.shards[row].value, state.shards[row].has_ttl) = (to, false);
        let is_kept = state.map.is_some_and(|it| it.id == id && !it.is_dropping);
        let was_ready = is_kept && (definition.is_ready || definition.is_rebuilt);
        judge(state, id, UNIQUE, !was_ready || to.is_none() || state.shards[1 - row].value != to);
        Some(())
    }

    fn claim<'a>(
        &self,
        state: &'a mut State,
        id: usize,
        value: usize,
    ) -> Option<&'a mut Option<usize>> {
        let shard = &mut state.shards[value];
        require(shard.index.is_some_and(|it| it.definition.id == id) || self.is(TakesAnyClaim))?;
        Some(&mut shard.claims[id])
    }

    fn configure(&self, shard: &mut Shard, map: Option<Definition>) {
        let id = map.map(|definition| definition.id);
        if let Some(dropped) = shard.index.take_if(|old| Some(old.definition.id) != id) {
            shard.claims[dropped.definition.id] = None;
        }
        let Some(definition) = map else { return };
        let is_suspect =
            shard.has_had_loss && !definition.follows_loss && !self.is(TrustsLateIndex);
        let new = Index { definition, is_filled: false, is_suspect };
        shard.index.get_or_insert(new).definition = definition;
    }
}

fn define(state: &mut State, is_rebuilt: bool) -> Option<()> {
    let (id, follows_loss) = (state.next_id, state.shards.iter().any(|it| it.has_had_loss));
    require(id < IDS)?;
    state.map =
        Some(Definition { id, is_ready: false, is_rebuilt, is_dropping: false, follows_loss });
    (state.next_id, state.seen_filled) = (id + 1, [false; SHARDS]);
    Some(())
}

fn judge(state: &mut State, id: usize, promise: &'static str, holds: bool) {
    if !holds && id >= state.first_sound_id {
        state.broken = Some(promise);
    }
}
