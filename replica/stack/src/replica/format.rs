//! The version of what a store holds, and of what applying an entry does to it.
//!
//! It is a row of the store, so it travels with snapshots, splits and backups. A store without that
//! row is in the first format. It is raised by an entry of the log, so every replica changes at one
//! position, one that cannot follow stops there, and earlier entries replay as they always did.

use serde::{Deserialize, Serialize};

use super::{Condition, Replica, Shared};
use crate::entry::unreadable;
use crate::state::FORMAT;
use crate::{Fault, LayerTxn, Read, View};

/// Whatever changes the writes, the reply or the metered work of an entry that an earlier build
/// could have logged must do so only from a new format on, as a [`Feature`](crate::Feature).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    #[default]
    First,
    Second,
    Third,
    Fourth,
    Fifth,
    Sixth,
    Seventh,
    Eighth,
    Ninth,
}

impl Format {
    pub const NEWEST: Self = Self::Ninth;
    /// That of the last release, which is the only one that can run beside this one.
    pub const PREVIOUS: Self = Self::Eighth;
    /// The oldest in which this release logs entries. A shard in an earlier format is raised to it by
    /// its next entry, so only code that applies entries has to know the earlier ones.
    pub const OLDEST_LOGGED: Self = Self::Seventh;
    pub const ALL: [Self; 9] = [
        Self::First,
        Self::Second,
        Self::Third,
        Self::Fourth,
        Self::Fifth,
        Self::Sixth,
        Self::Seventh,
        Self::Eighth,
        Self::Ninth,
    ];

    /// The format with this number, or the newest that this build has below it.
    pub fn at_most(number: u32) -> Self {
        Self::ALL.into_iter().rfind(|it| it.number() <= number).unwrap_or_default()
    }

    pub fn number(self) -> u32 {
        self as u32 + 1
    }

    /// What a node announces.
    pub fn name(self) -> String {
        format!("format {}", self.number())
    }
}

impl Shared {
    /// An entry that is proposed after this call is applied in this format, or a later one.
    pub fn format(&self) -> Format {
        self.shown_format().max(self.agreed_format())
    }

    /// What the shard is in, or is raised to by this replica's next entry.
    fn agreed_format(&self) -> Format {
        self.log.cluster_format().max(Format::OLDEST_LOGGED).min(*self.newest_format.lock())
    }

    fn shown_format(&self) -> Format {
        match self.status.borrow().condition() {
            Condition::Playing(view) => view.format(),
            _ => Format::First,
        }
    }
}

impl Replica {
    /// A command that is proposed after this call is applied in this format, or a later one.
    pub fn format(&self) -> Format {
        self.shared.format()
    }

    pub(super) fn stored_format(&self, player: &View) -> Result<Format, Fault> {
        let newest = *self.shared.newest_format.lock();
        let number = player.get_value(FORMAT)?.unwrap_or(Format::First.number());
        let format = Format::ALL.into_iter().find(|it| it.number() == number && *it <= newest);
        format.ok_or_else(|| {
            Fault::Fatal(format!(
                "its store is in format {number}, and this program reads up to {}; upgrade this node",
                newest.number()
            ))
        })
    }

    /// What the next entry raises the shard to. The first format raises nothing, and takes no bytes.
    pub(super) fn format_to_raise(&self) -> Format {
        let agreed = self.shared.agreed_format();
        if agreed > self.shared.shown_format() { agreed } else { Format::First }
    }

    pub(super) fn raise_format(&self, txn: &mut LayerTxn, format: Format) -> Result<(), Fault> {
        if format > txn.format() {
            if format > *self.shared.newest_format.lock() {
                return Err(unreadable("it is in a newer format"));
            }
            txn.set_format(format);
        }
        Ok(())
    }
}
