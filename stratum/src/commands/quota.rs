//! `stratum quota`.

use anyhow::{Context, ensure};
use indicatif::HumanBytes;
use stratum_cluster::{Instance, Quota, QuotaSubject};
use stratum_serving::Collection;

use super::columns;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::quotas::QuotaInUse;

const PATH: &str = "/v1/quotas";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Set a limit, such as `set client billing --rate 500` or `set table orders --space 10GiB`
    Set {
        #[command(flatten)]
        subject: Words,
        /// Calls a second, in the whole cluster. Each 4 KiB of a request or an answer counts as one more
        #[arg(long, required_unless_present = "space")]
        rate: Option<u64>,
        /// The size of one copy of the keys and values, such as 500MiB or 2GB
        #[arg(long, value_parser = parse_size)]
        space: Option<u64>,
    },
    /// Lift both limits
    Remove(Words),
    /// Show each quota, and how much of it is used
    List,
}

#[derive(clap::Args)]
struct Words {
    /// client, table, kv or namespace
    kind: String,
    /// A client as `stratum top` names it, a table, or an instance [default: the default instance]
    name: Option<String>,
}

impl Words {
    fn parse(self) -> anyhow::Result<QuotaSubject> {
        let Self { kind, name } = self;
        let instance =
            |database| QuotaSubject::Collection(Collection { database, table: String::new() });
        Ok(match (&*kind, name.as_deref()) {
            ("kv" | "namespace", None | Some(Instance::DEFAULT)) => instance(kind),
            ("kv" | "namespace", Some(name)) => instance(format!("{kind}/{name}")),
            ("client" | "table", None) => anyhow::bail!("name the {kind}"),
            ("client", Some(name)) => QuotaSubject::Client(name.into()),
            // As it is listed.
            ("instance", Some(name)) | (name, None) => instance(name.into()),
            (_, Some(name)) => {
                QuotaSubject::Collection(Collection { database: kind, table: name.into() })
            }
        })
    }
}

fn parse_size(text: &str) -> anyhow::Result<u64> {
    let advice = "give a whole number and a unit, such as 500MiB or 2GB";
    let unit = text.trim_start_matches(|it: char| it.is_ascii_digit());
    let number: u64 = text[..text.len() - unit.len()].parse().context(advice)?;
    let unit = unit.trim().to_ascii_lowercase();
    let power = |units: [&str; 5], base: u64| {
        units.iter().position(|it| *it == unit).map(|power| base.pow(power as u32))
    };
    let binary = power(["b", "kib", "mib", "gib", "tib"], 1024);
    let factor = binary.or(power(["b", "kb", "mb", "gb", "tb"], 1000)).context(advice)?;
    number.checked_mul(factor).context("that is too large")
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let admin = AdminClient::of(&self.target)?;
        match self.command {
            Command::Set { subject, rate, space } => {
                let new = Quota { subject: subject.parse()?, calls_per_second: rate, bytes: space };
                let Quota { subject, calls_per_second, bytes } = admin.post(PATH, &new)?;
                let rate = calls_per_second.map(|it| format!("{it} calls a second"));
                let limits = Vec::from_iter(rate.into_iter().chain(bytes.map(size)));
                println!("{subject} is limited to {}", limits.join(" and "));
            }
            Command::Remove(words) => {
                let subject = words.parse()?;
                let had_one: bool = admin.post(&format!("{PATH}/remove"), &subject)?;
                ensure!(had_one, "{subject} has no quota; see `stratum quota list`");
                println!("{subject} is no longer limited");
            }
            Command::List => {
                let all: Vec<QuotaInUse> = admin.get(PATH)?;
                let headings = ["quota of", ">calls/s", ">limit", ">space", ">limit"];
                print!("{}", columns(&headings, all.iter().map(cells)));
            }
        }
        Ok(())
    }
}

fn cells(QuotaInUse { quota, used }: &QuotaInUse) -> Vec<String> {
    let rate =
        quota.calls_per_second.map(|it| [used.calls_per_second, it].map(|it| it.to_string()));
    let space = quota.bytes.map(|it| [used.bytes.map_or("(counting)".into(), size), size(it)]);
    let figures = [rate, space].map(|pair| pair.unwrap_or(["-", "-"].map(String::from)));
    std::iter::once(quota.subject.to_string()).chain(figures.into_iter().flatten()).collect()
}

fn size(bytes: u64) -> String {
    HumanBytes(bytes).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_needs_a_unit_and_must_fit() {
        let sizes = ["0B", "2GB", "3 mib"].map(|it| parse_size(it).unwrap());
        assert_eq!(sizes, [0, 2_000_000_000, 3 << 20]);
        for wrong in ["", "10", "GiB", "1.5GiB", "-1B", "1G", "99999999TiB", "1\u{e9}"] {
            assert!(parse_size(wrong).is_err(), "{wrong}");
        }
    }
}
