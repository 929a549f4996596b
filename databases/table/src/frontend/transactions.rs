//! Transactions, and their replies.

use std::sync::Arc;

use bytes::Bytes;
use stratum_access::Permit;
use stratum_serving::Transacted;
use stratum_table_api::pb::{self, Code, Failure};
use stratum_table_api::shallow::{GetResponse, PartResult, TransactResponse, Unmet};

use super::global::writes::minds;
use super::{Frontend, Terms, claims, find, global, translate, writes};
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
    let (mut tables, mut commands) =
        (Vec::with_capacity(parts.len()), Vec::with_capacity(parts.len()));
    for pb::Part { table, mutations, gets } in parts {
        let table = find(&served, &table).await?;
        commands.push(writes::conditional(table.id, mutations, gets)?);
        tables.push(table);
    }
    let first = &tables[0];
    let (attachments, unclaimed) = writes::attachments(&frontend, &permit, first, (&id, &fence))?;
    for (id, table) in id.iter().cycle().zip(&tables).filter(|(_, it)| it.id != first.id) {
        writes::write_id(&frontend, &permit, table, id)?;
    }
    let mut terms = Terms {
        attachments,
        fence: fence.as_ref().map(|lock| writes::fence(first.id, lock)),
        // A fence is of the first part's table, so that must stay first.
        may_reorder: may_reorder && fence.is_none() && unclaimed.is_none(),
        refusal,
    };
    let is_indexed =
        tables.iter().zip(&commands).any(|(table, it)| minds(&global::indexes_of(table), it));
    let send = async |commands, terms: Terms| match is_indexed {
        true => Box::pin(frontend.tables.by(permit.account()).transact(commands, terms)).await,
        false => terms.begin(&served, commands).await,
    };
    let (mut order, mut earlier_try) = (Vec::from_iter(0..commands.len()), None);
    if let Some(id) = unclaimed {
        earlier_try = Box::pin(claims::find_earlier_try(&served, id, &commands)).await;
        if earlier_try.is_some() {
            terms.refusal = Some(claims::unanswered());
            // A claim that another order has made since must not hide that try's answer.
            if let Ok(first_answer) = Box::pin(send(commands.clone(), terms.clone())).await {
                return response(first_answer, &order);
            }
        }
        order = Box::pin(claims::claim(&served, id, &commands)).await.map_err(translate)?;
        if fence.is_some() && tables[order[0]].id != first.id {
            return Err(translate(claims::used()));
        }
        let mut given = Vec::from_iter(commands.into_iter().map(Some));
        commands = order.iter().filter_map(|&part| given[part].take()).collect();
    }
    let transacted = send(commands, terms).await;
    let transacted = transacted
        .map_err(|why| earlier_try.filter(|_| why == claims::unanswered()).unwrap_or(why));
    response(transacted.map_err(translate)?, &order)
}

/// `order` has the client's number of each part that was sent. More may have followed, for global indexes, in this
/// try or in an earlier one.
fn response(transacted: Transacted<Table>, order: &[usize]) -> Result<TransactResponse, Failure> {
    let not_applied = TransactResponse::default();
    let given = |part: usize| order.get(part).copied().unwrap_or(part) as u32;
    Ok(match transacted {
        Transacted::Applied(all) => {
            let mut results = vec![PartResult::default(); order.len()];
            order
                .iter()
                .zip(all.into_iter().enumerate())
                .for_each(|(&at, it)| results[at] = result(it));
            TransactResponse { applied: true, results, ..not_applied }
        }
        Transacted::Rejected { part, rejection: Rejection::Unmet { mutation, row } } => {
            let unmet = Some(Unmet { mutation: mutation as u32, row });
            TransactResponse { failed_part: given(part), unmet, ..not_applied }
        }
        Transacted::Rejected {
            rejection: whole @ (Rejection::Duplicate(_) | Rejection::TooManyEntries),
            ..
        } => return Err(Code::Invalid.because(whole.to_string())),
        Transacted::Rejected { part, rejection } => {
            return Err(Code::Invalid.because(format!("in part {}, {rejection}", given(part))));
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
