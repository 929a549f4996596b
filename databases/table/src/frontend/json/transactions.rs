//! Transactions.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use stratum_table_api::pb::{self, Key};
use stratum_table_api::shallow::{PartResult, TransactResponse};

use super::reads::key_part;
use super::rows::Row;
use super::writes::{self, Written};
use super::{Answer, Call, Failed, reply};

const EXAMPLE: &str = r#"[{"table": "hosts", "partition": "rack-7", "gets": ["web-1"], "mutations": [{"sort": "web-2", "delete": true}]}]"#;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Part {
    table: String,
    partition: Box<RawValue>,
    #[serde(default)]
    mutations: Vec<Written>,
    /// Sort keys.
    #[serde(default)]
    gets: Vec<Box<RawValue>>,
}

#[derive(Serialize)]
struct Applied {
    results: Vec<AppliedPart>,
}

#[derive(Serialize)]
struct AppliedPart {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    gets: Vec<Row>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    rows: Vec<Row>,
    version: u64,
}

impl Part {
    fn into_message(self) -> Result<pb::Part, Failed> {
        let partition = key_part("partition", Some(&self.partition))?;
        let mutations = self.mutations.into_iter().map(|it| it.into_mutation(partition.clone()));
        let key = |sort: &RawValue| {
            Ok(Key { partition: partition.clone(), sort: key_part("sort", Some(sort))? })
        };
        let gets = self.gets.iter().map(|sort| key(sort)).collect::<Result<_, Failed>>()?;
        Ok(pb::Part { table: self.table, mutations: mutations.collect::<Result<_, _>>()?, gets })
    }
}

pub(super) async fn transact(mut call: Call) -> Answer {
    let (parts, (id, fence)) =
        (call.body::<Vec<Part>>(EXAMPLE).await?, writes::id_and_fence(&mut call)?);
    let parts = parts.into_iter().map(Part::into_message).collect::<Result<_, _>>()?;
    let request = call.request(pb::TransactRequest { id, parts, may_reorder: false, fence })?;
    let TransactResponse { results, failed_part, unmet, .. } =
        call.service.transact_decoded(request).await?;
    if let Some(unmet) = unmet {
        return writes::not_applied(&call, Some(failed_part), unmet).await;
    }
    let mut applied = Applied { results: Vec::new() };
    for PartResult { version, rows, gets } in results {
        let gets = call.pace_rows(gets.into_iter().map(|it| it.row)).await;
        applied.results.push(AppliedPart { gets, rows: call.pace_rows(rows).await, version });
    }
    reply(applied)
}
