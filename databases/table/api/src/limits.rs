//! How large things may be.

pub const TABLE_NAME_BYTES_MAX: usize = 255;
/// For a partition key, and for a sort key.
pub const KEY_BYTES_MAX: usize = 2048;
/// For a row's columns with their names, as encoded.
pub const ROW_BYTES_MAX: usize = 1 << 20;
/// For a `WriteRequest`, as encoded.
pub const WRITE_BYTES_MAX: usize = 4 << 20;
pub const MUTATIONS_MAX: usize = 10_000;
/// For the columns that one write sets, removes or tests, in all of its mutations together.
pub const WRITE_COLUMNS_MAX: usize = 100_000;
/// For the rows in a `WriteResponse`. With them, a message still fits gRPC's usual 4 MiB.
pub const WRITE_ANSWER_BYTES_MAX: usize = 3 << 20;
/// For what one write adds to a change feed, so that it fits a message too.
pub const WRITE_CHANGES_BYTES_MAX: usize = 3 << 20;

pub const INDEXES_MAX: usize = 16;
pub const INDEXED_COLUMN_NAME_BYTES_MAX: usize = 255;
/// How much of a text or a blob an index is ordered by.
pub const INDEXED_BYTES_MAX: usize = 256;

pub const GLOBAL_INDEXES_MAX: usize = 8;
pub const GLOBAL_INDEX_COLUMNS_MAX: usize = 8;

/// A row or a write beyond this size gives way to those within it.
pub const SMALL_BYTES_MAX: usize = 32 << 10;

pub const PAGE_ROWS_MAX: usize = 1000;
/// A page ends with the row that takes it to this size.
pub const PAGE_BYTES_MAX: usize = 1 << 20;

/// For a gRPC message. It is far above the largest write, so that a write that is merely too large
/// fails alone, and does not end its pipeline.
pub const MESSAGE_BYTES_MAX: usize = 32 << 20;

/// HTTP/2 windows, wide enough that flow control costs no round trip between calls.
pub const STREAM_WINDOW: u32 = 4 << 20;
pub const CONNECTION_WINDOW: u32 = 16 << 20;
pub const FRAME_BYTES_MAX: u32 = 256 << 10;
