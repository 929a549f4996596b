//! What an import from etcd means to this database.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_import::{Deferred, Importable, Phase, Rows, Step};
use stratum_stack::{Abort, Addressed, Fault, Feature, Read, Txn};

use super::{Command, Edit, Event, Kv};
use crate::Refusal;
use crate::history::{Change, Deletion, Lease, Staged, Stamp};
use crate::history::{KEY_BYTES_MAX, TTL_SECONDS_MAX, Totals, Version};

/// Leaves room to count on.
const NUMBER_MAX: i64 = 1 << 53;

/// Under etcd's names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Key {
        key: Bytes,
        value: Bytes,
        create_revision: i64,
        mod_revision: i64,
        version: i64,
        lease: i64,
    },
    Lease {
        id: i64,
        ttl_seconds: i64,
    },
}

impl Totals {
    /// Every read for a client must pass this.
    pub(crate) fn check_is_open(&self) -> Result<(), Refusal> {
        self.import.map_or(Ok(()), |_| Err(Refusal::Importing))
    }

    pub(super) fn check_takes(&self, command: &Command) -> Result<(), Refusal> {
        match command {
            Command::Import(_) | Command::Sweep => Ok(()),
            // A lease's expiry comes only once.
            Command::Revoke(_) | Command::Detach { .. } if self.import == Some(Phase::Opening) => {
                Ok(())
            }
            _ => self.check_is_open(),
        }
    }
}

impl Importable for Kv {
    type Record = Record;

    fn command_for(step: Step<Record>) -> Command {
        Command::Import(step)
    }

    fn name_of(record: &Record) -> String {
        match record {
            Record::Key { key, .. } => name_of(key),
            Record::Lease { id, .. } => format!("the lease {id:x}"),
        }
    }

    fn request_bytes(record: &Record) -> usize {
        let Record::Key { key, value, .. } = record else { return 0 };
        key.len() + value.len()
    }

    fn check(record: &Record) -> Result<(), &'static str> {
        match record {
            Record::Key { key, .. } if key.is_empty() || key.len() > KEY_BYTES_MAX => {
                Err("is empty, or has over 32 KiB")
            }
            Record::Key { create_revision, mod_revision, version, .. } => {
                let numbers = [create_revision, mod_revision, version];
                let are_possible = numbers.iter().all(|it| (1..NUMBER_MAX).contains(it));
                are_possible.then_some(()).ok_or("has an impossible revision or version")
            }
            Record::Lease { id, ttl_seconds: 1..=TTL_SECONDS_MAX } if *id != 0 => Ok(()),
            Record::Lease { .. } => Err("has an impossible ID or TTL"),
        }
    }

    fn token_of(record: &Record) -> u64 {
        match *record {
            Record::Key { create_revision, mod_revision, .. } => {
                create_revision.max(mod_revision).unsigned_abs()
            }
            Record::Lease { .. } => 0,
        }
    }

    fn obstacle(state: &impl Read) -> Result<Option<String>, Fault> {
        if Deletion::of_range(state)?.is_some() {
            return Ok(Some("it is still deleting keys".into()));
        }
        Ok(Staged::all(state, &[]).next().transpose()?.map(|(_, first)| match first {
            Staged::Key(key, _) => format!("it has {}", name_of(&key)),
            Staged::Lease(id, _) => format!("it has the lease {id:x}"),
        }))
    }

    fn staged(
        state: &impl Read,
        from: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Record), Fault>> {
        Staged::all(state, from).map(|row| {
            let (cursor, staged) = row?;
            let record = match staged {
                Staged::Key(key, it) => Record::Key {
                    key,
                    value: it.value(state)?,
                    create_revision: it.created,
                    mod_revision: it.modified.revision,
                    version: it.number,
                    lease: it.lease,
                },
                Staged::Lease(id, it) => Record::Lease { id, ttl_seconds: it.ttl_seconds },
            };
            Ok((cursor, record))
        })
    }
}

impl Rows for Edit<'_> {
    type Database = Kv;

    fn txn(&mut self) -> &mut Txn {
        self.txn
    }

    fn enter(&mut self, phase: Option<Phase>) -> Result<(), Fault> {
        self.totals.import = phase;
        Ok(())
    }

    fn stage(&mut self, serial: u32, record: Record) -> Result<Option<Deferred>, Abort<String>> {
        match record {
            Record::Key { key, value, create_revision, mod_revision, version, lease } => {
                if Version::stored(self.txn, &key)?.is_some() {
                    return Err(Abort::Rejected(format!("{} comes twice", name_of(&key))));
                }
                let version = Version {
                    created: create_revision,
                    modified: Stamp::imported(
                        mod_revision,
                        serial,
                        &self.totals,
                        self.txn.format(),
                    ),
                    number: version,
                    lease,
                    value_bytes: value.len(),
                };
                version.stage(self.txn, &mut self.totals, &key, value);
                Ok(None)
            }
            Record::Lease { id, ttl_seconds } => {
                Lease { ttl_seconds, client: None, owner: None }.save(self.txn, id);
                Ok(Some(Deferred::KeepAlive {
                    id: id.cast_unsigned(),
                    timeout: Duration::from_secs(ttl_seconds.unsigned_abs()),
                    on_expiry: Addressed::to::<Kv>(&Command::Revoke(id)),
                }))
            }
        }
    }

    fn unstage(&mut self, record: Record) -> Result<(), Fault> {
        match record {
            Record::Key { key, .. } => {
                if let Some(version) = Version::stored(self.txn, &key)? {
                    version.unstage(self.txn, &mut self.totals, &key);
                    if version.modified.may_be_shared() && self.txn.has(Feature::ImportsHaveOwnRows)
                    {
                        self.give_up_imported_history();
                    }
                }
            }
            Record::Lease { id, .. } => Lease::erase(self.txn, id),
        }
        Ok(())
    }

    /// The import is a revision with no changes, and all before it are compacted. A watcher that was
    /// up to date at the source goes on from that revision. One that had seen this store empty waits
    /// for an earlier one, so it is told to list again.
    fn go_on_after(&mut self, token: u64, records: u64) -> Result<(), Fault> {
        if self.txn.has(Feature::ImportsHaveOwnRows) {
            self.totals.records_imported += records;
        }
        let awaited = self.totals.revision + 1;
        self.totals.revision = token.cast_signed().max(awaited) + 1;
        self.compact_up_to(self.totals.revision);
        for revision in [awaited, self.totals.revision] {
            let stamp = Stamp::first_of(revision);
            let change = Change { stamp, key: Bytes::new(), before: None, after: None };
            self.events.push(Arc::new(Event { change, value: None }));
        }
        Ok(())
    }
}

impl Edit<'_> {
    /// For when the values of an earlier import may be gone. A store that was never compacted had none.
    fn give_up_imported_history(&mut self) {
        if (0..self.totals.revision).contains(&self.totals.compacted) {
            self.compact_up_to(self.totals.revision);
        }
    }
}

fn name_of(key: &[u8]) -> String {
    format!("the key \"{}\"", key[..key.len().min(200)].escape_ascii())
}
