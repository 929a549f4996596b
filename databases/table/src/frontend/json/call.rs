//! One HTTP request, from which a gRPC request is put together.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use stratum_access::Permit;
use stratum_table_api::json;
use stratum_table_api::pb::Value;
use stratum_table_api::pb::value::Kind;

use super::failure::{Failed, invalid};
use crate::frontend::checks::NESTED_FIELDS_MAX as ITEMS_MAX;
use crate::frontend::service::Service;
use crate::frontend::translate;

/// About what it takes to parse an item, and make it a part of a command.
const ITEM_TIME: Duration = Duration::from_micros(1);
/// Parsed, an item of three bytes takes hundreds.
const ITEM_BYTES: usize = 256;

pub(super) const AS_GIVEN: &str = "just as an earlier answer had it";

pub(super) struct Call {
    pub service: Service,
    pub table: String,
    pub permit: Permit,
    /// Those that have not been taken yet.
    parameters: BTreeMap<String, Bytes>,
    taken: Vec<String>,
    /// Empty once it has been taken.
    body: Bytes,
}

impl Call {
    pub fn new(
        service: Service,
        permit: Permit,
        table: String,
        query: &str,
        body: Bytes,
    ) -> Result<Self, Failed> {
        // A form writes a space so, and in a path it is itself. Either guess could miss rows.
        if query.contains('+') {
            return Err(invalid("an option has a `+`; write a plus as %2B, and a space as %20"));
        }
        let mut parameters = BTreeMap::new();
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            if parameters.insert(super::text(name)?, super::bytes(value)).is_some() {
                return Err(invalid(format!("`{name}` is given twice; give it once")));
            }
        }
        Ok(Self { service, table, permit, parameters, taken: Vec::new(), body })
    }

    pub fn bytes(&mut self, name: &str) -> Option<Bytes> {
        self.taken.push(name.into());
        self.parameters.remove(name)
    }

    pub fn number<T: FromStr>(&mut self, name: &str) -> Result<Option<T>, Failed> {
        self.parsed(name, "a whole number from 0", |text| text.parse().ok())
    }

    pub fn text(&mut self, name: &str) -> Result<Option<String>, Failed> {
        self.parsed(name, "UTF-8", |text| Some(text.into()))
    }

    pub fn flag(&mut self, name: &str) -> Result<bool, Failed> {
        let parse = |text: &str| if text.is_empty() { Some(true) } else { text.parse().ok() };
        Ok(self.parsed(name, "true or false", parse)?.unwrap_or(false))
    }

    /// A page, a cursor or a session.
    pub fn token(&mut self, name: &str) -> Result<Option<Bytes>, Failed> {
        self.parsed(name, AS_GIVEN, |it| Some(hex::decode(it).ok()?.into()))
    }

    /// `name=text`, or `name:=JSON`.
    pub fn value(&mut self, name: &str) -> Result<Option<Value>, Failed> {
        if let Some(text) = self.text(name)? {
            return Ok(Some(Value { kind: Some(Kind::Text(text)) }));
        }
        let parsed = self.text(&format!("{name}:"))?.map(|it| json::parse_value(&it));
        parsed.transpose().map_err(|why| invalid(format!("`{name}` {why}")))
    }

    pub fn parsed<T>(
        &mut self,
        name: &str,
        what: &str,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Result<Option<T>, Failed> {
        let parsed = self.bytes(name).map(|it| str::from_utf8(&it).ok().and_then(parse));
        parsed.map(|it| it.ok_or_else(|| invalid(format!("`{name}` must be {what}")))).transpose()
    }

    pub async fn body<T: for<'a> Deserialize<'a>>(&mut self, example: &str) -> Result<T, Failed> {
        let (items, served) =
            (count_items(&self.body), self.service.0.served.by(self.permit.account()));
        if items > ITEMS_MAX {
            return Err(invalid(format!("a body may have {ITEMS_MAX} items; split it")));
        }
        served.pace(ITEM_TIME * items as u32, 0).await;
        served
            .check_room_for(items * ITEM_BYTES)
            .map_err(|why| tonic::Status::from(translate(why)))?;
        serde_json::from_slice(&std::mem::take(&mut self.body))
            .map_err(|why| invalid(format!("{why}; send a body like {example}")))
    }

    /// Refuses whatever has not been taken, since it may be a misspelt condition.
    pub fn request<T>(&self, message: T) -> Result<tonic::Request<T>, Failed> {
        if let Some(name) = self.parameters.keys().next() {
            let known = &self.taken;
            return Err(invalid(format!("this call takes no `{name}`; it takes {known:?}")));
        }
        if !self.body.is_empty() {
            return Err(invalid("this call takes no body; put its options after a ? in the URL"));
        }
        let mut request = tonic::Request::new(message);
        request.extensions_mut().insert(self.permit.clone());
        Ok(request)
    }
}

/// The commas that are not within strings.
fn count_items(json: &[u8]) -> usize {
    let (mut bytes, mut is_in_string, mut items) = (json.iter(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b',' if !is_in_string => items += 1,
            _ => {}
        }
    }
    items
}
