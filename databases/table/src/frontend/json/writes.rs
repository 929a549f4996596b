//! Writes, and the sessions that make them safe to repeat.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use axum::response::IntoResponse;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use stratum_table_api::json::parse_value;
use stratum_table_api::pb::condition::Test;
use stratum_table_api::pb::mutation::{Add, Change, Delete, Put, Update};
use stratum_table_api::pb::{self, Key, Value};
use stratum_table_api::shallow::{Unmet, WriteResponse, table_store_server::TableStore};

use super::reads::key_part;
use super::rows::Row;
use super::{Answer, Call, Failed, invalid, reply};

const COLUMNS_EXAMPLE: &str = r#"{"owner": "ada", "cores": 8}"#;
const CONDITIONS_EXAMPLE: &str = r#"a list such as [["left", ">=", 1], ["owner", "absent"]]"#;

type Columns = BTreeMap<String, Box<RawValue>>;
type Conditions = Vec<Vec<Box<RawValue>>>;

/// With no change, it is only a condition.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Written {
    sort: Option<Box<RawValue>>,
    if_version: Option<u64>,
    #[serde(default, rename = "if")]
    conditions: Conditions,
    ttl_ms: Option<u64>,
    put: Option<Columns>,
    update: Option<Columns>,
    add: Option<BTreeMap<String, i64>>,
    #[serde(default)]
    delete: bool,
}

#[derive(Serialize)]
struct Applied {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    rows: Vec<Row>,
    version: u64,
}

#[derive(Serialize)]
struct NotApplied {
    code: &'static str,
    error: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    part: Option<u32>,
    mutation: u32,
    row: Option<Row>,
}

pub(super) async fn open_session(call: Call) -> Answer {
    let opened = call.service.open_session(call.request(pb::OpenSessionRequest {})?).await?;
    reply(json!({ "session": hex::encode(&opened.get_ref().session) }))
}

pub(super) async fn put(mut call: Call, key: Key) -> Answer {
    let change = putting(call.body(COLUMNS_EXAMPLE).await?, call.number("ttl_ms")?)?;
    one(call, key, change).await
}

pub(super) async fn update(mut call: Call, key: Key) -> Answer {
    let change = updating(call.body(COLUMNS_EXAMPLE).await?, call.number("ttl_ms")?)?;
    one(call, key, change).await
}

pub(super) async fn delete(call: Call, key: Key) -> Answer {
    one(call, key, Change::Delete(Delete {})).await
}

async fn one(mut call: Call, key: Key, change: Change) -> Answer {
    let if_version = call.number("if_version")?;
    let given = call.parsed("if", CONDITIONS_EXAMPLE, |json| serde_json::from_str(json).ok())?;
    let (key, conditions) = (Some(key), conditions(given.unwrap_or_default())?);
    write(call, vec![pb::Mutation { key, if_version, conditions, change: Some(change) }]).await
}

pub(super) async fn several(mut call: Call, partition: Bytes) -> Answer {
    let written: Vec<Written> = call.body(r#"[{"sort": "web-1", "put": {"cores": 8}}]"#).await?;
    let mutations = written.into_iter().map(|it| it.into_mutation(partition.clone()));
    write(call, mutations.collect::<Result<_, _>>()?).await
}

impl Written {
    pub fn into_mutation(self, partition: Bytes) -> Result<pb::Mutation, Failed> {
        let key = Key { partition, sort: key_part("sort", self.sort.as_deref())? };
        let change = match (self.put, self.update, self.add, self.delete, self.ttl_ms) {
            (Some(columns), None, None, false, ttl_ms) => Some(putting(columns, ttl_ms)?),
            (None, Some(columns), None, false, ttl_ms) => Some(updating(columns, ttl_ms)?),
            (None, None, Some(mut add), false, None) if add.len() == 1 => {
                add.pop_first().map(|(column, amount)| Change::Add(Add { column, amount }))
            }
            (None, None, None, true, None) => Some(Change::Delete(Delete {})),
            (None, None, None, false, None)
                if self.if_version.is_some() || !self.conditions.is_empty() =>
            {
                None
            }
            _ => {
                return Err(invalid(
                    "give each mutation one of `put`, `update`, `add` (of one column) and \
                     `delete`, or only `if_version` or `if`; `ttl_ms` goes with the first two",
                ));
            }
        };
        let conditions = conditions(self.conditions)?;
        Ok(pb::Mutation { key: Some(key), if_version: self.if_version, conditions, change })
    }
}

fn conditions(given: Conditions) -> Result<Vec<pb::Condition>, Failed> {
    let parse = |words: Vec<Box<RawValue>>| {
        let misshapen = || invalid(format!("`if` must be {CONDITIONS_EXAMPLE}"));
        let text =
            |json: &RawValue| serde_json::from_str::<String>(json.get()).map_err(|_| misshapen());
        let (column, sign, value) = match &words[..] {
            [column, sign] => (text(column)?, text(sign)?, None),
            [column, sign, value] => (text(column)?, text(sign)?, Some(parse_value(value.get()))),
            _ => return Err(misshapen()),
        };
        let Some(&(_, test)) = Test::SIGNS.iter().find(|(it, _)| *it == sign) else {
            let signs = Test::SIGNS.map(|(sign, _)| sign).join(" ");
            return Err(invalid(format!("{sign:.16} is no test of a column; use one of {signs}")));
        };
        let explain = |why| invalid(format!("the value for column {column:.64} {why}"));
        Ok(pb::Condition { value: value.transpose().map_err(explain)?, column, test: test.into() })
    };
    given.into_iter().map(parse).collect()
}

fn putting(columns: Columns, ttl_ms: Option<u64>) -> Result<Change, Failed> {
    Ok(Change::Put(Put {
        columns: values(columns)?,
        ttl_ms: ttl_ms.unwrap_or(0),
        expires_at_ms: 0,
    }))
}

/// A column that is null is removed.
fn updating(columns: Columns, ttl_ms: Option<u64>) -> Result<Change, Failed> {
    let (remove, set): (Columns, _) = columns.into_iter().partition(|(_, it)| it.get() == "null");
    let remove = remove.into_keys().collect();
    Ok(Change::Update(Update { columns: values(set)?, remove, ttl_ms }))
}

pub(super) fn values(columns: Columns) -> Result<BTreeMap<String, Value>, Failed> {
    let parse = |(name, json): (String, Box<RawValue>)| match parse_value(json.get()) {
        Ok(value) => Ok((name, value)),
        Err(why) => Err(invalid(format!("column {name:.64} {why}"))),
    };
    columns.into_iter().map(parse).collect()
}

pub(super) fn id_and_fence(
    call: &mut Call,
) -> Result<(Option<pb::WriteId>, Option<pb::Fence>), Failed> {
    let id = match (call.token("session")?, call.number("request")?, call.number("settled_below")?)
    {
        (Some(session), Some(request), settled_below) => {
            let settled_below = settled_below.unwrap_or(0);
            Some(pb::WriteId { session, request, settled_below, claim: true })
        }
        (None, None, None) => None,
        _ => return Err(invalid("give both `session`, from POST /v1/sessions, and `request`")),
    };
    let fence = match (call.text("lock")?, call.number("token")?) {
        (Some(lock), Some(token)) => Some(pb::Fence { lock, token, is_shard_local: false }),
        (None, None) => None,
        _ => return Err(invalid("give both `lock` and `token`, or neither")),
    };
    Ok((id, fence))
}

/// With the part's number, for a transaction.
pub(super) async fn not_applied(
    call: &Call,
    part: Option<u32>,
    Unmet { mutation, row }: Unmet,
) -> Answer {
    let of_part = part.map_or(String::new(), |part| format!(" of part {part}"));
    let error =
        format!("the conditions of mutation {mutation}{of_part} do not hold, so nothing changed");
    let row = call.pace_rows([row]).await.pop();
    let body = NotApplied { code: "condition_failed", error, part, mutation, row };
    Ok((StatusCode::PRECONDITION_FAILED, reply(body)).into_response())
}

async fn write(mut call: Call, mutations: Vec<pb::Mutation>) -> Answer {
    let (id, fence) = id_and_fence(&mut call)?;
    let request = call.request(
        pb::WriteRequest { table: call.table.clone(), id, mutations, fence }.into_call(),
    )?;
    let WriteResponse { applied, version, rows, unmet } =
        call.service.write_decoded(request).await?;
    if let Some(unmet) = unmet {
        return not_applied(&call, None, unmet).await;
    }
    if !applied {
        return Err(Failed {
            status: StatusCode::PRECONDITION_FAILED,
            code: "version_differs",
            message: "a row is not at its `if_version`, so nothing changed; read it again".into(),
            retry_after_ms: 0,
        });
    }
    reply(Applied { rows: call.pace_rows(rows).await, version })
}
