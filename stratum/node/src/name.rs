//! What operators call a node: its ID, or a name that ends in the number of its ID.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, ensure};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use stratum_types::{LogId, NodeId};

/// As for a label of a host name.
const BYTES_MAX: usize = 63;

/// `n3`, `db3` and `stratum-3` all have the ID n3. So a name needs no lookup, and works while the
/// MetaStore is down.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct NodeName {
    pub id: NodeId,
    text: String,
}

impl NodeName {
    /// `None` if it is only the ID.
    pub fn name(&self) -> Option<String> {
        self.text.parse::<NodeId>().is_err().then(|| self.text.clone())
    }
}

impl FromStr for NodeName {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let advice = || {
            format!(
                "{text:?} cannot name a node; begin with a letter and end with the node's own \
                 number, as in n1, db1 or stratum-0"
            )
        };
        let is_plain = text.starts_with(|it: char| it.is_ascii_alphabetic())
            && text.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it));
        ensure!(is_plain && text.len() <= BYTES_MAX, advice());
        ensure!(text.parse::<LogId>().is_err(), "{text} is a shard, and not a node");
        let stem = text.trim_end_matches(|it: char| it.is_ascii_digit());
        let number = text[stem.len()..].parse().ok().with_context(advice)?;
        Ok(Self { id: NodeId(number), text: text.into() })
    }
}

impl TryFrom<String> for NodeName {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

/// For an option of a command.
pub fn parse_id(text: &str) -> anyhow::Result<NodeId> {
    Ok(text.parse::<NodeName>()?.id)
}

pub(super) fn deserialize_id<'de, D: Deserializer<'de>>(from: D) -> Result<NodeId, D::Error> {
    Ok(NodeName::deserialize(from)?.id)
}

pub(super) fn deserialize_seeds<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<BTreeMap<NodeId, String>, D::Error> {
    let mut seeds = BTreeMap::new();
    for (name, address) in BTreeMap::<String, String>::deserialize(from)? {
        let id = parse_id(&name).map_err(Error::custom)?;
        if seeds.insert(id, address).is_some() {
            let why = format!("{name} and another seed are both {id}; give each its own number");
            return Err(Error::custom(why));
        }
    }
    Ok(seeds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_ends_in_the_number_of_its_id() {
        for (text, id, is_named) in [("n3", 3, false), ("db03", 3, true), ("stratum-0", 0, true)] {
            let name: NodeName = text.parse().unwrap();
            assert_eq!((name.id, name.name().is_some()), (NodeId(id), is_named));
        }
        let long = "a".repeat(BYTES_MAX) + "1";
        for text in ["", "7", "db", "s1", "db 1", "<b>1", "db1.net2", "n4294967296", "é1", &long] {
            assert!(parse_id(text).is_err(), "{text}");
        }
    }

    #[test]
    fn two_seeds_may_not_have_one_number() {
        let seeds = serde_json::json!({"east-1": "a:7004", "west-1": "b:7004"});
        assert!(deserialize_seeds(seeds).unwrap_err().to_string().contains("both n1"));
    }
}
