//! What is wrong with a request whatever the state, in the order that etcd looks.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::Refusal::{self, *};
use crate::history::{KEY_BYTES_MAX, LeaseId, Span};
use crate::pb::compare::{Relation, Target};
use crate::pb::range_request::SortTarget;
use crate::pb::request_op::Request;
use crate::pb::{self, SortOrder};

/// Keeps a command and its answer well within the depth that protobuf is decoded to.
const NESTING_MAX: usize = 32;

/// The most that one request may have.
#[derive(Clone, Copy, Debug)]
pub struct RequestLimits {
    /// If it writes.
    pub bytes: usize,
    /// In each of a transaction's three lists.
    pub txn_ops: usize,
}

impl RequestLimits {
    /// etcd's defaults.
    pub const ETCD: Self = Self { bytes: 3 << 19, txn_ops: 128 };
    /// In all of a request's nested transactions. Every replica decodes them before any is metered.
    pub const OPS_IN_ALL_MAX: usize = 8192;

    /// As in etcd, a request that is only a little too large gets as far as being told so.
    pub(super) const fn message_bytes(self) -> usize {
        self.bytes + (512 << 10)
    }
}

pub(super) fn check(request: &Request, limits: RequestLimits) -> Result<(), Refusal> {
    check_form(request, limits.txn_ops, NESTING_MAX)?;
    if let Request::Txn(txn) = request {
        refuse_if(count_ops(txn) > RequestLimits::OPS_IN_ALL_MAX, TooManyOps)?;
        Writes::of(&txn.success).and(Writes::of(&txn.failure))?;
    }
    refuse_if(writes(request) && request.encoded_len() > limits.bytes, RequestTooLarge)
}

pub(super) fn check_range(range: &pb::RangeRequest) -> Result<(), Refusal> {
    check_span(&range.key, &range.range_end)?;
    let sort = SortOrder::try_from(range.sort_order).and(SortTarget::try_from(range.sort_target));
    refuse_if(sort.is_err(), InvalidSort)
}

pub(super) fn operations(txn: &pb::TxnRequest) -> impl Iterator<Item = &Request> {
    txn.success.iter().chain(&txn.failure).flat_map(|op| &op.request)
}

/// Whether any way through the request has a write on it.
pub(super) fn writes(request: &Request) -> bool {
    match request {
        Request::Range(_) => false,
        Request::Put(_) | Request::Delete(_) => true,
        Request::Txn(txn) => operations(txn).any(writes),
    }
}

/// Those to which either branch would attach a key.
pub(super) fn leases_in(txn: &pb::TxnRequest) -> Vec<LeaseId> {
    let leases = operations(txn).flat_map(|request| match request {
        Request::Put(put) if put.lease != 0 => vec![put.lease],
        Request::Txn(nested) => leases_in(nested),
        _ => Vec::new(),
    });
    leases.collect()
}

fn check_form(request: &Request, ops_left: usize, nesting_left: usize) -> Result<(), Refusal> {
    match request {
        Request::Range(range) => check_range(range),
        Request::Delete(delete) => check_span(&delete.key, &delete.range_end),
        Request::Put(put) => {
            check_span(&put.key, &[])?;
            refuse_if(put.ignore_value && !put.value.is_empty(), ValueProvided)?;
            refuse_if(put.ignore_lease && put.lease != 0, LeaseProvided)
        }
        Request::Txn(txn) => {
            let ops = txn.compare.len().max(txn.success.len()).max(txn.failure.len());
            refuse_if(ops > ops_left || nesting_left == 0, TooManyOps)?;
            txn.compare.iter().try_for_each(check_comparison)?;
            txn.success.iter().chain(&txn.failure).try_for_each(|op| {
                let nested = op.request.as_ref().ok_or(KeyNotFound)?;
                check_form(nested, ops_left - ops, nesting_left - 1)
            })
        }
    }
}

fn check_comparison(compare: &pb::Compare) -> Result<(), Refusal> {
    check_span(&compare.key, &compare.range_end)?;
    let kind = Relation::try_from(compare.relation).and(Target::try_from(compare.target));
    refuse_if(kind.is_err(), UnknownComparison)
}

/// The end of a range may be a key and one byte more.
fn check_span(key: &[u8], range_end: &[u8]) -> Result<(), Refusal> {
    refuse_if(key.is_empty(), EmptyKey)?;
    refuse_if(key.len().max(range_end.len().saturating_sub(1)) > KEY_BYTES_MAX, RequestTooLarge)
}

fn count_ops(txn: &pb::TxnRequest) -> usize {
    let count = |op: &Request| if let Request::Txn(it) = op { 1 + count_ops(it) } else { 1 };
    txn.compare.len() + operations(txn).map(count).sum::<usize>()
}

fn refuse_if(is_wrong: bool, refusal: Refusal) -> Result<(), Refusal> {
    if is_wrong { Err(refusal) } else { Ok(()) }
}

/// What a branch may write.
#[derive(Default)]
struct Writes<'a> {
    puts: BTreeSet<&'a Bytes>,
    deletions: Vec<Span>,
}

impl<'a> Writes<'a> {
    /// Refuses a key that may be put twice, or put and deleted. As in etcd, a put may still meet a
    /// deletion that has no end, or one in a later nested transaction: they apply in order.
    fn of(branch: &'a [pb::RequestOp]) -> Result<Self, Refusal> {
        let (mut all, mut puts, mut nested) = (Self::default(), BTreeSet::new(), Vec::new());
        for request in branch.iter().flat_map(|op| &op.request) {
            match request {
                Request::Delete(it) => all.deletions.push(Span::new(&it.key, &it.range_end)),
                Request::Put(put) => refuse_if(!puts.insert(&put.key), DuplicateKey)?,
                Request::Txn(txn) => nested.push(txn),
                Request::Range(_) => {}
            }
        }
        for txn in nested {
            let (mut either, mut other) = (Self::of(&txn.success)?, Self::of(&txn.failure)?);
            either.puts.append(&mut other.puts);
            all.add(either.puts)?;
            all.deletions.extend(either.deletions.into_iter().chain(other.deletions));
        }
        all.add(puts).map(|()| all)
    }

    fn add(&mut self, puts: BTreeSet<&'a Bytes>) -> Result<(), Refusal> {
        let meets_a_put = |span: &Span| {
            let first = puts.range::<&Bytes, _>(&span.from..).next();
            span.until.is_some() && first.is_some_and(|key| span.contains(key))
        };
        refuse_if(self.deletions.iter().any(meets_a_put), DuplicateKey)?;
        puts.into_iter().try_for_each(|key| refuse_if(!self.puts.insert(key), DuplicateKey))
    }
}
