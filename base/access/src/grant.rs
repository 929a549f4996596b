//! A right to some part of the cluster.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Stands in for a database's name. To read the cluster is to see its status and metrics. To
/// administer it is to have every right to everything, since that includes giving rights.
pub const CLUSTER: &str = "cluster";

/// Each includes those before it. A write tells of what it overwrote, so writers are readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    Read,
    Write,
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub right: Right,
    /// A database's name, one of its named instances as in `kv/staging`, or [`CLUSTER`].
    pub on: String,
    /// One table or log, or else all of them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// What the keys must begin with. In a table, that is the partition keys.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub prefix: String,
}

/// What a request touches.
#[derive(Clone, Copy, Debug)]
pub struct Resource<'a> {
    pub database: &'a str,
    /// Empty where a database has no tables, and for all of them at once.
    pub name: &'a str,
    pub keys: Keys<'a>,
}

#[derive(Clone, Copy, Debug)]
pub enum Keys<'a> {
    One(&'a [u8]),
    /// From the first, to just before the second or else to the end. One grant must cover them all.
    Range(&'a [u8], Option<&'a [u8]>),
    All,
    /// None in particular, so that a right to any of them will do.
    Any,
}

impl<'a> Resource<'a> {
    pub const CLUSTER: Self = Self::all_of(CLUSTER);

    pub const fn all_of(database: &'a str) -> Self {
        Self { database, name: "", keys: Keys::All }
    }
}

impl Grant {
    pub fn covers(&self, right: Right, resource: Resource) -> bool {
        let is_whole = self.name.is_none() && self.prefix.is_empty();
        if self.right == Right::Admin && is_whole && self.on == CLUSTER {
            return true;
        }
        self.right >= right
            && self.on == resource.database
            && self.name.as_ref().is_none_or(|name| name == resource.name && !name.is_empty())
            && resource.keys.all_begin_with(self.prefix.as_bytes())
    }
}

impl Keys<'_> {
    fn all_begin_with(self, prefix: &[u8]) -> bool {
        let Some((last, first)) = prefix.split_last() else { return true };
        match self {
            Self::One(key) => key.starts_with(prefix),
            Self::Range(from, Some(to)) => {
                // A prefix is text, which has no byte 0xff, so the last byte has a successor.
                let is_just_beyond = to.split_last() == Some((&(last + 1), first));
                from.starts_with(prefix) && (to.starts_with(prefix) || is_just_beyond)
            }
            Self::Range(_, None) | Self::All => false,
            Self::Any => true,
        }
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        })
    }
}

/// As `stratum access grant` takes it.
impl fmt::Display for Grant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.right, self.on)?;
        if let Some(name) = &self.name {
            write!(f, " {name:?}")?;
        }
        if !self.prefix.is_empty() {
            write!(f, " --prefix {:?}", self.prefix)?;
        }
        Ok(())
    }
}
