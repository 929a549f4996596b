//! The rows that one step of a background job is to visit.
//!
//! A range may pass any number of deleted rows, and replicas differ in how many. So one replica finds the
//! keys beforehand, outside apply, and the step's entry names them.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_types::wire;

use crate::replica::Levels;
use crate::state::WantedRows;
use crate::{Addressed, Fault, Read, Tag, Txn, View};

/// For one step, so that the commands behind it wait a few milliseconds.
const KEYS_MAX: usize = 1000;
const KEY_BYTES_MAX: usize = 512 << 10;
const VALUE_BYTES_MAX: usize = 1 << 20;
/// Of rows that the job does not want, so that other jobs get their turns.
const UNWANTED_BYTES_MAX: usize = 32 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobRows {
    keys: VecDeque<Bytes>,
    /// The first key after those, unless the range has ended.
    rest: Option<Bytes>,
    database: Option<Tag>,
}

impl JobRows {
    /// The first key that has not been visited.
    pub fn cursor(&self) -> Option<&Bytes> {
        self.keys.front().or(self.rest.as_ref())
    }

    /// Leaves all but the first key to later steps.
    pub fn keep_first(&mut self) {
        self.rest = self.keys.get(1).cloned().or(self.rest.take());
        self.keys.truncate(1);
    }

    pub(crate) fn look_ahead(&self, wanted: &mut WantedRows) {
        if let Some(database) = self.database {
            self.keys.iter().for_each(|key| wanted.add(database, key));
        }
    }
}

/// For the step of a job that goes over a range of keys.
impl Txn {
    /// The next key, and its value as it is now. There is none once this step has done enough.
    pub fn next_job_row(&mut self) -> Result<Option<(Bytes, Bytes)>, Fault> {
        while !self.is_step_over()
            && let Some(key) = self.job_rows.as_mut().and_then(|rows| rows.keys.pop_front())
        {
            if let Some(value) = self.get(&key)? {
                return Ok(Some((key, value)));
            }
        }
        Ok(None)
    }

    /// Whether the job's last row has been taken.
    pub fn is_job_done(&self) -> bool {
        self.job_rows.as_ref().is_some_and(|rows| rows.cursor().is_none())
    }
}

impl Levels {
    /// *Slow.*
    pub fn find_job_rows(
        &self,
        view: View,
        step: &Addressed,
        (from, until): (&[u8], &[u8]),
    ) -> Result<JobRows, Fault> {
        let (tag, command) = wire::decode_prefix(&step.0)?;
        let ((_, database), view) = (self.find(tag)?, view.of(tag));
        let is_wanted = database.machine.job_filter(command)?;
        let (mut keys, mut key_bytes, mut value_bytes, mut unwanted_bytes) =
            (VecDeque::new(), 0, 0, 0);
        for row in view.skim(from, Some(until)) {
            let (key, value) = row?;
            if keys.len() == KEYS_MAX
                || key_bytes >= KEY_BYTES_MAX
                || value_bytes >= VALUE_BYTES_MAX
                || unwanted_bytes >= UNWANTED_BYTES_MAX
            {
                return Ok(JobRows { keys, rest: Some(key), database: Some(tag) });
            } else if is_wanted(&key, &value) {
                (key_bytes, value_bytes) = (key_bytes + key.len(), value_bytes + value.len());
                keys.push_back(key);
            } else {
                unwanted_bytes += key.len() + value.len();
            }
        }
        Ok(JobRows { keys, rest: None, database: Some(tag) })
    }
}

/// Says whether a job wants the row with this key and this value.
pub(crate) type JobFilter = Box<dyn Fn(&[u8], &[u8]) -> bool>;
