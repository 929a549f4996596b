//! All that a frontend needs of a replica, as values. So the replica may be this node's, or be at the
//! other end of a [gateway](super::gateway)'s stream.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_serving::stream::Broken;
use stratum_types::wire::{self, Wire};
use tonic::Status;

use super::local::{Local, Propose, ReadTotals};
use super::{
    Frontend, PATIENCE, Route, cluster, keys, lease_rights, leases, pages, probes, token_clock,
    watch,
};

/// A gateway may ask it of several replicas in turn, and any of them may answer late.
pub(super) trait Question: Wire + Sync {
    type Answer: Wire;
    /// How long a gateway waits. It outlasts the replica's own wait, so that the replica says what is wrong.
    const PATIENCE: Duration = PATIENCE.saturating_add(Duration::from_millis(300));
    /// Whether an answer may be dropped for want of memory.
    const IS_READ: bool = true;
    /// Whether a renewal waits for it. It and its answer are small, and pass all others and the news.
    const IS_CONTROL: bool = false;

    fn answer(self, local: &Local) -> impl Future<Output = Result<Self::Answer, Status>> + Send;
}

pub(super) trait Numbered: Question {
    /// The kind of its record in a stream, so it never changes.
    const KIND: u8;
}

/// An answer or a [`Status`], as it goes down a stream.
pub(super) type Outcome<T> = Result<T, (i32, String)>;

pub(super) struct Answering {
    pub is_read: bool,
    pub is_control: bool,
    pub encoded: BoxFuture<'static, Vec<u8>>,
}

impl Answering {
    pub fn new<Q: Question>(question: Q, local: Local) -> Self {
        let answering = async move { encode_outcome(question.answer(&local).await) };
        Self { is_read: Q::IS_READ, is_control: Q::IS_CONTROL, encoded: answering.boxed() }
    }
}

pub(super) fn encode_outcome<T: Wire>(outcome: Result<T, Status>) -> Vec<u8> {
    let outcome: Outcome<T> = outcome.map_err(|it| (it.code().into(), it.message().into()));
    let mut encoded = Vec::new();
    wire::encode_into(&outcome, &mut encoded);
    encoded
}

macro_rules! questions {
    ($($kind:literal => $question:ty,)+) => {
        $(impl Numbered for $question {
            const KIND: u8 = $kind;
        })+

        impl Answering {
            pub fn of_record(kind: u8, body: &[u8], local: Local) -> Result<Self, Broken> {
                match kind {
                    $($kind => Ok(Self::new::<$question>(wire::decode_message(body)?, local)),)+
                    _ => Err(Broken),
                }
            }
        }
    };
}

// The first few kinds are those of `records::up`.
questions! {
    8 => Propose,
    9 => ReadTotals,
    10 => keys::Range,
    11 => keys::ReadOnlyTxn,
    12 => keys::AwaitDeletion,
    13 => pages::FirstKeys,
    14 => leases::AwaitRevocation,
    15 => leases::Renew,
    16 => leases::TimeToLive,
    17 => leases::Exists,
    18 => leases::List,
    19 => lease_rights::Unowned,
    20 => lease_rights::Unwritable,
    21 => watch::Start,
    22 => watch::History,
    23 => watch::AwaitNews,
    24 => cluster::Members,
    25 => cluster::ReplicaStatus,
    26 => cluster::IsOutOfSpace,
    27 => probes::CheckServing,
    28 => token_clock::ReadTime,
    29 => token_clock::IssueToken,
    30 => token_clock::TokenAge,
}

impl Frontend {
    pub(super) async fn ask<Q: Numbered>(&self, question: Q) -> Result<Q::Answer, Status> {
        match &self.route {
            Route::Direct(local) => question.answer(local).await,
            Route::Gateway(gateway, served) => {
                Box::pin(gateway.ask(served.account(), question)).await
            }
        }
    }
}
