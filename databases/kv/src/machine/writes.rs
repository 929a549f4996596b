//! Puts, deletions and transactions.

use bytes::Bytes;
use stratum_stack::Read;

use super::plan::Plan;
use super::range::past;
use super::{Edit, header, range};
use crate::Refusal::{KeyNotFound, LeaseNotFound};
use crate::history::{Lease, LeaseId, Span, Version, rows_scanned, scan};
use crate::pb;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::refusal::Checked;

impl Edit<'_> {
    pub(super) fn write(&mut self, op: &pb::RequestOp) -> Checked<Response> {
        let request = op.request.as_ref().ok_or(KeyNotFound)?;
        if let Request::Delete(delete) = request
            && let Some(done) = self.delete_if_large(delete)?
        {
            return Ok(Response::Delete(done));
        }
        self.run(request)
    }

    fn run(&mut self, request: &Request) -> Checked<Response> {
        Ok(match request {
            Request::Range(it) => Response::Range(range(self.txn, &self.totals, it)?),
            Request::Put(it) => Response::Put(self.put(it)?),
            Request::Delete(it) => Response::Delete(self.delete(it)?),
            Request::Txn(it) => Response::Txn(self.transact(it)?),
        })
    }

    fn transact(&mut self, request: &pb::TxnRequest) -> Checked<pb::TxnResponse> {
        let mut steps = Vec::new();
        self.txn.read_ahead(|| rows_compared(request));
        let plan = Plan::choose(self.txn, request, &mut steps)?;
        self.txn.read_ahead(|| steps.iter().flat_map(|step| rows_read(step)).collect());
        for step in &steps {
            if let Request::Put(put) = step {
                if put.ignore_value || put.ignore_lease {
                    Version::current(self.txn, &put.key)?.ok_or(KeyNotFound)?;
                }
                self.check_lease(put.lease)?;
            }
        }
        for step in &steps {
            if let Request::Range(range) = step {
                past(self.txn, range, &self.totals)?;
            }
        }
        let answers = steps.into_iter().map(|step| self.run(step)).collect::<Checked<Vec<_>>>()?;
        Ok(plan.answer(&mut answers.into_iter()))
    }

    fn check_lease(&self, id: LeaseId) -> Checked {
        let is_known = id == 0 || Lease::load(self.txn, id)?.is_some();
        if is_known { Ok(()) } else { Err(LeaseNotFound.into()) }
    }

    fn put(&mut self, request: &pb::PutRequest) -> Checked<pb::PutResponse> {
        self.check_lease(request.lease)?;
        let (key, before) = (&request.key, self.version_to_change(&request.key)?);
        let value = match request.ignore_value {
            true => self.recall(key, before.ok_or(KeyNotFound)?)?.value,
            false => request.value.clone(),
        };
        let after = Version {
            created: before.map_or(self.next.revision, |before| before.created),
            modified: self.next,
            number: before.map_or(1, |before| before.number + 1),
            lease: if request.ignore_lease {
                before.ok_or(KeyNotFound)?.lease
            } else {
                request.lease
            },
            value_bytes: value.len(),
        };
        let previous = before.filter(|_| request.prev_kv);
        let prev_kv = previous.map(|before| self.recall(key, before)).transpose()?;
        self.change(key.clone(), before, Some((after, value)));
        Ok(pb::PutResponse { header: header(self.totals.revision), prev_kv })
    }

    fn delete(&mut self, request: &pb::DeleteRequest) -> Checked<pb::DeleteResponse> {
        let (span, mut doomed) = (Span::new(&request.key, &request.range_end), Vec::new());
        scan(self.txn, &span, None, |key, version| {
            doomed.push((key, version));
            Ok(())
        })?;
        let (deleted, mut prev_kvs) = (doomed.len() as i64, Vec::new());
        for (key, before) in doomed {
            if request.prev_kv {
                prev_kvs.push(self.recall(&key, before)?);
            }
            self.change(key, Some(before), None);
            // So that a deletion that is over its budget ends here.
            self.txn.spend(0)?;
        }
        Ok(pb::DeleteResponse { header: header(self.totals.revision), deleted, prev_kvs })
    }

    fn recall(&self, key: &Bytes, version: Version) -> Checked<pb::KeyValue> {
        Ok(version.to_message(key.clone(), version.value(self.txn)?))
    }
}

/// By the comparisons of a transaction, and of those in either of its branches.
fn rows_compared(request: &pb::TxnRequest) -> Vec<(Vec<u8>, Vec<u8>)> {
    let spans = request.compare.iter().map(|it| Span::new(&it.key, &it.range_end));
    let mut rows = Vec::from_iter(spans.flat_map(|span| rows_scanned(&span, None)));
    for op in request.success.iter().chain(&request.failure) {
        if let Some(Request::Txn(nested)) = &op.request {
            rows.extend(rows_compared(nested));
        }
    }
    rows
}

fn rows_read(step: &Request) -> Vec<(Vec<u8>, Vec<u8>)> {
    let (key, range_end, revision) = match step {
        Request::Range(it) => (&it.key, &it.range_end, it.revision),
        Request::Delete(it) => (&it.key, &it.range_end, 0),
        Request::Put(it) => (&it.key, &Bytes::new(), 0),
        Request::Txn(_) => return Vec::new(),
    };
    rows_scanned(&Span::new(key, range_end), (revision > 0).then_some(revision))
}
