//! Which loglet holds which positions.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_types::wire::{self, Appended, Malformed};
use stratum_types::{LogId, Position};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Entries, LogletConfig, Mark, Offset, Record, Salt, SegmentId, SegmentNumber};

pub const CHAIN_KEY_PREFIX: &str = "chain/";

/// The MetaStore register that holds a log's chain.
pub fn chain_key(log: LogId) -> String {
    format!("{CHAIN_KEY_PREFIX}{log}")
}

/// A log's segments, oldest first. Each ends where the next starts, and the last is live.
///
/// That end is the only truth: a record that some disk holds beyond it never happened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// Never empty. Numbers rise, and starts never fall.
    segments: Vec<Segment>,
    /// The first position still kept. It lies in the first segment.
    trimmed: Position,
    /// Set by [`doubt`](Self::doubt) until the live segment ends.
    gap: Option<u64>,
    /// The last segments to end, whether or not they are trimmed, since a loss was last accepted.
    ended: Vec<Outline>,
}

/// Each adds about ten bytes to the chain. A node that misses more seals cannot audit its disk.
const ENDED_MAX: usize = 32;

/// More segments than lost disks can have known and the others not.
const SEGMENTS_SKIPPED: u64 = 1_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub number: SegmentNumber,
    /// The position of the loglet's offset zero.
    pub start: Position,
    pub config: LogletConfig,
    /// Why it was opened.
    pub reason: String,
    pub salt: Salt,
    /// The segment in its [starting mark](Self::starting_mark). It is recorded here because a trim
    /// drops that segment from the chain.
    pub follows: SegmentId,
}

/// Enough of a segment for a node to tell whether its own copy is a part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub number: SegmentNumber,
    pub fingerprint: u32,
    /// [`Offset::MAX`] for the live one.
    pub end: Offset,
}

impl Segment {
    /// Tells it from another of the same number, which only a MetaStore that went back can make.
    pub fn fingerprint(&self) -> u32 {
        xxh3_64(&wire::encode(&(self.start, &self.config, Appended(self.salt)))) as u32
    }

    pub fn id(&self) -> SegmentId {
        SegmentId::new(self.number, self.salt)
    }

    /// The mark of a store that is about to play this segment's first entry.
    pub fn starting_mark(&self) -> Mark {
        Mark { position: self.start, segment: self.follows }
    }

    /// Whether its starting mark is fresh: no store gets there by playing an earlier segment.
    pub fn is_fresh(&self) -> bool {
        self.salt != Salt::NONE && self.follows == self.id()
    }

    /// The mark of `position`, which must lie between this segment's start and its end, inclusive.
    pub fn mark_at(&self, position: Position) -> Mark {
        Mark { position, segment: if position > self.start { self.id() } else { self.follows } }
    }

    /// The entries of `records`, which were read from this segment at `from`.
    pub fn entries(&self, from: Position, records: Vec<Record>) -> Entries {
        let payloads = records.into_iter().map(|record| record.payload).collect();
        Entries { start: self.mark_at(from), segment: self.id(), payloads }
    }

    fn outline(&self, end: Offset) -> Outline {
        Outline { number: self.number, fingerprint: self.fingerprint(), end }
    }

    pub fn position(&self, offset: Offset) -> Position {
        self.start + offset.0
    }

    /// The offset of `position`, or zero if that comes before this segment.
    pub fn offset(&self, position: Position) -> Offset {
        Offset(position.max(self.start) - self.start)
    }
}

impl Chain {
    /// The chain of a new log.
    pub fn new(config: LogletConfig, salt: Salt) -> Self {
        Self::starting_at(Position::ZERO, config, salt)
    }

    /// The chain of a new log that looks as if all before `start` had been trimmed.
    pub fn starting_at(start: Position, config: LogletConfig, salt: Salt) -> Self {
        let number = SegmentNumber::ZERO;
        // An empty store is at position zero in every history.
        let follows = if start == Position::ZERO {
            SegmentId::default()
        } else {
            SegmentId::new(number, salt)
        };
        let reason = "the log was founded".into();
        Self::from_segments(vec![Segment { number, start, config, reason, salt, follows }], start)
    }

    /// The chain of these segments, oldest first, without the positions below `trimmed`.
    pub fn from_segments(segments: Vec<Segment>, trimmed: Position) -> Self {
        assert!(
            segments.is_sorted_by(|a, b| a.number < b.number && a.start <= b.start),
            "segments are out of order: {segments:?}"
        );
        let start = segments.first().expect("a chain has a segment").start;
        Self { segments, trimmed: start, gap: None, ended: Vec::new() }.trimmed_to(trimmed)
    }

    pub fn encode(&self) -> Bytes {
        wire::encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        wire::decode(bytes)
    }

    pub fn segments(&self) -> &[Segment] {
        &self.segments
    }

    pub fn first(&self) -> &Segment {
        &self.segments[0]
    }

    pub fn live(&self) -> &Segment {
        &self.segments[self.segments.len() - 1]
    }

    /// The segment whose servers keep the log: the newest that has any. On an outside engine that is
    /// an ended one, for as long as anything from before the switch is kept.
    pub fn home(&self) -> &Segment {
        let mut newest_first = self.segments.iter().rev();
        newest_first.find(|segment| !segment.config.servers.is_empty()).unwrap_or(self.live())
    }

    pub fn segment(&self, number: SegmentNumber) -> Option<&Segment> {
        let at = self.segments.binary_search_by_key(&number, |segment| segment.number).ok()?;
        Some(&self.segments[at])
    }

    /// The first position still kept.
    pub fn trimmed(&self) -> Position {
        self.trimmed
    }

    /// The segment that holds `position`, or will.
    pub fn locate(&self, position: Position) -> Option<&Segment> {
        let begun = self.segments.partition_point(|segment| segment.start <= position);
        (position >= self.trimmed).then(|| &self.segments[begun - 1])
    }

    /// The mark that a store has once it has played this chain up to `position`. It is unknown
    /// before the first segment.
    pub fn mark_at(&self, position: Position) -> Option<Mark> {
        let begun = self.segments.partition_point(|segment| segment.start <= position);
        Some(self.segments[..begun].last()?.mark_at(position))
    }

    /// Whether the live segment has a salt. If so, every later one must have one too.
    pub fn is_salted(&self) -> bool {
        self.live().salt != Salt::NONE
    }

    /// Whether a recovery has left a gap that is not yet trimmed away.
    pub fn has_gap(&self) -> bool {
        self.segments.iter().any(|segment| segment.is_fresh() && segment.start > self.trimmed)
    }

    /// Where a segment ends, unless it is live. For one that was trimmed away, this is the start
    /// of what is left, which may be later.
    pub fn end_of(&self, number: SegmentNumber) -> Option<Position> {
        let next = self.segments.partition_point(|segment| segment.number <= number);
        self.segments.get(next).map(|segment| segment.start)
    }

    /// The offsets of `segment` that are still kept. Those of the live one have no end.
    pub fn kept(&self, segment: &Segment) -> Range<Offset> {
        let end = self.end_of(segment.number).map_or(Offset::MAX, |end| segment.offset(end));
        segment.offset(self.trimmed)..end
    }

    /// Says that the log may have gone further than this chain or any disk now shows. The next
    /// segment skips many numbers and `gap` positions, so as to reuse none. Nobody can read past
    /// such a gap until it is trimmed away.
    pub fn doubt(&mut self, gap: u64) {
        self.gap = Some(gap);
    }

    /// The segments that this chain vouches for, oldest first: no disk should contradict them.
    pub fn outlines(&self) -> impl Iterator<Item = Outline> {
        let all = self.ended.iter().copied().chain([self.live().outline(Offset::MAX)]);
        all.filter(|_| !self.is_doubted())
    }

    /// This chain, vouching for none of the segments that have ended.
    pub(crate) fn with_loss_accepted(self) -> Self {
        Self { ended: Vec::new(), ..self }
    }

    /// This chain without the part that only people read.
    pub(crate) fn without_reasons(mut self) -> Self {
        self.segments.iter_mut().for_each(|segment| segment.reason.clear());
        self
    }

    /// How many positions the next segment is to skip, if this chain is doubted.
    pub fn gap(&self) -> Option<u64> {
        self.gap
    }

    pub fn is_doubted(&self) -> bool {
        self.gap.is_some()
    }

    /// This chain with the live segment ended at `end`, and a new one after it.
    pub fn extended(&self, end: Offset, config: LogletConfig, reason: &str, salt: Salt) -> Self {
        let (ended, end) = (self.live(), end + self.gap.unwrap_or(0));
        // Disks that have lost entries may end before the trim point, and no position is used twice there.
        let end = end.max(ended.offset(self.trimmed));
        let step = if self.is_doubted() { SEGMENTS_SKIPPED } else { 1 };
        let mut segments = self.segments.clone();
        // An empty segment's servers may have the only copies left of earlier segments, so it is
        // dropped only if they are all named again.
        if end == Offset::ZERO && ended.config.servers.iter().all(|s| config.servers.contains(s)) {
            segments.pop();
        }
        let (number, start) = (ended.number + step, ended.position(end));
        let follows = match self.gap {
            Some(1..) => SegmentId::new(number, salt),
            _ => ended.mark_at(start).segment,
        };
        segments.push(Segment { number, start, config, reason: reason.into(), salt, follows });
        let recent = &self.ended[self.ended.len().saturating_sub(ENDED_MAX - 1)..];
        let ended = [recent, &[ended.outline(end)]].concat();
        let chain = Self { segments, gap: None, ended, ..*self }.trimmed_to(self.trimmed);
        if self.is_doubted() { chain.with_loss_accepted() } else { chain }
    }

    /// Whether this is `earlier` with a later trim point, and with all of its segments.
    pub fn is_only_trimmed_from(&self, earlier: &Self) -> bool {
        let Self { segments, trimmed, gap, ended } = earlier;
        self.trimmed > *trimmed
            && (&self.segments, &self.gap, &self.ended) == (segments, gap, ended)
    }

    /// This chain without the positions below `before`, which must be committed.
    pub fn trimmed_to(mut self, before: Position) -> Self {
        self.trimmed = self.trimmed.max(before);
        let begun = self.segments.partition_point(|segment| segment.start <= self.trimmed);
        self.segments.drain(..begun - 1);
        self
    }
}

#[cfg(test)]
mod tests {
    use stratum_types::NodeId;

    use super::*;

    fn on(server: u32) -> LogletConfig {
        let servers = vec![NodeId(server)];
        LogletConfig { kind: "test".into(), servers, sequencer: None, details: Bytes::new() }
    }

    /// A chain whose ended segments have these lengths, each followed by one on that server.
    fn chain(steps: &[(u64, u32)]) -> Chain {
        let extend =
            |chain: Chain, &(end, server)| chain.extended(Offset(end), on(server), "", Salt::NONE);
        steps.iter().fold(Chain::new(on(1), Salt::NONE), extend)
    }

    fn numbers(chain: &Chain) -> Vec<u64> {
        chain.segments().iter().map(|segment| segment.number.0).collect()
    }

    #[test]
    fn a_position_belongs_to_the_last_segment_that_starts_at_or_before_it() {
        let chain = chain(&[(10, 2), (0, 3), (5, 3)]);
        let holder = |position| chain.locate(Position(position)).unwrap().number.0;
        assert_eq!([0, 9, 10, 14, 15, 99].map(holder), [0, 0, 2, 2, 3, 3]);
    }

    #[test]
    fn an_empty_segment_is_dropped_unless_it_alone_names_a_server() {
        assert_eq!(numbers(&chain(&[(10, 1), (0, 1)])), [0, 2]);
        assert_eq!(numbers(&chain(&[(10, 2), (0, 3)])), [0, 1, 2]);
        assert_eq!(chain(&[(10, 1), (0, 1)]).end_of(SegmentNumber(1)), Some(Position(10)));
    }

    #[test]
    fn a_trim_drops_whole_segments_and_never_goes_back() {
        let chain = chain(&[(10, 1), (5, 1)]).trimmed_to(Position(12)).trimmed_to(Position(3));
        assert_eq!(numbers(&chain), [1, 2]);
        assert_eq!(chain.kept(chain.first()), Offset(2)..Offset(5));
        assert_eq!(chain.locate(Position(11)), None);
        assert_eq!(numbers(&chain.trimmed_to(Position(15))), [2]);
    }
}
