//! The calls, latencies and sizes of each table and instance, in Prometheus's text format.
//!
//! They are not in the node's registry, whose histograms cannot weigh a sample, and whose labels
//! are not escaped.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::time::Duration;

use stratum_host::Instant;
use stratum_serving::Collection;

use super::gather::Merge;
use super::tally::{BUCKETS_PER_DOUBLING, Latencies, Tally};
use super::top::keep_largest;
use crate::Node;

/// Tables beyond so many are counted together, under an empty name.
const TABLES_MAX: usize = 100;
/// A series ends once it has had no call for this long, which makes room for another.
const IDLE_MAX: Duration = Duration::from_hours(1);
/// From 0.3 ms to 2.56 s.
const DOUBLINGS: std::ops::RangeInclusive<i8> = -4..=9;

/// Since each series began, with the time of its last call.
#[derive(Clone, Default)]
pub(super) struct Totals(BTreeMap<Collection, (Tally, Instant)>);

impl Totals {
    pub fn add(&mut self, now: Instant, second: &BTreeMap<&Collection, Tally>) {
        self.0.retain(|_, (_, last)| now - *last < IDLE_MAX);
        let mut tables = self.0.keys().filter(|it| !it.table.is_empty()).count();
        for (&collection, tally) in second {
            let mut series = collection.clone();
            if !series.table.is_empty() && !self.0.contains_key(&series) {
                tables += 1;
                if tables > TABLES_MAX {
                    series.table.clear();
                }
            }
            let (total, last) = self.0.entry(series).or_default();
            total.absorb(tally);
            *last = now;
        }
    }

    fn render(&self, page: &mut String) -> fmt::Result {
        let all = || self.0.iter().map(|(collection, (tally, _))| (labels(collection), tally));
        begin(page, "calls_total", "counter", "Clients' calls that came in here, from a sample")?;
        all()
            .try_for_each(|(of, it)| writeln!(page, "stratum_calls_total{{{of}}} {}", it.calls))?;
        begin(
            page,
            "call_errors_total",
            "counter",
            "Of those, the ones that were refused or failed",
        )?;
        for (of, tally) in all() {
            writeln!(page, "stratum_call_errors_total{{{of}}} {}", tally.errors)?;
        }
        begin(page, "call_bytes_total", "counter", "The size of their requests and answers")?;
        for (of, tally) in all() {
            writeln!(page, "stratum_call_bytes_total{{{of}}} {}", tally.bytes)?;
        }
        begin(page, "call_seconds", "histogram", "From a call's arrival to its answer")?;
        for (of, Tally { reads, writes, .. }) in all() {
            histogram(page, &format!("{of},kind=\"read\""), reads)?;
            histogram(page, &format!("{of},kind=\"write\""), writes)?;
        }
        Ok(())
    }
}

fn histogram(page: &mut String, of: &str, latencies: &Latencies) -> fmt::Result {
    const NAME: &str = "stratum_call_seconds";
    for bucket in DOUBLINGS.map(|it| it * BUCKETS_PER_DOUBLING) {
        let (end, count) = (Latencies::end_of(bucket), latencies.count_up_to(bucket));
        writeln!(page, "{NAME}_bucket{{{of},le=\"{end}\"}} {count}")?;
    }
    writeln!(page, "{NAME}_bucket{{{of},le=\"+Inf\"}} {}", latencies.count())?;
    writeln!(page, "{NAME}_sum{{{of}}} {}", latencies.total_micros as f64 / 1e6)?;
    writeln!(page, "{NAME}_count{{{of}}} {}", latencies.count())
}

fn render_sizes(page: &mut String, mut sizes: BTreeMap<Collection, u64>) -> fmt::Result {
    for (small, bytes) in keep_largest(&mut sizes, TABLES_MAX, |&bytes| bytes) {
        *sizes.entry(Collection { table: String::new(), ..small }).or_default() += bytes;
    }
    begin(page, "data_bytes", "gauge", "About what a table or an instance takes on this disk")?;
    sizes
        .iter()
        .try_for_each(|(of, it)| writeln!(page, "stratum_data_bytes{{{}}} {it}", labels(of)))
}

fn begin(page: &mut String, name: &str, kind: &str, help: &str) -> fmt::Result {
    writeln!(page, "# HELP stratum_{name} {help}.\n# TYPE stratum_{name} {kind}")
}

fn labels(Collection { database, table }: &Collection) -> String {
    let escaped = |name: &str| name.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
    format!("database=\"{}\",table=\"{}\"", escaped(database), escaped(table))
}

impl Node {
    /// This node's own.
    pub async fn usage_metrics(&self) -> String {
        let parts = self.sizes().await;
        let totals = self.usage().totals.lock().clone();
        let rendering = move || {
            let (mut page, mut sizes) = (String::new(), BTreeMap::new());
            parts
                .iter()
                .for_each(|it| *sizes.entry(it.collection.clone()).or_default() += it.bytes);
            let rendered = totals.render(&mut page).and_then(|()| render_sizes(&mut page, sizes));
            rendered.map(|()| page).expect("a String has room")
        };
        self.host().unblock(rendering).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_beyond_the_limit_share_a_series_until_others_fall_idle() {
        let table = |name: u32| Collection { database: "table".into(), table: name.to_string() };
        let (tables, mut totals) = (Vec::from_iter((0..1000).map(table)), Totals::default());
        let call = || Tally { calls: 1, ..Tally::default() };
        totals.add(Instant::default(), &tables.iter().map(|it| (it, call())).collect());
        assert_eq!(totals.0.len(), TABLES_MAX + 1);
        assert_eq!(totals.0.values().map(|(it, _)| it.calls).sum::<u64>(), 1000);
        totals.add(Instant::default() + IDLE_MAX, &[(&tables[999], call())].into());
        assert!(totals.0.keys().eq([&tables[999]]));
    }
}
