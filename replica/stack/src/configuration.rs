//! What every shard of a dataset is told alike: its settings, and in the end that it is dropped.
//!
//! The stack keeps the newest [`Configuration`] that a shard has had, and ignores older ones. So
//! any node may send one, any number of times and in any order, and the shards end up the same.
//!
//! A loss can take a shard back to before a change that all others count on, such as a unique index. The map's
//! configuration is then [due](DueConfiguration) there.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_types::wire::{self, Wire};

use crate::{
    Applied, Database, DatasetId, Entry, Failure, FailureKind, Fault, Handle, Layer, LayerTxn,
    Place, Proposal, Read, Tag, View, WallTime, holds,
};

/// A change that waits for transactions is sent again this often, and keeps new ones out for so long.
const HELD_PAUSE: Duration = Duration::from_millis(20);
const CLOSED_FOR: Duration = Duration::from_secs(2);

/// A sharded database whose datasets have settings, or can be dropped.
///
/// Each shard applies these commands in its log's order, like any other. They must name no
/// [place](crate::Sharded::place_of), and a rejection counts as done: check settings before they are
/// changed. A split's child shard starts with whatever its parent had applied.
pub trait Configurable: Database {
    /// A new dataset has the default, and is given no command for it.
    type Settings: Wire + Default;

    /// The command that gives a shard new settings. A shard never gets older ones after newer, but
    /// it may skip some.
    fn configure(dataset: DatasetId, settings: Self::Settings) -> Self::Command;

    /// The last command that a shard gets for a dataset, apart from timers. It should delete the
    /// dataset's keys, [in steps](crate::Txn::is_step_over) if they may be many. From then on the shard
    /// owns none of the dataset's places, so the stack refuses its commands and reads.
    ///
    /// If those keys could be watched, the same steps should [trim](crate::ChangeLog::trim) the
    /// dataset's change log with no retention, until it is empty.
    fn discard(dataset: DatasetId) -> Self::Command;

    /// The highest value that a counter of any discarded dataset had on this shard. See
    /// [`begin_above`](Database::begin_above).
    fn highest_discarded(_view: &View) -> Result<u64, Fault> {
        Ok(0)
    }
}

/// Of two, the greater is the newer. So a drop is final.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Configuration {
    pub is_dropped: bool,
    /// Grows with each change. It is zero until the first.
    pub revision: u64,
    /// The database's [`Configurable::Settings`], encoded.
    pub settings: Vec<u8>,
}

impl Configuration {
    pub fn settings<D: Configurable>(&self) -> Result<D::Settings, Failure> {
        if self.revision == 0 {
            return Ok(D::Settings::default());
        }
        wire::decode(&self.settings).map_err(|why| {
            let why = format!("cannot read a dataset's settings ({why}); upgrade this node");
            FailureKind::Unavailable.because(why)
        })
    }
}

/// What the map had for a dataset as a shard went back. If that is newer than the shard's own, the shard stores it
/// along with the loss, and refuses the dataset's commands until its leader has had it applied. It cannot apply it
/// at once, since the transactions that the loss has revived must end first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DueConfiguration {
    pub database: Tag,
    pub dataset: DatasetId,
    pub configuration: Configuration,
}

/// The layer that keeps each dataset's configuration. Every stack has it.
pub(crate) struct Configurations;

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    dataset: DatasetId,
    configuration: Configuration,
}

impl Configurations {
    fn of(state: &impl Read, dataset: DatasetId) -> Result<Configuration, Fault> {
        Ok(state.get_value(&dataset.0.to_be_bytes())?.unwrap_or_default())
    }

    /// For a store that has gone back.
    pub(crate) fn note_due(txn: &mut LayerTxn, all: &[DueConfiguration]) -> Result<(), Fault> {
        txn.as_owner(const { Tag::of(Self::NAME) }, |txn| {
            let mut ownership = txn.ownership().clone();
            for due in all {
                let (own, key) = (Self::of(&**txn, due.dataset)?, due_key(due.dataset));
                let earlier = txn.get_value::<DueConfiguration>(&key)?.map(|it| it.configuration);
                if !own.is_dropped && due.configuration > own.max(earlier.unwrap_or_default()) {
                    txn.put_value(&key, due);
                    ownership.outdated.insert(due.dataset);
                }
            }
            if ownership != *txn.ownership() {
                txn.set_ownership(ownership);
            }
            Ok(())
        })
    }

    /// Lets the dataset's commands in again, if `applied` is as new as what was due.
    fn end_if_due(
        txn: &mut LayerTxn,
        dataset: DatasetId,
        applied: &Configuration,
    ) -> Result<(), Fault> {
        if txn.ownership().outdated.contains(&dataset)
            && (applied.is_dropped || *applied >= Self::due(&**txn, dataset)?.configuration)
        {
            let mut ownership = txn.ownership().clone();
            ownership.outdated.remove(&dataset);
            txn.set_ownership(ownership);
            txn.delete(&due_key(dataset));
        }
        Ok(())
    }

    fn due(state: &impl Read, dataset: DatasetId) -> Result<DueConfiguration, Fault> {
        let lost = || Fault::Damaged(format!("the configuration due for {dataset:?} is missing"));
        state.get_value(&due_key(dataset))?.ok_or_else(lost)
    }
}

fn due_key(dataset: DatasetId) -> [u8; 5] {
    let [a, b, c, d] = dataset.0.to_be_bytes();
    [a, b, c, d, b'd']
}

/// Of the time until which a dataset takes no new transactions.
fn closed_key(dataset: DatasetId) -> [u8; 5] {
    let [a, b, c, d] = dataset.0.to_be_bytes();
    [a, b, c, d, b'c']
}

impl LayerTxn {
    /// Fails for a command whose dataset has a configuration due. What was promised is applied all the same.
    #[inline]
    pub(crate) fn check_not_outdated(
        &self,
        place: impl FnOnce() -> Option<Place>,
    ) -> Result<(), Failure> {
        let ownership = self.ownership();
        let is_due = |place: Place| ownership.outdated.contains(&place.dataset);
        if ownership.is_outdated() && !self.is_promised && place().is_some_and(is_due) {
            let why = "the shard has gone back, and is taking up the newest settings; try again";
            return Err(FailureKind::Unavailable.because(why));
        }
        Ok(())
    }

    /// Whether a change of this dataset's settings, or its drop, waits for its transactions to end.
    pub fn is_closed(&mut self, dataset: DatasetId) -> Result<bool, Fault> {
        let read = |txn: &mut Self| txn.get_value::<WallTime>(&closed_key(dataset));
        let until = self.as_owner(const { Tag::of(Configurations::NAME) }, read)?;
        Ok(until.is_some_and(|until| self.now() < until))
    }
}

impl Layer for Configurations {
    const NAME: &'static str = "configurations";
    type Header = Header;

    /// `rest` is the database's command. The answer is the hashes that now have `new`, or newer.
    fn apply(
        &self,
        txn: &mut LayerTxn,
        Header { dataset, configuration: new }: Header,
        rest: Entry,
    ) -> Applied {
        let old = Self::of(&**txn, dataset)?;
        if new > old && !old.is_dropped {
            if txn.holds().is_some_and(|it| it.delay_change_of(dataset, new.is_dropped)) {
                let until = txn.now() + CLOSED_FOR;
                txn.put_value(&closed_key(dataset), &until);
                return Ok(Err(holds::held()));
            }
            // A command that failed is sent again, so this must change nothing either. But one
            // that an operator skipped counts as done, or it would come back and halt the shard.
            let outcome = rest.apply(txn)?;
            if outcome.is_err() && outcome != crate::skip::refusal() {
                return Ok(outcome);
            }
            txn.put_value(&dataset.0.to_be_bytes(), &new);
            if txn.get(&closed_key(dataset))?.is_some() {
                txn.delete(&closed_key(dataset));
            }
            Self::end_if_due(txn, dataset, &new)?;
            if new.is_dropped {
                let mut ownership = txn.ownership().clone();
                ownership.drop_dataset(dataset);
                txn.set_ownership(ownership);
            }
        }
        Ok(Ok(wire::encode(&txn.ownership().hashes_kept(dataset))))
    }
}

impl View {
    /// The newest that this shard has had for a dataset.
    pub fn configuration(&self, dataset: DatasetId) -> Result<Configuration, Fault> {
        Configurations::of(&self.clone().of(const { Tag::of(Configurations::NAME) }), dataset)
    }

    /// Those that this shard must apply before it takes their datasets' commands again.
    pub fn due_configurations(&self) -> Result<Vec<DueConfiguration>, Fault> {
        wire::declare_stored::<DueConfiguration>();
        let view = self.clone().of(const { Tag::of(Configurations::NAME) });
        self.ownership().outdated.iter().map(|&it| Configurations::due(&view, it)).collect()
    }
}

impl<D: Configurable> Handle<D> {
    /// Gives this shard a configuration, unless it has a newer one. Returns the hashes for which
    /// that is now done: all that the shard had not given away in a split. Set a deadline.
    pub async fn configure(
        &self,
        dataset: DatasetId,
        configuration: Configuration,
    ) -> Result<RangeInclusive<u64>, Failure> {
        let command = match configuration.is_dropped {
            true => D::discard(dataset),
            false => D::configure(dataset, configuration.settings::<D>()?),
        };
        // It keeps the highest priority, since a drop or a setting may be what frees a full disk.
        let header = Header { dataset, configuration };
        let answer = loop {
            let mut proposal = Proposal::of_command::<D>(&command, Some(dataset));
            proposal.wrap::<Configurations>(&header);
            match self.submit(proposal).await {
                Err(Failure { kind: FailureKind::Held, .. }) => self.host().sleep(HELD_PAUSE).await,
                outcome => break outcome?,
            }
        };
        wire::decode(&answer).map_err(|why| FailureKind::OutcomeUnknown.because(why.to_string()))
    }
}
