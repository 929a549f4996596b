//! Beginning a [`Deletion`], and recording its changes a step at a time.

use std::sync::Arc;

use bytes::Bytes;
use stratum_layers::jobs::Job;
use stratum_layers::time::Timer;
use stratum_stack::{Addressed, Fault, Feature, View};

use super::{Command, Edit, Event, Kv, header};
use crate::Refusal::DeletionUnderWay;
use crate::history::{Change, Deletion, Lease, LeaseId, Span, Stamp, Version, current_rows, scan};
use crate::pb;
use crate::refusal::Checked;

/// So many are deleted in the ordinary way. Before the third format, they were also one step of a larger deletion.
const KEYS_AT_ONCE: usize = 2000;
const BOUND_BYTES_MAX: usize = 1024;
/// A lease's job has the eight bytes of its ID for a key, so no other key may be that long.
const JOB: &[u8] = b"large deletion";
const TIMER_IN_FIRST_FORMAT: &[u8; 8] = b"deletion";
const LEASE_OF_THAT_TIMER: LeaseId = LeaseId::from_be_bytes(*TIMER_IN_FIRST_FORMAT);

/// Whether [`Command::Resume`] has anything to do.
pub(crate) fn may_be_stuck(view: &View) -> Result<bool, Fault> {
    Ok(Deletion::of_range(view)?.is_some() || Lease::is_ending(view, LEASE_OF_THAT_TIMER)?)
}

impl Edit<'_> {
    /// Does nothing unless the deletion is large. It must be the whole of its command.
    pub(super) fn delete_if_large(
        &mut self,
        request: &pb::DeleteRequest,
    ) -> Checked<Option<pb::DeleteResponse>> {
        let span = Span::new(&request.key, &request.range_end);
        let has_long_bounds = request.key.len().max(request.range_end.len()) > BOUND_BYTES_MAX;
        if request.prev_kv || span.is_one_key() || has_long_bounds {
            return Ok(None);
        }
        let (is_busy, mut count) = (Deletion::of_range(self.txn)?.is_some(), 0);
        scan(self.txn, &span, None, |_, _| {
            count += 1;
            if is_busy && count > KEYS_AT_ONCE { Err(DeletionUnderWay.into()) } else { Ok(()) }
        })?;
        if count <= KEYS_AT_ONCE {
            return Ok(None);
        }
        let deletion = self.begin_deletion(span, 0);
        self.go_on_later(deletion.span.from.clone(), deletion);
        let (header, deleted) = (header(self.totals.revision), count as i64);
        Ok(Some(pb::DeleteResponse { header, deleted, prev_kvs: Vec::new() }))
    }

    /// Its one event stands for all of the revision, also for what this command has recorded already.
    pub(super) fn begin_deletion(&mut self, span: Span, lease: LeaseId) -> Deletion {
        let revision = self.next.revision;
        self.events.truncate(self.events.len() - self.next.index as usize);
        let change = Change { stamp: self.next, key: span.from.clone(), before: None, after: None };
        self.events.push(Arc::new(Event { change, value: None }));
        self.totals.revision = revision;
        if self.txn.has(Feature::LargeDeletionsAreUnsorted) {
            self.next = Stamp::first_unsorted_of(revision);
        }
        Deletion { span, next: self.next, lease }
    }

    pub(super) fn record_hidden(&mut self) -> Checked {
        let Some(mut deletion) = Deletion::of_range(self.txn)? else {
            self.txn.ask(Job::Cancel { key: Bytes::from_static(JOB) });
            return Ok(());
        };
        while let Some(row) = self.txn.next_job_row()? {
            let (key, version) = Version::from_row(row)?;
            match Deletion::of_lease(self.txn, version.lease)? {
                Some(mut earlier) if earlier.next < deletion.next => {
                    self.record_if_hidden(&mut earlier, key, version);
                    earlier.save(self.txn);
                }
                _ => self.record_if_hidden(&mut deletion, key, version),
            }
        }
        if self.txn.is_job_done() {
            self.put_off_sweep_of(&deletion);
            Deletion::erase_of_range(self.txn)
        } else {
            deletion.save(self.txn)
        }
        Ok(())
    }

    /// The step of earlier formats. In the third it hands the rest over to a job.
    pub(super) fn record_deletions(&mut self, from: Bytes) -> Checked {
        let Some(mut deletion) = Deletion::of_range(self.txn)? else { return Ok(()) };
        if self.txn.has(Feature::Jobs) {
            self.go_on_later(from, deletion);
            return Ok(());
        }
        let rest = Span { from, ..deletion.span.clone() };
        let (mut rows, mut has_all) = (Vec::new(), true);
        for row in Version::all_stored(self.txn, &rest) {
            rows.push(row?);
            if rows.len() > KEYS_AT_ONCE || (self.txn.is_step_over() && rows.len() > 1) {
                has_all = false;
                break;
            }
        }
        // The last of several is left for the next step, which learns whether there are more. The
        // first format leaves one in any case, and so never ends while new keys keep coming.
        let may_end = has_all && self.txn.has(Feature::KvDeletionIsOwnJob);
        let last = if may_end { rows.len() } else { rows.len().saturating_sub(1) };
        for (done, (key, version)) in rows.into_iter().enumerate() {
            if done > 0 && (done == last || self.txn.is_step_over()) {
                self.go_on_later(key, deletion);
                return Ok(());
            }
            self.record_if_hidden(&mut deletion, key, version);
        }
        Deletion::erase_of_range(self.txn);
        Ok(())
    }

    /// Both begin again at their first key, and pass over what is done.
    pub(super) fn resume(&mut self) -> Checked {
        self.txn.ask(Timer::Cancel { key: Bytes::from_static(TIMER_IN_FIRST_FORMAT) });
        if Lease::is_ending(self.txn, LEASE_OF_THAT_TIMER)? {
            self.detach_later(LEASE_OF_THAT_TIMER, Bytes::from_static(&[0]));
        }
        if let Some(deletion) = Deletion::of_range(self.txn)? {
            self.go_on_later(deletion.span.from.clone(), deletion);
        }
        Ok(())
    }

    /// A key's version, for a command that is about to change it.
    pub(super) fn version_to_change(&mut self, key: &Bytes) -> Checked<Option<Version>> {
        let Some(version) = Version::stored(self.txn, key)? else { return Ok(None) };
        if let Some(mut deletion) = Deletion::hiding(self.txn, key, &version)? {
            self.record_if_hidden(&mut deletion, key.clone(), version);
            deletion.save(self.txn);
            return Ok(None);
        }
        Ok(Some(version))
    }

    fn record_if_hidden(&mut self, deletion: &mut Deletion, key: Bytes, version: Version) {
        if deletion.hides(&key, &version) {
            Lease::move_key(self.txn, &key, version.lease, 0);
            let change = Change { stamp: deletion.next, key, before: Some(version), after: None };
            change.record(self.txn, &mut self.totals, Bytes::new());
            deletion.next.index += 1;
        }
    }

    fn go_on_later(&mut self, from: Bytes, deletion: Deletion) {
        deletion.save(self.txn);
        let key =
            if self.txn.has(Feature::KvDeletionIsOwnJob) { JOB } else { TIMER_IN_FIRST_FORMAT };
        let key = Bytes::from_static(key);
        if !self.txn.has(Feature::Jobs) {
            return Job::ask_for_next(
                self.txn,
                key,
                Addressed::to::<Kv>(&Command::Record { from }),
            );
        }
        let (from, until) = current_rows(&Span { from, ..deletion.span });
        let [from, until] = [from, until].map(|row| Bytes::copy_from_slice(&row));
        let step =
            Addressed::to::<Kv>(&Command::RecordHidden { deleted_at: deletion.next.revision });
        self.txn.ask(Job::Over { key, step, from, until });
    }
}
