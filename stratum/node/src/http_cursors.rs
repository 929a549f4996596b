//! Listings and watches for an [HTTP frontend](super::http_frontend). Their cursors travel as hex.

use axum::extract::{FromRequestParts, Query};
use axum::http::request::Parts;
use axum::response::Response;
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_serving::{Batch, Cause, Change, Listing, Page, Watchable};
use stratum_stack::{Database, Failure, FailureKind, Fault, Keyspace, RowKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::http_frontend::{Caller, Failed, json_lines};

/// From `?cursor=…&limit=…` in the URL. Without a cursor, a listing or a watch begins. The limit is
/// on the items of a page, and a watch ignores it.
pub struct Cursor {
    bytes: Vec<u8>,
    limit: usize,
}

impl<S: Sync> FromRequestParts<S> for Cursor {
    type Rejection = Failed;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failed> {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Given {
            cursor: String,
            limit: usize,
        }
        let invalid =
            || FailureKind::Invalid.because("give `cursor` as you got it, and `limit` as a number");
        let Given { cursor, limit } = Query::try_from_uri(&parts.uri).map_err(|_| invalid())?.0;
        Ok(Self { bytes: hex::decode(cursor).map_err(|_| invalid())?, limit })
    }
}

/// A [`Page`], as a client gets it.
#[derive(Debug, Serialize, Deserialize)]
pub struct JsonPage<Item> {
    pub items: Vec<Item>,
    /// The cursor of the next page, unless this is the last.
    pub next: Option<String>,
}

/// A [`Batch`], as a client gets it.
#[derive(Serialize)]
struct JsonBatch<T> {
    changes: Vec<T>,
    cursor: String,
    is_synced: bool,
}

/// A [`Change`] to a row of a [`Keyspace`], decoded.
#[derive(Debug, Serialize, Deserialize)]
pub struct RowChange<K, V> {
    /// The name of the row's partition.
    pub partition: String,
    pub key: K,
    /// There is none if the row was deleted.
    pub value: Option<V>,
    pub cause: Cause,
}

impl<D: Database> Caller<D> {
    /// One page of [`read_all`](stratum_serving::Served::read_all). It creates
    /// the dataset if there is none, so that a new database lists as empty.
    pub async fn page<L: Listing<Database = D>>(
        &self,
        dataset: &str,
        listing: L,
        cursor: Cursor,
    ) -> Result<JsonPage<L::Item>, Failure> {
        let id = self.dataset(dataset).await?;
        // Any bytes would do as a place to go on from, so a mixed-up cursor would skip rows unseen.
        let stamp = (xxh3_64_with_seed(L::NAME.as_bytes(), id.0.into()) as u32).to_be_bytes();
        let from = cursor.bytes.strip_prefix(&stamp).or(cursor.bytes.is_empty().then_some(&[]));
        let foreign = || FailureKind::Invalid.because("the cursor is not from this listing");
        let Page { items, next } =
            self.read_all(dataset, listing, from.ok_or_else(foreign)?, cursor.limit).await?;
        Ok(JsonPage { items, next: next.map(|next| hex::encode([&stamp, &next[..]].concat())) })
    }

    /// A [watch](stratum_serving::Served::watch) of the rows of `keyspace` that have this prefix,
    /// with one line of JSON for each batch. The client gets what `describe` makes of each change.
    ///
    /// It returns once it has the first batch, so that a watch which cannot begin gets a status.
    pub async fn watch_rows<K, V, T>(
        &self,
        keyspace: Keyspace<K, V>,
        prefix: Vec<u8>,
        cursor: Cursor,
        describe: impl Fn(RowChange<K, V>) -> T + Send + 'static,
    ) -> Result<Response, Failed>
    where
        D: Watchable,
        K: RowKey + 'static,
        V: Serialize + DeserializeOwned + 'static,
        T: Serialize,
    {
        if !keyspace.contains(&prefix) {
            let why = "give `watch_rows` a prefix of the keyspace that it is to decode";
            return Err(FailureKind::Invalid.because(why).into());
        }
        let mut batches = self.watch(prefix, &cursor.bytes);
        let first = batches.next().await.transpose()?;
        Ok(json_lines(stream::iter(first.map(Ok)).chain(batches).map(move |batch| {
            let Batch { changes, cursor, is_synced } = batch?;
            let changes = changes.into_iter().map(|it| decode(&keyspace, it).map(&describe));
            // Most likely a newer build wrote the row, and another node can decode it.
            let unreadable = |fault: Fault| FailureKind::Unavailable.because(fault.to_string());
            let changes = changes.collect::<Result<_, _>>().map_err(unreadable)?;
            Ok(JsonBatch { changes, cursor: hex::encode(cursor), is_synced })
        })))
    }
}

fn decode<K: RowKey, V: Serialize + DeserializeOwned>(
    keyspace: &Keyspace<K, V>,
    change: Change,
) -> Result<RowChange<K, V>, Fault> {
    let (partition, key) = keyspace.decode_key(&change.key)?;
    let value = change.value.map(|value| keyspace.decode_value(&value)).transpose()?;
    Ok(RowChange { partition: partition.name, key, value, cause: change.cause })
}
