//! What every shard of a dataset is told alike: its settings, and in the end that it is dropped.
//!
//! The stack keeps the newest [`Configuration`] that a shard has had, and ignores older ones. So
//! any node may send one, any number of times and in any order, and the shards end up the same.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stratum_types::wire::{self, Wire};

use crate::{
    Applied, Database, DatasetId, Entry, Failure, FailureKind, Fault, Handle, Layer, LayerTxn,
    Proposal, Read, Tag, View,
};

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
            // A command that failed is sent again, so this must change nothing either. But one
            // that an operator skipped counts as done, or it would come back and halt the shard.
            let outcome = rest.apply(txn)?;
            if outcome.is_err() && outcome != crate::skip::refusal() {
                return Ok(outcome);
            }
            txn.put_value(&dataset.0.to_be_bytes(), &new);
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
        let mut proposal = Proposal::of_command::<D>(&command, Some(dataset));
        proposal.wrap::<Configurations>(&Header { dataset, configuration });
        let answer = self.submit(proposal).await?;
        wire::decode(&answer).map_err(|why| FailureKind::OutcomeUnknown.because(why.to_string()))
    }
}
