//! Transactions, and their replies.

use std::sync::Arc;

use bytes::Bytes;
use stratum_access::Permit;
use stratum_serving::Transacted;
use stratum_table_api::pb::{self, Code, Failure};
use stratum_table_api::shallow::{GetResponse, PartResult, TransactResponse, Unmet};

use super::global::writes::minds;
use super::{Frontend, Terms, find, global, translate, writes};
use crate::{Rejection, Table, Written};

/// Sets the `version` of the `Row` that it follows to zero.
const NO_VERSION: &[u8] = &[3 << 3, 0];

/// The request must have passed [`checks::request`](super::checks::request).
pub(super) async fn answer(
    frontend: Arc<Frontend>,
    permit: Permit,
    request: pb::TransactRequest,
    refusal: Option<stratum_stack::Failure>,
) -> Result<TransactResponse, Failure> {
    let (pb::TransactRequest { id, parts, may_reorder, fence }, served) =
        (request, frontend.served.by(permit.account()));
    let (mut terms, mut commands, mut is_indexed) =
        (Terms::default(), Vec::with_capacity(parts.len()), false);
    for pb::Part { table, mutations, gets } in parts {
        let table = find(&served, &table).await?;
        let command = writes::conditional(table.id, mutations, gets)?;
        if commands.is_empty() {
            terms = Terms {
                attachments: writes::attachments(&frontend, &permit, &table, (&id, &fence))?,
                fence: fence.as_ref().map(|lock| writes::fence(table.id, lock)),
                // A fence is of the first part's table, so that must stay first.
                may_reorder: may_reorder && fence.is_none(),
                refusal: refusal.clone(),
            };
        }
        is_indexed |= minds(&global::indexes_of(&table), &command);
        commands.push(command);
    }
    let count = commands.len();
    let transacted = match is_indexed {
        true => Box::pin(frontend.tables.by(permit.account()).transact(commands, terms)).await,
        false => terms.begin(&served, commands).await,
    };
    response(transacted.map_err(translate)?, count)
}

/// It may have had more `parts` than its client gave it, for global indexes. So may an earlier try.
fn response(transacted: Transacted<Table>, parts: usize) -> Result<TransactResponse, Failure> {
    let not_applied = TransactResponse::default();
    Ok(match transacted {
        Transacted::Applied(all) => {
            let results = all.into_iter().take(parts).enumerate().map(result).collect();
            TransactResponse { applied: true, results, ..not_applied }
        }
        Transacted::Rejected { part, rejection: Rejection::Unmet { mutation, row } } => {
            let unmet = Some(Unmet { mutation: mutation as u32, row });
            TransactResponse { failed_part: part as u32, unmet, ..not_applied }
        }
        Transacted::Rejected {
            rejection: whole @ (Rejection::Duplicate(_) | Rejection::TooManyEntries),
            ..
        } => return Err(Code::Invalid.because(whole.to_string())),
        Transacted::Rejected { part, rejection } => {
            return Err(Code::Invalid.because(format!("in part {part}, {rejection}")));
        }
        Transacted::Reorder { part } => {
            TransactResponse { reorder: Some(part as u32), ..not_applied }
        }
    })
}

/// The other parts' versions are those of a trial, and another write may get them.
fn result((part, Written { version, rows, found, .. }): (usize, Written)) -> PartResult {
    let gets = found.into_iter().map(|row| GetResponse { row }).collect();
    if part == 0 {
        return PartResult { version, rows, gets };
    }
    let rows = rows.iter().map(|row| Bytes::from([row, NO_VERSION].concat())).collect();
    PartResult { version: 0, rows, gets }
}
