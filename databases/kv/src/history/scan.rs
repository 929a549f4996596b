//! Finding the keys of a span, now or at a past revision, and their changes.

use std::collections::BTreeSet;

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
    let mut offer = |key: Bytes, version: Version| {
        let existed = past.is_none_or(|past| version.modified.revision <= past);
        if existed { visit(key, version) } else { Ok(()) }
    };
    let deletion =
        Deletion::load(state)?.filter(|it| past.is_none_or(|past| past >= it.next.revision));
    let mut offer_stored = |(key, version): (Bytes, Version)| {
        let is_hidden = deletion.as_ref().is_some_and(|it| it.hides(&key, &version));
        if is_hidden { Ok(()) } else { offer(key, version) }
    };
    if !span.is_one_key() {
        Version::all_stored(state, span).try_for_each(|row| offer_stored(row?))?;
    } else if let Some(version) = Version::stored(state, &span.from)? {
        offer_stored((span.from.clone(), version))?;
    }

    // Of a key's ended versions, only the first to end after `past` can have been there then.
    let Some(past) = past else { return Ok(()) };
    let (ends_later, (from, until)) = (Stamp::first_of(past + 1), past_rows(span, past + 1));
    let mut rows = state.skim(&from, Some(&until));
    let (mut last_key, mut repeats) = (Bytes::new(), 0);
    while let Some(row) = rows.next() {
        let (row, version) = row?;
        let (key, Stamp { revision: ended, .. }) = parse_past_row(&row)?;
        if ended > past {
            offer(key.clone(), wire::decode(&version).map_err(Fault::from)?)?;
        }
        repeats = if key == last_key { repeats + 1 } else { 0 };
        if repeats == ROWS_PER_SEEK {
            let next = if ended > past { Stamp::first_of(Revision::MAX) } else { ends_later };
            (rows, repeats) = (state.skim(&past_row(&key, next), Some(&until)), 0);
        }
        last_key = key;
    }
    Ok(())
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
