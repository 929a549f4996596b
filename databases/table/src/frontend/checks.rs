//! What can be refused without looking at any data.

use std::collections::BTreeMap;

use prost::Message;
use stratum_frontend::count_fields;
use stratum_serving::{CURSOR_EXTRA_BYTES_MAX, PARTS_MAX};
use stratum_table_api::limits::{
    GLOBAL_INDEX_COLUMNS_MAX, INDEXED_COLUMN_NAME_BYTES_MAX, KEY_BYTES_MAX, MUTATIONS_MAX,
    ROW_BYTES_MAX, TABLE_NAME_BYTES_MAX, WRITE_BYTES_MAX, WRITE_COLUMNS_MAX,
};
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::condition::Test;
use stratum_table_api::pb::mutation::Change;
use stratum_table_api::pb::value::Kind;
use stratum_table_api::pb::{
    Code, Condition, Failure, Fence, Key, LookUpRequest, Mutation, Part, ScanRequest,
    TransactRequest, Value, WriteId, WriteRequest,
};

type Checked = Result<(), Failure>;

/// A write with more fields than these is far over its limits. A mutation has up to four besides
/// its columns and its own field in the write.
pub(super) const WRITE_FIELDS_MAX: usize = 2 * MUTATIONS_MAX;
pub(super) const NESTED_FIELDS_MAX: usize = WRITE_COLUMNS_MAX + 6 * MUTATIONS_MAX;
/// The way from a `Call` to its write, that one's mutations, and their puts and updates.
pub(super) const IN_CALL: &[&[u32]] = &[&[4, 5], &[3], &[3, 6], &[]];
pub(super) const IN_WRITE: &[&[u32]] = IN_CALL.split_at(1).1;
/// The same by way of a transaction and its parts.
pub(super) const IN_CALL_TO_TRANSACT: &[&[u32]] = &[&[6], &[2], &[2], &[3, 6], &[]];
pub(super) const IN_TRANSACTION: &[&[u32]] = IN_CALL_TO_TRANSACT.split_at(1).1;

/// Refuses the request with the message unless the condition holds.
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err(Code::Invalid.because(format!($($message)+)));
        }
    };
}

pub(super) fn request(request: &Request) -> Checked {
    if !matches!(request, Request::Transact(_)) {
        table_name(request.table())?;
    }
    match request {
        Request::Transact(request) => transaction(request),
        Request::Get(get) => key(get.key.as_ref().unwrap_or(&Key::default())),
        Request::Scan(request) => scan(request),
        Request::LookUp(request) => look_up(request),
        Request::Write(request) => {
            require!(
                !request.has_conditions(),
                "a Write takes no conditions, which an older node would ignore; call ConditionalWrite"
            );
            write(request)
        }
        Request::ConditionalWrite(request) => write(request),
    }
}

/// Refuses a message whose write would take far too much to decode, and otherwise counts its
/// fields. A small message is not looked at, and counts for none.
pub(super) fn encoded_write(message: &[u8], nested: &[&[u32]]) -> Result<usize, Failure> {
    if message.len() <= WRITE_FIELDS_MAX {
        return Ok(0);
    }
    let to_mutations = [&nested[..nested.len() - IN_WRITE.len()], &[&[]]].concat();
    let count =
        |nested, max| count_fields(message, nested, max).map_err(|it| Failure::malformed(&it));
    require!(
        count(&to_mutations, WRITE_FIELDS_MAX)? <= WRITE_FIELDS_MAX,
        "a write may have {MUTATIONS_MAX} mutations; split it"
    );
    let fields = count(nested, NESTED_FIELDS_MAX)?;
    if fields > NESTED_FIELDS_MAX { Err(too_many_columns()) } else { Ok(fields) }
}

pub(super) fn too_many_columns() -> Failure {
    Code::Invalid.because(format!(
        "a write may set or remove {WRITE_COLUMNS_MAX} columns, less its conditions; split it"
    ))
}

pub(super) fn columns_named(mutations: &[Mutation]) -> usize {
    let columns = mutations.iter().map(|mutation| match &mutation.change {
        Some(Change::Put(put)) => put.columns.len(),
        Some(Change::Update(update)) => update.columns.len() + update.remove.len(),
        _ => 0,
    });
    columns.chain(mutations.iter().map(|mutation| mutation.conditions.len())).sum()
}

pub(super) fn table_name(name: &str) -> Checked {
    require!(
        (1..=TABLE_NAME_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control),
        "give the table's name as 1 to {TABLE_NAME_BYTES_MAX} bytes, without control characters"
    );
    Ok(())
}

pub(super) fn not_a_page() -> Failure {
    Code::Invalid.because("the page is not the `next` of an earlier one; check it")
}

pub(super) fn page(page: &[u8]) -> Checked {
    // Two keys, and an indexed value with every byte escaped.
    if page.len() > 3 * KEY_BYTES_MAX + CURSOR_EXTRA_BYTES_MAX { Err(not_a_page()) } else { Ok(()) }
}

pub(super) fn indexed_column(name: &str) -> Checked {
    require!(
        name.len() <= INDEXED_COLUMN_NAME_BYTES_MAX,
        "an indexed column's name may have {INDEXED_COLUMN_NAME_BYTES_MAX} bytes; shorten it"
    );
    column_name(name)
}

/// Gives them in order.
pub(super) fn global_columns(names: &[String]) -> Result<Vec<String>, Failure> {
    global_column_count(names.len())?;
    names.iter().try_for_each(|name| indexed_column(name))?;
    let mut names = names.to_vec();
    names.sort();
    require!(names.is_sorted_by(|one, next| one < next), "a column is named twice; name it once");
    Ok(names)
}

fn global_column_count(count: usize) -> Checked {
    require!(
        (1..=GLOBAL_INDEX_COLUMNS_MAX).contains(&count),
        "a global index has 1 to {GLOBAL_INDEX_COLUMNS_MAX} columns; name just those"
    );
    Ok(())
}

/// Refuses a `Call` whose look-up would take far too much to decode.
pub(super) fn encoded_look_up(call: &[u8]) -> Checked {
    const FIELDS_MAX: usize = 8 * GLOBAL_INDEX_COLUMNS_MAX;
    if call.len() <= WRITE_FIELDS_MAX {
        return Ok(());
    }
    let fields =
        count_fields(call, &[&[7], &[]], FIELDS_MAX).map_err(|it| Failure::malformed(&it))?;
    if fields > FIELDS_MAX { global_column_count(fields) } else { Ok(()) }
}

fn look_up(request: &LookUpRequest) -> Checked {
    global_column_count(request.values.len())?;
    request.values.keys().try_for_each(|name| indexed_column(name))?;
    columns(&request.values)?;
    page(&request.page)
}

pub(super) fn row_size(bytes: usize) -> Checked {
    require!(
        bytes <= ROW_BYTES_MAX,
        "the row has {bytes} bytes, and may have {ROW_BYTES_MAX}; spread it over several rows"
    );
    Ok(())
}

fn key(key: &Key) -> Checked {
    key_parts(&key.partition, &key.sort)
}

pub(super) fn key_parts(name: &[u8], sort: &[u8]) -> Checked {
    partition(name)?;
    key_size("sort key", sort, KEY_BYTES_MAX)
}

pub(super) fn partition(name: &[u8]) -> Checked {
    require!(!name.is_empty(), "the partition key is empty; give it at least one byte");
    key_size("partition key", name, KEY_BYTES_MAX)
}

fn key_size(what: &str, key: &[u8], bytes_max: usize) -> Checked {
    let bytes = key.len();
    require!(bytes <= bytes_max, "the {what} has {bytes} bytes; shorten it to {bytes_max}");
    Ok(())
}

fn scan(scan: &ScanRequest) -> Checked {
    partition(&scan.partition)?;
    // A key with a zero added is how to say "just after that key".
    key_size("scan's start", &scan.from, KEY_BYTES_MAX + 1)?;
    key_size("scan's end", &scan.to, KEY_BYTES_MAX + 1)
}

fn write(write: &WriteRequest) -> Checked {
    size(columns_named(&write.mutations), write.encoded_len())?;
    let count = write.mutations.len();
    require!(
        (1..=MUTATIONS_MAX).contains(&count),
        "the write has {count} mutations; give it 1 to {MUTATIONS_MAX}"
    );
    id_and_fence(&write.id, &write.fence)?;
    let advice = "the mutations are in different partitions; send one write for each partition, or a transaction";
    one_partition(&write.mutations, &[], advice)
}

fn transaction(request: &TransactRequest) -> Checked {
    let (parts, count) = (&request.parts, request.parts.len());
    require!(
        (1..=PARTS_MAX).contains(&count),
        "the transaction has {count} parts; give it 1 to {PARTS_MAX}"
    );
    size(parts.iter().map(|part| columns_named(&part.mutations)).sum(), request.encoded_len())?;
    let rows = |part: &Part| part.mutations.len() + part.gets.len();
    require!(
        parts.iter().map(rows).sum::<usize>() <= MUTATIONS_MAX,
        "a transaction may have {MUTATIONS_MAX} mutations and gets; split it"
    );
    id_and_fence(&request.id, &request.fence)?;
    parts.iter().try_for_each(|part| {
        table_name(&part.table)?;
        require!(rows(part) > 0, "a part is empty; give it a mutation or a get");
        let advice = "a part's keys are in different partitions; make one part for each partition";
        one_partition(&part.mutations, &part.gets, advice)?;
        each_row_once(&part.mutations)
    })
}

/// Conditions see the rows as they were, so none could guard a second change against the first. An add has
/// only one column, so several may share a row.
fn each_row_once(mutations: &[Mutation]) -> Checked {
    if mutations.len() < 2 {
        return Ok(());
    }
    let mut changes = Vec::from_iter(mutations.iter().enumerate().filter_map(|(number, it)| {
        let column =
            if let Change::Add(add) = it.change.as_ref()? { Some(&add.column) } else { None };
        Some((it.key.as_ref().map(|key| &key.sort), column, number))
    }));
    changes.sort_unstable();
    for [(row, column, one), (next_row, next_column, other)] in changes.array_windows() {
        require!(
            row != next_row || (column.is_some() && column != next_column),
            "mutations {one} and {other} of a part change the same row; change it once, or only add to different columns"
        );
    }
    Ok(())
}

fn size(columns: usize, bytes: usize) -> Checked {
    match (columns, bytes) {
        (..=WRITE_COLUMNS_MAX, ..=WRITE_BYTES_MAX) => Ok(()),
        (..=WRITE_COLUMNS_MAX, _) => Err(Failure::oversized(bytes)),
        _ => Err(too_many_columns()),
    }
}

fn id_and_fence(id: &Option<WriteId>, fence: &Option<Fence>) -> Checked {
    require!(
        id.as_ref().is_none_or(|id| id.request > 0),
        "the request number is 0; number a session's writes from 1"
    );
    let Some(fence) = fence else { return Ok(()) };
    require!(!fence.lock.is_empty(), "the fence names no lock; name one");
    key_size("lock's name", fence.lock.as_bytes(), KEY_BYTES_MAX)
}

fn one_partition(mutations: &[Mutation], gets: &[Key], advice: &str) -> Checked {
    let no_key = Key::default();
    let mut keys = mutations.iter().map(|it| it.key.as_ref().unwrap_or(&no_key)).chain(gets);
    keys.clone().try_for_each(key)?;
    let partition = keys.next().map(|first| &first.partition);
    require!(keys.all(|key| Some(&key.partition) == partition), "{advice}");
    mutations.iter().try_for_each(change)
}

fn condition(condition: &Condition) -> Checked {
    let (name, value) =
        (&condition.column, condition.value.as_ref().and_then(|it| it.kind.as_ref()));
    column_name(name)?;
    let advice = match (condition.test(), value) {
        (Test::Unspecified, _) => "has no test that this node knows; set one",
        (Test::Absent | Test::Present, None) => return Ok(()),
        (Test::Absent | Test::Present, Some(_)) => "has a value, but compares nothing; omit it",
        (_, None) => "has no value to compare with; set one",
        (_, Some(Kind::Real(real))) if real.is_nan() => "compares with NaN, so it can never hold",
        (_, Some(_)) => return Ok(()),
    };
    Err(Code::Invalid.because(format!("the condition on column {name:.64} {advice}")))
}

fn change(mutation: &Mutation) -> Checked {
    mutation.conditions.iter().try_for_each(condition)?;
    match &mutation.change {
        Some(Change::Put(put)) => columns(&put.columns),
        Some(Change::Update(update)) => columns(&update.columns),
        Some(Change::Add(add)) => column_name(&add.column),
        Some(Change::Delete(_)) | None => Ok(()),
    }
}

fn columns(columns: &BTreeMap<String, Value>) -> Checked {
    columns.iter().try_for_each(|(name, value)| {
        require!(value.kind.is_some(), "column {name:.64} has no value; set one, or omit it");
        column_name(name)
    })
}

fn column_name(name: &str) -> Checked {
    require!(!name.is_empty(), "a column's name is empty; give it one");
    Ok(())
}
