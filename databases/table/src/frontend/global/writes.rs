//! A write or a transaction that may change a global index.
//!
//! Its moves are foreseen, and it is sent with the edits of their entries as further parts. If the rows or
//! the claims have changed meanwhile, it fails as `Outdated`, and is planned again. Every answer comes through
//! the first part's session, since an earlier try may have had other parts, or none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use stratum_layers::fencing::{Fence, ShardLocal};
use stratum_serving::{PARTS_MAX, Served, Transacted, Transacting};
use stratum_stack::FailureKind::{Outdated, OverBudget, Overloaded};
use stratum_stack::{Answer, Attachments, DatasetId, Failure, Place, digest_of};

use crate::frontend::Tables;
use crate::state::global::entries::{Claim, Edit, EntryChange, ValueId};
use crate::state::global::moves::{Forecast, Foreseen, Move, Obstacle, Plan, digest_of_moves};
use crate::state::global::{GlobalIndex, GlobalIndexId};
use crate::{Command, Table};

/// Before the third try. It then doubles.
const PAUSE_MIN: Duration = Duration::from_millis(4);
const PAUSE_MAX: Duration = Duration::from_millis(100);

/// What goes with a transaction's parts.
#[derive(Clone, Default)]
pub(crate) struct Terms {
    pub attachments: Attachments,
    /// For the other parts in the first's table.
    pub fence: Option<Fence>,
    pub may_reorder: bool,
    /// A quota's.
    pub refusal: Option<Failure>,
}

impl Terms {
    pub(crate) fn begin<'a>(
        &self,
        served: &'a Served<Table>,
        parts: impl IntoIterator<Item = Command>,
    ) -> Transacting<'a, Table> {
        let mut parts = parts.into_iter();
        let first = served.transact(parts.next().expect("a transaction has a part"));
        let all = parts.fold(first, Transacting::and).with_all(self.attachments.clone());
        // A higher token may have been shown only to another part's shard.
        let guards = self.fence.clone().map(ShardLocal).into_iter();
        let all = guards.fold(all, Transacting::guarding_others);
        all.may_reorder(self.may_reorder).unless_refused(self.refusal.clone())
    }
}

/// Whether it could change any of these.
pub(crate) fn minds(indexes: &[GlobalIndex], write: &Command) -> bool {
    let mut changes = write.mutations().iter().filter_map(|it| it.change.as_ref());
    !indexes.is_empty() && changes.any(|change| indexes.iter().any(|index| index.minds(change)))
}

/// The rows that give up one value of a unique index, and those that take it.
#[derive(Default)]
struct Claimants {
    leaving: Vec<Bytes>,
    coming: Vec<Bytes>,
}

/// What is to go with the client's parts.
#[derive(Default)]
struct Consequences {
    edits: BTreeMap<Place, Vec<Edit>>,
    obstacle: Option<Obstacle>,
}

impl Tables {
    /// Like [`Served::propose`], for a table that may have global indexes.
    pub(crate) async fn write(
        &self,
        write: Command,
        attachments: Attachments,
    ) -> Result<Answer<Table>, Failure> {
        Ok(match self.transact(vec![write], Terms { attachments, ..Terms::default() }).await? {
            Transacted::Applied(mut replies) => Ok(replies.swap_remove(0)),
            Transacted::Rejected { rejection, .. } => Err(rejection),
            Transacted::Reorder { .. } => unreachable!("it was not asked for"),
        })
    }

    /// Like [`Served::transact`], for writes to tables that may have global indexes. The entries' replies come last.
    pub(crate) async fn transact(
        &self,
        writes: Vec<Command>,
        mut terms: Terms,
    ) -> Result<Transacted<Table>, Failure> {
        let (host, writes) = (self.0.host(), Vec::from_iter(writes.into_iter().map(Arc::new)));
        let (deadline, mut pause) = (host.now() + self.0.patience() / 2, Duration::ZERO);
        loop {
            match self.try_once(&writes, &terms, pause.is_zero()).await {
                // The first try has only guessed the claims, so its failure says nothing of other writes.
                Err(why) if why.kind == Outdated && !pause.is_zero() && host.now() >= deadline => {
                    let why = "other writes keep changing these indexed rows or values; back off";
                    return Err(Overloaded.because(why));
                }
                Err(why) if why.kind == Outdated => {
                    host.mark("global_index.planned_again");
                    host.sleep(host.jitter(pause)).await;
                    pause = (2 * pause).clamp(PAUSE_MIN, PAUSE_MAX);
                }
                // An entry cannot be first.
                Ok(Transacted::Reorder { part }) if part >= writes.len() => {}
                outcome => return outcome,
            }
            terms.may_reorder = false;
        }
    }

    async fn try_once(
        &self,
        writes: &[Arc<Command>],
        terms: &Terms,
        guesses_claims: bool,
    ) -> Result<Transacted<Table>, Failure> {
        let forecasts = match try_join_all(writes.iter().map(|it| self.foresee(it))).await {
            Err(why) if why.kind == OverBudget => None,
            forecasts => Some(forecasts?),
        };
        let forecasts = forecasts.filter(|all| {
            writes.len() + all.iter().map(|(_, it)| it.moves.len()).sum::<usize>() <= PARTS_MAX
        });
        if let ([write], None, Some([(_, foreseen)])) =
            (writes, &terms.refusal, forecasts.as_deref())
            && foreseen.moves.is_empty()
        {
            let plain = self.0.propose(Command::clone(write)).with_all(terms.attachments.clone());
            return Ok(match plain.await? {
                Ok(reply) => Transacted::Applied(vec![reply]),
                Err(rejection) => Transacted::Rejected { part: 0, rejection },
            });
        }
        let consequences = match &forecasts {
            Some(all) => Some(self.consequences(all, guesses_claims).await?),
            None => None,
        };
        let consequences = consequences.filter(|it| writes.len() + it.edits.len() <= PARTS_MAX);
        let decider = writes[0].place().map(|place| place.dataset);
        let plan = |write: &Command, table, moves: &[Move], obstacle| {
            let has_foreign_decider = table != decider && !moves.is_empty();
            let (request, moves) = (digest_of::<Table>(write), digest_of_moves(moves));
            write.clone().planned(Plan { request, moves, obstacle, has_foreign_decider })
        };
        let edit = |(place, edits): (Place, _)| Command::EditEntries {
            place,
            edits,
            has_foreign_decider: Some(place.dataset) != decider,
        };
        let parts = match forecasts.zip(consequences) {
            Some((forecasts, Consequences { edits, mut obstacle })) => {
                let own = (writes.iter().zip(&forecasts)).map(|(write, (table, it))| {
                    plan(write, Some(*table), &it.moves, obstacle.take())
                });
                Vec::from_iter(own.chain(edits.into_iter().map(edit)))
            }
            None => vec![plan(&writes[0], decider, &[], Some(Obstacle::TooManyEntries))],
        };
        let others = Vec::from_iter(writes[1..].iter().map(|it| Command::clone(it)));
        terms.begin(&self.0, parts).in_place_of(&others).await
    }

    async fn foresee(&self, write: &Arc<Command>) -> Result<(DatasetId, Foreseen), Failure> {
        let table = write.place().expect("a write has a place").dataset;
        Ok((table, self.0.read(Forecast(write.clone())).await?))
    }

    async fn consequences(
        &self,
        forecasts: &[(DatasetId, Foreseen)],
        guesses_claims: bool,
    ) -> Result<Consequences, Failure> {
        let mut all = Consequences::default();
        let mut claims = BTreeMap::<(DatasetId, GlobalIndexId, ValueId), Claimants>::new();
        for &(table, Foreseen { ref moves, .. }) in forecasts {
            for &Move { index, is_unique, ref address, from, to } in moves {
                for (value, comes) in [(from, false), (to, true)] {
                    let (Some(value), row) = (value, address.clone()) else { continue };
                    if is_unique {
                        let rows = claims.entry((table, index, value)).or_default();
                        if comes { &mut rows.coming } else { &mut rows.leaving }.push(row);
                    } else {
                        let change = if comes { EntryChange::Add } else { EntryChange::Remove };
                        all.add(table, Edit { index, value, change: change(row) });
                    }
                }
            }
        }
        let holders =
            claims.iter().map(async |(&(table, index, value), rows)| match guesses_claims {
                true => Ok(rows.leaving.first().cloned()),
                false => self.0.read(Claim { table, index, value }).await,
            });
        let holders = try_join_all(Vec::from_iter(holders)).await?;
        for (((table, index, value), rows), was) in claims.into_iter().zip(holders) {
            // A claim that stays as it is has a part too, or the builder could add it meanwhile.
            let edit = |becomes| Edit {
                index,
                value,
                change: EntryChange::Claim { was: was.clone(), becomes },
            };
            let mut holders = rows.coming;
            holders.extend(was.clone().filter(|it| !rows.leaving.contains(it)));
            holders.dedup();
            if holders.len() > 1 {
                // It is held as it was read, so that the answer is true when it is given.
                let mut indexes = forecasts.iter().flat_map(|(_, it)| &it.indexes);
                let columns = indexes.find(|it| it.id == index).map(|it| it.columns.clone());
                let obstacle = Some(Obstacle::Duplicate(columns.unwrap_or_default()));
                all = Consequences { edits: BTreeMap::new(), obstacle };
                all.add(table, edit(was.clone()));
                break;
            }
            all.add(table, edit(holders.pop()));
        }
        Ok(all)
    }
}

impl Consequences {
    fn add(&mut self, dataset: DatasetId, edit: Edit) {
        self.edits.entry(Place { dataset, hash: edit.hash() }).or_default().push(edit);
    }
}
