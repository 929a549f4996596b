//! An index by key of one large revision, so that a watcher reads only its own part.

use stratum_stack::{Direction, Fault, Read};
use stratum_types::wire;

use super::{CHANGE, Change, Revision, Span, Stamp, weight};

/// A revision with more changes is large.
const SMALL_CHANGES_MAX: u32 = 1024;
const PART_WEIGHT: usize = 2 << 20;

/// It is kept in memory, and has no keys. Each list has indexes of changes, in the order of their keys.
pub struct KeyOrder {
    revision: Revision,
    /// These ascend, too. A deletion records nearly all of its changes so.
    in_turn: Vec<u32>,
    out_of_turn: Vec<u32>,
    pub has_puts: bool,
}

impl KeyOrder {
    pub fn is_large(state: &impl Read, revision: Revision) -> Result<bool, Fault> {
        let beyond = Change::since(state, Stamp { revision, index: SMALL_CHANGES_MAX }).next();
        Ok(beyond.transpose()?.is_some_and(|it| it.stamp.revision == revision))
    }

    /// All of the revision must be recorded. It may be more than one read is allowed, so `read_part`
    /// is to run [`part_before`](Self::part_before).
    pub async fn read<E, F: Future<Output = Result<Vec<Change>, E>>>(
        revision: Revision,
        read_part: impl Fn(Stamp) -> F,
    ) -> Result<Self, E> {
        let (mut in_turn, mut others, mut least, mut has_puts) =
            (Vec::new(), Vec::new(), None, false);
        let mut end = Stamp { revision, index: u32::MAX };
        while let part = read_part(end).await?
            && let Some(earliest) = part.last()
        {
            end = earliest.stamp;
            for Change { stamp, key, after, .. } in part {
                has_puts |= after.is_some();
                if least.as_ref().is_none_or(|least| key <= least) {
                    in_turn.push(stamp.index);
                    least = Some(key);
                } else {
                    others.push((key, stamp.index));
                }
            }
        }
        in_turn.reverse();
        others.sort();
        let out_of_turn = others.into_iter().map(|(_, index)| index).collect();
        Ok(Self { revision, in_turn, out_of_turn, has_puts })
    }

    /// Some of the changes of a revision, from just before `end` backward.
    pub fn part_before(state: &impl Read, end: Stamp) -> Result<Vec<Change>, Fault> {
        let [from, until] = [Stamp::first_of(end.revision), end].map(|it| it.after(&[CHANGE]));
        let (mut part, mut spent) = (Vec::new(), 0);
        for row in state.range(&from, Some(&until), Direction::Backward) {
            let change: Change = wire::decode(&row?.1)?;
            spent += weight(change.key.len());
            part.push(change);
            if spent >= PART_WEIGHT {
                break;
            }
        }
        Ok(part)
    }

    /// The changes to the keys in `span`, in the order of their stamps, and maybe a few others.
    pub fn changes_in(
        &self,
        state: &impl Read,
        span: &Span,
    ) -> Result<impl Iterator<Item = Result<Change, Fault>>, Fault> {
        let run = self.part_in(state, &self.in_turn, span)?;
        let run = run.first().zip(run.last()).map_or(0..0, |(&first, &last)| first..last + 1);
        let mut before = self.part_in(state, &self.out_of_turn, span)?.to_vec();
        before.retain(|index| !run.contains(index));
        before.sort_unstable();
        let after = before.split_off(before.partition_point(|&index| index < run.start));
        let (at, end) = (move |index| Change::at(state, self.stamp(index)), self.stamp(run.end));
        let run = Change::since(state, self.stamp(run.start))
            .take_while(move |it| !it.as_ref().is_ok_and(|it| it.stamp >= end));
        Ok(before.into_iter().map(at).chain(run).chain(after.into_iter().map(at)))
    }

    fn part_in<'a>(
        &self,
        state: &impl Read,
        list: &'a [u32],
        span: &Span,
    ) -> Result<&'a [u32], Fault> {
        let mut fault = None;
        let mut key_at = |&index: &u32| {
            Change::at(state, self.stamp(index)).map(|it| it.key).map_err(|it| fault = Some(it))
        };
        let list = &list[list.partition_point(|it| key_at(it).is_ok_and(|key| key < span.from))..];
        let list =
            &list[..list.partition_point(|it| key_at(it).is_ok_and(|key| span.contains(&key)))];
        fault.map_or(Ok(list), Err)
    }

    fn stamp(&self, index: u32) -> Stamp {
        Stamp { revision: self.revision, index }
    }
}
