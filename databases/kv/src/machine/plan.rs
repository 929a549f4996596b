//! Which way a transaction goes. All of its comparisons, nested ones too, see the state before it.

use std::cmp::Ordering;

use stratum_stack::Read;

use super::{header, range};
use crate::Refusal::KeyNotFound;
use crate::history::{Span, Totals, Version, scan};
use crate::pb;
use crate::pb::compare::{Operand, Relation, Target};
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::refusal::Checked;

pub(super) struct Plan {
    succeeded: bool,
    /// For each operation of the chosen branch, its plan if it is a transaction.
    nested: Vec<Option<Plan>>,
}

impl Plan {
    /// Adds to `steps` the operations to run, none of which is a transaction.
    pub fn choose<'a>(
        state: &impl Read,
        request: &'a pb::TxnRequest,
        steps: &mut Vec<&'a Request>,
    ) -> Checked<Self> {
        let mut plan = Self { succeeded: true, nested: Vec::new() };
        for compare in &request.compare {
            plan.succeeded = plan.succeeded && holds(state, compare)?;
        }
        for op in if plan.succeeded { &request.success } else { &request.failure } {
            plan.nested.push(match op.request.as_ref().ok_or(KeyNotFound)? {
                Request::Txn(nested) => Some(Self::choose(state, nested, steps)?),
                step => {
                    steps.push(step);
                    None
                }
            });
        }
        Ok(plan)
    }

    /// Gives the steps' answers the shape of the request.
    pub fn answer(self, answers: &mut impl Iterator<Item = Response>) -> pb::TxnResponse {
        let responses = self.nested.into_iter().map(|nested| pb::ResponseOp {
            response: match nested {
                Some(plan) => Some(Response::Txn(plan.answer(answers))),
                None => answers.next(),
            },
        });
        pb::TxnResponse {
            header: header(0),
            succeeded: self.succeeded,
            responses: responses.collect(),
        }
    }
}

/// Answers a transaction, unless the way that it goes has a write on it.
pub fn read_only(
    state: &impl Read,
    totals: &Totals,
    request: &pb::TxnRequest,
) -> Checked<Option<pb::TxnResponse>> {
    let (mut steps, mut answers) = (Vec::new(), Vec::new());
    let plan = Plan::choose(state, request, &mut steps)?;
    for step in steps {
        let Request::Range(request) = step else { return Ok(None) };
        answers.push(Response::Range(range(state, totals, request)?));
    }
    Ok(Some(plan.answer(&mut answers.into_iter())))
}

/// It must hold for every key in its range. Where there is none, numbers are zero.
fn holds(state: &impl Read, compare: &pb::Compare) -> Checked<bool> {
    let (span, mut verdict) = (Span::new(&compare.key, &compare.range_end), None);
    scan(state, &span, None, |_, version| {
        let ordering = match (compare.target(), &compare.operand) {
            (Target::Value, Some(Operand::Value(operand))) => version.value(state)?.cmp(operand),
            _ => compare_number(compare, version),
        };
        verdict = Some(verdict != Some(false) && satisfies(compare, ordering));
        Ok(())
    })?;
    let for_nothing = satisfies(compare, compare_number(compare, Version::default()));
    Ok(verdict.unwrap_or(compare.target() != Target::Value && for_nothing))
}

/// An operand of the wrong kind counts as zero, or as empty.
fn compare_number(compare: &pb::Compare, version: Version) -> Ordering {
    let actual = match compare.target() {
        Target::Version => version.number,
        Target::Create => version.created,
        Target::Mod => version.modified.revision,
        Target::Lease => version.lease,
        Target::Value => version.value_bytes as i64,
    };
    match (compare.target(), &compare.operand) {
        (Target::Version, Some(Operand::Version(operand)))
        | (Target::Create, Some(Operand::CreateRevision(operand)))
        | (Target::Mod, Some(Operand::ModRevision(operand)))
        | (Target::Lease, Some(Operand::Lease(operand))) => actual.cmp(operand),
        _ => actual.cmp(&0),
    }
}

fn satisfies(compare: &pb::Compare, ordering: Ordering) -> bool {
    match compare.relation() {
        Relation::Equal => ordering.is_eq(),
        Relation::Greater => ordering.is_gt(),
        Relation::Less => ordering.is_lt(),
        Relation::NotEqual => ordering.is_ne(),
    }
}
