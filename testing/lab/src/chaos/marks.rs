//! When each fault was in force.
//!
//! As a file, it has a line for each: `START END words`. Times are seconds since 1970, as from
//! `date +%s.%N`, and END is `-` for a fault that has no length. Words that begin with
//! `no-majority` claim that no shard under load could reach a majority for all of that time.

use std::fmt;
use std::ops::Range;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, ensure};

use super::record::{Micros, SECOND};

pub const NO_MAJORITY: &str = "no-majority";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    pub during: Range<Micros>,
    pub words: String,
}

impl Mark {
    pub fn read_all(path: &Path) -> anyhow::Result<Vec<Self>> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let parse =
            |line: &str| line.parse().with_context(|| format!("`{line}` is not `START END words`"));
        text.lines().filter(|line| !line.trim().is_empty()).map(parse).collect()
    }

    pub fn denies_majority(&self) -> bool {
        self.words.starts_with(NO_MAJORITY)
    }
}

impl FromStr for Mark {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> anyhow::Result<Self> {
        let time = |text: &str| text.parse().map(|it: f64| (it * SECOND as f64).round() as Micros);
        let mut fields = line.split_whitespace();
        let start = time(fields.next().unwrap_or_default())?;
        let end = match fields.next().unwrap_or_default() {
            "-" => start,
            end => time(end)?,
        };
        ensure!(start <= end, "it ends before it starts");
        Ok(Self { during: start..end, words: Vec::from_iter(fields).join(" ") })
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for time in [self.during.start, self.during.end] {
            write!(f, "{}.{:06} ", time / SECOND, time % SECOND)?;
        }
        f.write_str(&self.words)
    }
}
