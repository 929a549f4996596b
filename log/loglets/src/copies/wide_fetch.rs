//! Fetches a long run of records in several parts at once.
//!
//! One part is read, checked, sent and decoded in turn, which is slower than a player can apply it.

use std::ops::Range;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use stratum_log::{LogletId, Offset, Record, Unavailable};
use stratum_types::NodeId;

use super::Copies;

const PART_BYTES_MAX: usize = 1 << 20;
const PARTS_MAX: usize = 4;

impl Copies {
    /// The first part shows how many records make one. The run ends with a part that is cut short.
    pub(super) async fn fetch_in_parts<const BULK: bool>(
        &self,
        loglet: LogletId,
        holders: Vec<NodeId>,
        range: Range<Offset>,
        bytes_max: usize,
    ) -> Result<Vec<Record>, Unavailable> {
        let part_bytes = bytes_max.min(PART_BYTES_MAX);
        let fetch = |part| self.fetch::<BULK>(loglet, holders.clone(), part, part_bytes);
        let mut records = fetch(range.clone()).await?;
        let mut bytes = weight_of(&records);
        if bytes < PART_BYTES_MAX / 2 {
            return Ok(records);
        }
        // A few less, so that slightly larger ones still fit.
        let (next, count) = (range.start + records.len() as u64, records.len() * 15 / 16);
        let count = count.max(1) as u64;
        let starts = (0..(bytes_max / bytes.max(part_bytes)).min(PARTS_MAX).saturating_sub(1))
            .map(|part| next + part as u64 * count)
            .take_while(|&start| start < range.end);
        let mut parts = FuturesOrdered::from_iter(
            starts.map(|start| fetch(start..range.end.min(start + count))),
        );
        while let Some(Ok(part)) = parts.next().await {
            bytes += weight_of(&part);
            if bytes > bytes_max {
                break;
            }
            self.host().mark("copies.fetched_in_parts");
            let is_whole = part.len() as u64 == count;
            records.extend(part);
            if !is_whole {
                break;
            }
        }
        Ok(records)
    }
}

pub(super) fn weight_of(records: &[Record]) -> usize {
    records.iter().map(Record::weight).sum()
}
