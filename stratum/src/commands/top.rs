//! `stratum top`.

use std::io::{IsTerminal, Write, stdout};
use std::time::Duration;

use indicatif::{HumanBytes, HumanCount};
use serde_json::Value;
use stratum_serving::Collection;

use super::{columns, is_broken_pipe, listed, quoted};
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::top::{Busiest, BusyKey, Rates};

const REFRESH_PAUSE: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

#[derive(clap::Args)]
pub struct Args {
    /// How many keys, tables and clients to show
    #[arg(long, short = 'n', default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..=100))]
    limit: u8,
    /// Print once, even on a terminal
    #[arg(long)]
    once: bool,
    /// Print once, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        self.show().or_else(|error| if is_broken_pipe(&error) { Ok(()) } else { Err(error) })
    }

    fn show(&self) -> anyhow::Result<()> {
        let admin = AdminClient::of(&self.target)?;
        let mut page = self.page(&admin)?;
        if self.once || self.json || !stdout().is_terminal() {
            return Ok(stdout().write_all(page.as_bytes())?);
        }
        loop {
            write!(stdout(), "{CLEAR_SCREEN}{page}")?;
            std::thread::sleep(REFRESH_PAUSE);
            page = self.page(&admin).unwrap_or_else(|error| format!("{error:#}\n"));
        }
    }

    fn page(&self, admin: &AdminClient) -> anyhow::Result<String> {
        let mut top: Busiest = admin.get("/v1/top")?;
        top.keys.truncate(self.limit.into());
        top.tables.truncate(self.limit.into());
        top.clients.truncate(self.limit.into());
        Ok(if self.json { serde_json::to_string_pretty(&top)? + "\n" } else { text(&top) })
    }
}

fn text(Busiest { seconds, silent, all, keys, tables, clients }: &Busiest) -> String {
    let [calls, bytes, writes, errors, read_p99, write_p99] = figures(all);
    let mut page = format!(
        "Over the last {seconds} s: {calls} calls, {bytes}, {writes} writes and {errors} errors a second. \
         The p99 is {read_p99} for reads and {write_p99} for writes.\n"
    );
    if !silent.is_empty() {
        page += &format!("This leaves out {}, which did not answer.\n", listed(silent));
    }
    let keys = keys.iter().map(|it| {
        let client = format!("{} ({:.0}%)", quoted(&it.client), 100.0 * it.client_share);
        (&it.rates, [client, collection(&it.collection), key(it)])
    });
    let tables = tables.iter().map(|it| {
        let size = it.disk_bytes.map_or("-".into(), |bytes| HumanBytes(bytes).to_string());
        (&it.rates, [size, collection(&it.collection)])
    });
    page + &section(["busiest client", "in", "key"], keys)
        + &section([">on disk", "table or instance"], tables)
        + &section(["client"], clients.iter().map(|it| (&it.rates, [quoted(&it.client)])))
}

fn section<'a, const N: usize>(
    headings: [&str; N],
    rows: impl Iterator<Item = (&'a Rates, [String; N])>,
) -> String {
    let common = [">calls/s", ">bytes/s", ">writes/s", ">errors/s", ">read p99", ">write p99"];
    let rows = rows.map(|(rates, names)| figures(rates).into_iter().chain(names).collect());
    format!("\n{}", columns(&[&common[..], &headings].concat(), rows))
}

fn figures(rates: &Rates) -> [String; 6] {
    let rate = |it: f64| match it > 0.0 && it < 10.0 {
        true => format!("{it:.1}"),
        false => HumanCount(it.round() as u64).to_string(),
    };
    let time = |it: Option<f64>| it.map_or("-".into(), |it| format!("{:.2} ms", 1000.0 * it));
    let Rates { calls, bytes, writes, errors, read_p99, write_p99, .. } = *rates;
    let bytes = HumanBytes(bytes as u64).to_string();
    [rate(calls), bytes, rate(writes), rate(errors), time(read_p99), time(write_p99)]
}

fn collection(Collection { database, table }: &Collection) -> String {
    if table.is_empty() {
        quoted(database)
    } else {
        [database, table].map(|it| quoted(it)).join(" ")
    }
}

fn key(BusyKey { key, is_cut, row, .. }: &BusyKey) -> String {
    let shown = |name: &Value| match name.as_str() {
        Some(text) => format!("{text:?}"),
        None => format!("0x{}", name["hex"].as_str().unwrap_or_default()),
    };
    let Some(key) = key else { return "(hidden)".into() };
    let row = row.as_ref().map(|row| format!(", mostly row {}", shown(row)));
    format!("{}{}{}", shown(key), if *is_cut { "..." } else { "" }, row.unwrap_or_default())
}
