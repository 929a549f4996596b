//! Finding rows by their values in a global index.
//!
//! One read gives the entries, and a get gives each row, which counts only if it still has the values. The
//! usual look-up, of one row, makes both among its stream's other reads. The rest have a future each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use prost::Message;
use smallvec::SmallVec;
use stratum_access::{Keys, Permit};
use stratum_serving::{Served, Stamp, TurnNumber, last_hash_of_one_read};
use stratum_stack::{Dataset, DatasetId, Feature, View};
use stratum_table_api::pb::{self, Code, Failure, Value};
use stratum_table_api::shallow::RowsPage;

use crate::Table;
use crate::frontend::metering::Grouping;
use crate::frontend::plain_look_up::PlainLookUp;
use crate::frontend::reads::{Found, Read};
use crate::frontend::{Frontend, batch_get, checks, rights, translate};
use crate::state::cells::Cells;
use crate::state::features::LastFeatures;
use crate::state::global::entries::{Entries, ValueId, Wanted, are_joined_as, join};
use crate::state::global::{GlobalIndex, GlobalIndexId};
use crate::state::keys::{Address, Key};
use crate::state::page_rows;

/// After a unique value's row has changed twice between the two reads.
const PAUSE: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(crate) struct LookUp {
    pub table: DatasetId,
    pub wanted: Wanted,
    /// Only the node that the client called has these.
    pub name: Arc<str>,
    values: SmallVec<[u8; 48]>,
    pub came: TurnNumber,
    /// The unique index that this node's map has on these columns, and the value's key in that.
    claim: Option<(GlobalIndexId, Key)>,
}

/// What a look-up does after a read that did not answer it.
pub(crate) enum Next {
    Get(Read),
    Finish(BoxFuture<'static, Result<RowsPage, Failure>>),
}

impl LookUp {
    /// The request must have passed [`checks::request`].
    pub fn new(
        (table, indexes): (&Dataset, &[GlobalIndex]),
        request: pb::LookUpRequest,
        came: TurnNumber,
    ) -> Result<Self, Failure> {
        let pb::LookUpRequest { table: name, values, page: from, limit } = request;
        let (columns, values) = encode(values);
        let value = ValueId::of(&values);
        let unique =
            indexes.iter().find(|it| it.is_unique && it.columns == columns && from.is_empty());
        let claim = unique.map(|index| (index.id, value.claim_key(table.id, index.id)));
        let wanted =
            Wanted { columns: columns.into(), value, from: Bytes::new(), last_hash: 0, limit };
        let (name, values) = (name.into(), values.into());
        let mut look_up = Self { table: table.id, wanted, name, values, came, claim };
        look_up.go_to(table, from);
        let is_sound = (value.hash..=value.last_hash()).contains(&look_up.wanted.first_hash())
            && !(1..size_of::<u64>()).contains(&look_up.wanted.from.len());
        if is_sound { Ok(look_up) } else { Err(checks::not_a_page()) }
    }

    /// For another call, if it is for the same table and column.
    pub fn alike(&self, table: &Dataset, call: &PlainLookUp, came: TurnNumber) -> Option<Self> {
        let [column] = &self.wanted.columns[..] else { return None };
        if (table.id, call.column) != (self.table, column.as_bytes()) {
            return None;
        }
        let (value, columns) = (ValueId::of(call.value), self.wanted.columns.clone());
        let wanted = Wanted { columns, value, from: Bytes::new(), last_hash: 0, limit: call.limit };
        let claim =
            self.claim.as_ref().map(|&(index, _)| (index, value.claim_key(table.id, index)));
        let (name, values) = (self.name.clone(), SmallVec::from_slice(call.value));
        let mut alike = Self { table: table.id, wanted, name, values, came, claim };
        alike.go_to(table, Bytes::new());
        Some(alike)
    }

    /// As another node has it.
    pub fn forwarded(table: DatasetId, wanted: Wanted) -> Self {
        let (name, values, came, claim) = Default::default();
        Self { table, wanted, name, values, came, claim }
    }

    fn go_to(&mut self, table: &Dataset, from: Bytes) {
        self.wanted.from = from;
        let hashes = self.wanted.first_hash()..=self.wanted.value.last_hash();
        self.wanted.last_hash = last_hash_of_one_read(table, hashes);
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.values.len() + self.wanted.from.len()
    }

    pub fn claim_key(&self) -> Option<&[u8]> {
        self.claim.as_ref().map(|(_, key)| &key[..])
    }

    /// What [`Wanted::read`] would give, if the view lends that and has the index as the map does.
    pub fn lent_claim(&self, view: &View, features: &mut LastFeatures) -> Option<Entries> {
        let ((id, key), mut claim) = (self.claim.as_ref()?, None);
        let index = self.wanted.index_among(features.lent_by(view, self.table)?)?;
        if index.definition.id == *id && index.is_ready() {
            view.lend(key, |it| claim = Some(Entries::Unique(it.map(Bytes::copy_from_slice))));
        }
        claim
    }

    /// For a stored row, or a `Row` message.
    pub fn matches(&self, row: &[u8]) -> bool {
        let columns = self.wanted.columns.iter().map(String::as_str);
        are_joined_as(Cells::of(row).pick_encoded(columns), &self.values)
    }

    /// It has no `entries` if the row of its one entry has changed.
    pub(in crate::frontend) fn next(
        self: Arc<Self>,
        frontend: &Arc<Frontend>,
        permit: &Permit,
        entries: Option<Entries>,
    ) -> Next {
        let only = match &entries {
            Some(Entries::Unique(address)) => address.as_ref(),
            Some(Entries::Page { addresses, next: None }) if addresses.len() == 1 => {
                addresses.first()
            }
            _ => None,
        };
        match only.and_then(|address| self.readable(permit, address)) {
            Some(Address { partition, sort, .. }) => Next::Get(Read::holder(self, partition, sort)),
            None => Next::Finish(Box::pin(self.finish(frontend.clone(), permit.clone(), entries))),
        }
    }

    fn readable<'a>(&self, permit: &Permit, address: &'a [u8]) -> Option<Address<'a>> {
        let may_read = |it: &Address| rights::may_read(permit, &self.name, Keys::One(it.partition));
        Address::parse(address).ok().filter(may_read)
    }

    async fn finish(
        mut self: Arc<Self>,
        frontend: Arc<Frontend>,
        permit: Permit,
        mut entries: Option<Entries>,
    ) -> Result<RowsPage, Failure> {
        let (served, host) = (frontend.served.by(permit.account()), &frontend.host);
        let (deadline, columns) = (host.now() + served.patience() / 2, self.wanted.columns.clone());
        let limit = page_rows(self.wanted.limit as usize);
        while host.now() < deadline {
            let found = match entries.take() {
                Some(entries) => Found::Entries(Box::new(entries)),
                None => served.read(Read::entries(self.clone())).await.map_err(translate)?,
            };
            let Found::Entries(found) = found else { break };
            match *found {
                Entries::NoIndex => {
                    let why =
                        format!("the table has no global index on just {columns:?}; create one");
                    return Err(Code::Invalid.because(why));
                }
                Entries::NotReady => {
                    let why =
                        format!("the global index on {columns:?} is being built; retry later");
                    return Err(Code::Refused.because(why));
                }
                Entries::Unique(address) => {
                    let (rows, asked) =
                        self.get(&frontend, &permit, address.as_slice(), limit).await?;
                    if rows.len() == asked.count {
                        return Ok(RowsPage { rows: rows.into_values().collect(), next: None });
                    }
                    // Another row may have been given the value in the same transaction.
                    host.mark("global_index.looked_again");
                    host.sleep(PAUSE).await;
                }
                Entries::Page { addresses, next } => {
                    let (rows, asked) = self.get(&frontend, &permit, &addresses, limit).await?;
                    let after = |at: usize| self.position_after(&addresses[at]);
                    let next = asked.rest.map(|at| after(at - 1)).or(next);
                    // A page's token is made from a row in it, so it tells of none that is hidden.
                    let last = rows.last_key_value().map(|(&at, _)| after(at));
                    let (Some(from), None) = (next.clone(), &last) else {
                        let mut next = next.and(last);
                        if served.common_format().has(Feature::LookUpPagesAreStamped) {
                            next = next.map(|it| stamp_of(&served, self.table).cursor(&it));
                        }
                        return Ok(RowsPage { rows: rows.into_values().collect(), next });
                    };
                    let table = served.find_by_id(self.table).await.map_err(translate)?;
                    let look_up = Arc::make_mut(&mut self);
                    look_up.go_to(&table, from);
                    // Many more may be hidden.
                    look_up.wanted.limit = 0;
                }
            }
        }
        Err(Code::Refused
            .because("the look-up found only rows that had changed or are hidden; retry"))
    }

    fn position_after(&self, address: &[u8]) -> Bytes {
        [self.wanted.value.position_for(address), vec![0]].concat().into()
    }

    /// Those of the first rows that the caller may read and that still match, by their places in `addresses`.
    async fn get(
        &self,
        frontend: &Arc<Frontend>,
        permit: &Permit,
        addresses: &[Bytes],
        limit: usize,
    ) -> Result<(BTreeMap<usize, Bytes>, Asked), Failure> {
        let key = |(at, address): (usize, &Bytes)| {
            let Address { partition, sort, .. } = self.readable(permit, address)?;
            Some((
                at,
                pb::Key { partition: address.slice_ref(partition), sort: address.slice_ref(sort) },
            ))
        };
        let (places, mut keys): (Vec<_>, Vec<_>) =
            addresses.iter().enumerate().filter_map(key).unzip();
        keys.truncate(limit);
        let request = pb::BatchGetRequest { table: self.name.to_string(), keys };
        let results = batch_get::answer(frontend.clone(), permit.clone(), request, Grouping::LetIn)
            .await?
            .results;
        // The gets went by name. IDs are never used twice, so if this one stands they all went to it.
        if frontend.served.known(&self.name).is_none_or(|it| it.id != self.table) {
            return Err(Code::Refused.because("the table was dropped during the look-up; retry"));
        }
        let asked = Asked { count: results.len(), rest: places.get(results.len()).copied() };
        let rows = places.into_iter().zip(results.into_iter().map(|result| result.row));
        Ok((rows.filter(|(_, row)| self.matches(row)).collect(), asked))
    }
}

pub(crate) fn stamp_of(served: &Served<Table>, table: DatasetId) -> Stamp {
    Stamp::of(served.cluster(), table, "look-up")
}

/// Leaves only the position in the request's page. One from before format 9 has no stamp.
pub(crate) fn take_stamp(request: &mut pb::LookUpRequest) -> Option<Stamp> {
    let (position, stamp) = Stamp::split_from(&request.page)?;
    request.page = request.page.slice_ref(position);
    Some(stamp)
}

/// For a page that does not fit this node's map. It may be the map that is out of date.
pub(crate) async fn refuse_page(served: &Served<Table>, name: &str, stamp: Stamp) -> Failure {
    match served.find_latest(name).await {
        Ok(Some(table)) if stamp == stamp_of(served, table.id) => {
            Code::Refused.because("this node had not heard of the page's table; retry")
        }
        Ok(_) => translate(Stamp::misfit(name)),
        Err(why) => translate(why),
    }
}

struct Asked {
    count: usize,
    /// The first that there was no room for. It is never the first of all.
    rest: Option<usize>,
}

fn encode(values: BTreeMap<String, Value>) -> (Vec<String>, Vec<u8>) {
    let joined = join(values.values().map(|value| Some(value.encode_to_vec())));
    (values.into_keys().collect(), joined.unwrap_or_default())
}
