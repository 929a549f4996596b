//! Finding the keys of a span, now or at a past revision, and their changes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use stratum_stack::{Fault, Read};
use stratum_types::wire;

use super::{Deletion, PAST, Revision, Span, Stamp, Version};
use super::{current_rows, parse_past_row, past_row, weight};
use crate::refusal::Checked;

/// After so many versions of one key, a seek is quicker than reading on.
const ROWS_PER_SEEK: usize = 16;

/// Shows `visit` each key once. They come in order, unless a `past` revision is asked for. They are
/// [skimmed](Read::skim).
pub fn scan(
    state: &impl Read,
    span: &Span,
    past: Option<Revision>,
    mut visit: impl FnMut(Bytes, Version) -> Checked,
) -> Checked {
    let mut offer = |(key, version): Row| version.map_or(Ok(()), |version| visit(key, version));
    let mut judge = judge_of_stored(state, past, span.is_one_key())?;
    if !span.is_one_key() {
        Version::all_stored(state, span).try_for_each(|row| offer(judge(row?)?))?;
    } else if let Some(version) = Version::stored(state, &span.from)? {
        offer(judge((span.from.clone(), version))?)?;
    }
    past.map_or(Ok(()), |past| ended_rows(state, span, past).try_for_each(|row| offer(row?)))
}

/// The same keys as a [`scan`], always in order. It reads only as far as the caller takes them.
pub fn in_order(
    state: &impl Read,
    span: &Span,
    past: Option<Revision>,
) -> Result<impl Iterator<Item = Result<(Bytes, Version), Fault>>, Fault> {
    let mut judge = judge_of_stored(state, past, span.is_one_key())?;
    let mut stored = Version::all_stored(state, span).map(move |row| judge(row?)).peekable();
    let mut ended = past.map(|past| ended_rows(state, span, past)).into_iter().flatten().peekable();
    let merged = std::iter::from_fn(move || match (stored.peek(), ended.peek()) {
        (Some(Ok((current, _))), Some(Ok((old, _)))) if old < current => ended.next(),
        (None, _) | (_, Some(Err(_))) => ended.next(),
        _ => stored.next(),
    });
    Ok(merged.filter_map(|row| row.map(|(key, version)| Some((key, version?))).transpose()))
}

/// A row's key, and its version if that is the one which the key had at the revision asked for.
type Row = (Bytes, Option<Version>);

/// Judges the rows that hold each key's newest version.
fn judge_of_stored(
    state: &impl Read,
    past: Option<Revision>,
    is_one_key: bool,
) -> Result<impl FnMut((Bytes, Version)) -> Result<Row, Fault>, Fault> {
    let has_happened = move |revision| past.is_none_or(|past| revision <= past);
    let (of_range, mut of_leases) = (Deletion::of_range(state)?, None);
    Ok(move |(key, version): (Bytes, Version)| {
        if version.lease != 0 && of_leases.is_none() {
            // The row cache serves a read of one row, and not a seek.
            let found = match is_one_key {
                true => Vec::from_iter(Deletion::of_lease(state, version.lease)?),
                false => Deletion::of_leases(state)?,
            };
            of_leases = Some(BTreeMap::from_iter(found.into_iter().map(|it| (it.lease, it))));
        }
        let of_lease = of_leases.as_ref().and_then(|all| all.get(&version.lease));
        let is_hidden = (of_range.iter().chain(of_lease))
            .any(|it| has_happened(it.next.revision) && it.hides(&key, &version));
        Ok((key, (has_happened(version.modified.revision) && !is_hidden).then_some(version)))
    })
}

/// Of a key's ended versions, only the first to end after `past` can have been there then.
fn ended_rows(
    state: &impl Read,
    span: &Span,
    past: Revision,
) -> impl Iterator<Item = Result<Row, Fault>> {
    let (from, until) = past_rows(span, past + 1);
    let mut rows = state.skim(&from, Some(&until));
    let (mut last_key, mut repeats, mut seek) = (Bytes::new(), 0, None);
    let mut next = move || -> Result<Option<Row>, Fault> {
        if let Some(revision) = seek.take() {
            let from = past_row(&last_key, Stamp::first_of(revision));
            (rows, repeats) = (state.skim(&from, Some(&until)), 0);
        }
        let Some((row, version)) = rows.next().transpose()? else { return Ok(None) };
        let (key, Stamp { revision: ended, .. }) = parse_past_row(&row)?;
        let version = (ended > past).then(|| wire::decode::<Version>(&version)).transpose()?;
        repeats = if key == last_key { repeats + 1 } else { 0 };
        if repeats == ROWS_PER_SEEK {
            seek = Some(if ended > past { Revision::MAX } else { past + 1 });
        }
        last_key = key.clone();
        Ok(Some((key, version.filter(|it| it.modified.revision <= past))))
    };
    std::iter::from_fn(move || next().transpose())
}

/// The ranges of rows that a [`scan`] reads, apart from a deletion's.
pub fn rows_scanned(span: &Span, past: Option<Revision>) -> Vec<(Vec<u8>, Vec<u8>)> {
    let ended = past.map(|past| past_rows(span, past.saturating_add(1)));
    [current_rows(span)].into_iter().chain(ended).collect()
}

/// Those of a span's versions that ended at revision `first` or later, among others.
fn past_rows(span: &Span, first: Revision) -> (Vec<u8>, Vec<u8>) {
    let until = span.until.as_ref().map_or(vec![PAST + 1], |it| past_row(it, Stamp::default()));
    (past_row(&span.from, Stamp::first_of(first)), until)
}

/// The stamps of the changes to a span's keys from revision `first` on, which must not be compacted.
/// Each began a version or ended one, so no other key's changes are read. There is no answer if the
/// span's versions weigh more than `weight_left`.
pub fn stamps_in(
    state: &impl Read,
    span: &Span,
    first: Revision,
    weight_left: &mut usize,
) -> Result<Option<BTreeSet<Stamp>>, Fault> {
    let (from, until) = past_rows(span, first);
    let past = state.skim(&from, Some(&until)).map(|row| {
        let (row, version) = row?;
        let (key, ended) = parse_past_row(&row)?;
        Ok((key, wire::decode::<Version>(&version)?, Some(ended)))
    });
    let current = Version::all_stored(state, span).map(|row| row.map(|(key, it)| (key, it, None)));
    let mut stamps = BTreeSet::new();
    for row in current.chain(past) {
        let (key, version, ended) = row?;
        *weight_left = weight_left.saturating_sub(weight(key.len()));
        if *weight_left == 0 {
            return Ok(None);
        }
        stamps
            .extend([version.modified].into_iter().chain(ended).filter(|it| it.revision >= first));
    }
    Ok(Some(stamps))
}
