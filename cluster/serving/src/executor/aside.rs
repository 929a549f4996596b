//! What the executor has other threads do.

use std::collections::VecDeque;

use futures::FutureExt;
use futures::future::Either;
use stratum_host::Instant;
use stratum_stack::{BriefReader, Database, Failure, Handle, HeldView, Place, View};

use super::{Group, Read, Source, Stage, Work, failure_of};
use crate::limits::{late, over_budget};
use crate::warming::ColdReads;
use crate::{Kind, Served};

/// Fewer would wait less for each other, and cost more hand-offs.
const COLD_READS_A_THREAD: usize = 8;

pub(crate) enum Aside<D: Database, W> {
    Cold(Group<D, W>),
    Long(Handle<D>, HeldView, Read<W>),
    /// One read, and a place of its that a transaction holds.
    Held(Group<D, W>, Place),
}

pub(crate) enum Back<D: Database, W: Work> {
    /// With whether the rows were read, or the disk is overloaded.
    Warmed(Group<D, W>, Result<bool, Failure>),
    Long(Read<W>, Result<W::Output, Failure>),
    Released(Group<D, W>, Result<(), Failure>),
}

impl<D: Database, W: Work> Aside<D, W> {
    /// Gives one for each thread that is to warm these reads of `group`.
    pub(super) fn cold(
        group: &Group<D, W>,
        reads: VecDeque<Read<W>>,
    ) -> impl Iterator<Item = Self> + use<D, W> {
        let mut cold = (!reads.is_empty()).then(|| group.with(Stage::Warmed, reads));
        std::iter::from_fn(move || cold.as_mut()?.take(COLD_READS_A_THREAD).map(Self::Cold))
    }

    pub(super) fn long(group: &Group<D, W>, view: View, read: Read<W>) -> Self {
        let held = match &group.source {
            Source::From(_) | Source::PastIntent(_) => group.replica.hold(view),
            Source::Exactly(held) => held.clone(),
        };
        Self::Long(group.replica.clone(), held, read)
    }

    /// The disk may hang, so only a caller with a deadline of its own may give none.
    pub fn start(
        self,
        served: Served<D>,
        deadline: Option<Instant>,
    ) -> impl Future<Output = Back<D, W>> + Send {
        match self {
            Self::Cold(group) => {
                let first = &group.reads[0].work;
                let reads = ColdReads {
                    kind: Kind::of_read(first.gives_way(None)),
                    count: group.reads.len(),
                    arrived: group.arrived(served.host().now()),
                    must_wait: first.must_wait(),
                };
                let warming = served.warm(reads, warmer(&group)).map(Ok);
                Either::Left(
                    async move { Back::Warmed(group, by(&served, deadline, warming).await) },
                )
            }
            Self::Long(replica, view, read) => Either::Right(Either::Left(async move {
                let reading = read_long(&served, &replica, view, &read.work);
                let answer = by(&served, deadline, reading).await;
                Back::Long(read, answer)
            })),
            Self::Held(mut group, place) => Either::Right(Either::Right(Box::pin(async move {
                let Source::From(barrier) = group.source else {
                    unreachable!("no other read is held")
                };
                let released = match group.reads[0].work.reads_up_to() {
                    Some(_) => served.until_released(&group.replica, place, barrier).await,
                    None => {
                        served.until_readable(&group.replica, place, barrier).await.map(|from| {
                            group.source = from.map_or(Source::From(barrier), Source::PastIntent);
                        })
                    }
                };
                Back::Released(group, released)
            }))),
        }
    }
}

async fn by<D: Database, T>(
    served: &Served<D>,
    deadline: Option<Instant>,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    match deadline {
        Some(deadline) => served.until(deadline, work).await.ok_or_else(late)?,
        None => work.await,
    }
}

/// Brings the rows of a group into memory. Whatever goes wrong there is met again when its reads
/// are answered.
fn warmer<D: Database, W: Work>(group: &Group<D, W>) -> impl FnOnce() + Send + use<D, W> {
    let all = Vec::from_iter(group.reads.iter().map(|read| read.work.clone()));
    let (replica, source) = (group.replica.clone(), group.source.clone());
    move || {
        if let Ok(mut reader) = source.view(&replica).map(BriefReader::new) {
            all.iter()
                .for_each(|work| reader.warm(|view| work.run_contained(view, replica.host())));
        }
    }
}

/// It ends on its thread whether or not this is polled, so that is where its output is charged.
async fn read_long<D: Database, W: Work>(
    served: &Served<D>,
    replica: &Handle<D>,
    view: HeldView,
    work: &W,
) -> Result<W::Output, Failure> {
    let (account, work, host) = (served.account.clone(), work.clone(), served.host().clone());
    let charged = move |view: &View| {
        let charge = |found| account.try_hold(work.bytes_of(&found, view)).map(|it| (found, it));
        work.run_contained(view, &host).map(charge)
    };
    let found = replica.query_at_length(served.client, view, charged).await?;
    Ok(found.map_err(|abort| failure_of(abort, replica))?.map_err(over_budget)?.0)
}
