//! What the map, the shards and the calls under way hold.

use stateright::Representative;

use super::Bounds;

pub const SHARDS: usize = 2;
pub const WRITERS: usize = 2;
/// Each creation and each rebuilding takes the next.
pub const IDS: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) map: Option<Definition>,
    pub(super) next_id: usize,
    pub(super) shards: [Shard; SHARDS],
    /// Until then the two are one shard.
    pub(super) is_split: bool,
    pub(super) plans: [Option<Plan>; WRITERS],
    pub(super) scan: Option<Scan>,
    /// The shards that were seen to have filled the map's index.
    pub(super) seen_filled: [bool; SHARDS],
    pub(super) look_up: Option<LookUp>,
    /// What a loss takes a shard back to.
    pub(super) saved: Option<(usize, Shard)>,
    /// The indexes below this are from before a loss, and promise nothing.
    pub(super) first_sound_id: usize,
    pub(super) broken: Option<&'static str>,
    pub(super) writes: u8,
    pub(super) look_ups: u8,
    pub(super) drops: u8,
    pub(super) losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Definition {
    pub id: usize,
    pub is_ready: bool,
    pub is_rebuilt: bool,
    pub is_dropping: bool,
    /// Whether any shard had had a loss when it was made.
    pub follows_loss: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    pub value: Option<usize>,
    pub has_ttl: bool,
    /// For each index, the row that has this shard's value.
    pub claims: [Option<usize>; IDS],
    pub index: Option<Index>,
    pub has_had_loss: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Index {
    pub definition: Definition,
    pub is_filled: bool,
    pub is_suspect: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Move {
    pub id: usize,
    pub from: Option<usize>,
    pub to: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Plan {
    pub row: usize,
    pub planned: Move,
    /// By value. A first try guesses them.
    pub claims: [Option<usize>; SHARDS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Scan {
    pub id: usize,
    pub row: usize,
    /// What is still to be claimed.
    pub value: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LookUp {
    pub id: usize,
    pub value: usize,
    pub claim: Option<usize>,
    /// Whether no row has had the value at some moment since it began.
    pub was_free: bool,
}

impl State {
    /// The table begins with a row.
    pub(super) fn new(Bounds { writes, look_ups, drops, losses }: Bounds) -> Self {
        let shards = [Shard::default(), Shard { value: Some(0), ..Shard::default() }];
        Self { shards, writes, look_ups, drops, losses, ..Self::default() }
    }

    /// The map's index, if it is ready, and every shard has it so and suspects nothing.
    pub(super) fn settled(&self) -> Option<usize> {
        let definition = self.map.filter(|it| it.is_ready)?;
        let agrees = |it: Index| it.definition == definition && !it.is_suspect;
        self.shards.iter().all(|shard| shard.index.is_some_and(agrees)).then_some(definition.id)
    }

    pub(super) fn is_exact(&self, id: usize) -> bool {
        (0..SHARDS).all(|value| self.holders(value).eq(self.shards[value].claims[id]))
    }

    pub(super) fn holders(&self, value: usize) -> impl Iterator<Item = usize> {
        (0..SHARDS).filter(move |&row| self.shards[row].value == Some(value))
    }

    /// What giving a row this value would do to the index that its shard has.
    pub(super) fn move_of(&self, row: usize, to: Option<usize>) -> Option<Move> {
        let Shard { value: from, index, .. } = self.shards[row];
        Some(Move { id: index.filter(|_| from != to)?.definition.id, from, to })
    }

    /// Those of the two that are one shard with this.
    pub(super) fn halves(&mut self, shard: usize) -> &mut [Shard] {
        if self.is_split { &mut self.shards[shard..=shard] } else { &mut self.shards }
    }

    pub(super) fn show_truth_to_look_up(&mut self) {
        let is_free = self.look_up.is_some_and(|it| self.holders(it.value).next().is_none());
        self.look_up.iter_mut().for_each(|it| it.was_free |= is_free);
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        *self
    }
}
