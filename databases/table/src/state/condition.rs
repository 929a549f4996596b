//! Conditions on the values of a row's columns.

use std::cmp::Ordering;

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use stratum_table_api::pb::{self, condition::Test, value::Kind};

use super::StoredRow;

/// What must hold of one row. They are in the order of their columns, so one pass checks them all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Conditions(Vec<Condition>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Condition {
    column: String,
    check: Check,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Check {
    Absent,
    Present,
    /// With a `Value` message, and which outcomes pass.
    Compare {
        value: Bytes,
        less: bool,
        equal: bool,
        greater: bool,
    },
}

impl FromIterator<pb::Condition> for Conditions {
    fn from_iter<I: IntoIterator<Item = pb::Condition>>(messages: I) -> Self {
        let mut conditions = Vec::from_iter(messages.into_iter().map(Condition::from));
        conditions.sort_by(|one, other| one.column.cmp(&other.column));
        Self(conditions)
    }
}

impl From<pb::Condition> for Condition {
    fn from(message: pb::Condition) -> Self {
        let check = match message.test() {
            Test::Absent => Check::Absent,
            Test::Present => Check::Present,
            test => Check::Compare {
                value: message.value.unwrap_or_default().encode_to_vec().into(),
                less: matches!(test, Test::Less | Test::AtMost | Test::NotEqual),
                equal: matches!(test, Test::Equal | Test::AtMost | Test::AtLeast),
                greater: matches!(test, Test::Greater | Test::AtLeast | Test::NotEqual),
            },
        };
        Self { column: message.column, check }
    }
}

impl Conditions {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn hold_of(&self, row: Option<&StoredRow>) -> bool {
        let by_column = self.0.chunk_by(|one, next| one.column == next.column);
        let values = StoredRow::cells(row).pick(by_column.clone().map(|it| it[0].column.as_str()));
        by_column.zip(values).all(|(all, found)| all.iter().all(|it| it.check.passes(&found)))
    }
}

impl Check {
    fn passes(&self, found: &Option<Kind>) -> bool {
        match *self {
            Self::Absent => found.is_none(),
            Self::Present => found.is_some(),
            Self::Compare { ref value, less, equal, greater } => {
                let given = pb::Value::decode(value.clone()).ok().and_then(|it| it.kind);
                match found.as_ref().zip(given).and_then(|(found, given)| compare(found, &given)) {
                    Some(Ordering::Less) => less,
                    Some(Ordering::Equal) => equal,
                    Some(Ordering::Greater) => greater,
                    None => false,
                }
            }
        }
    }
}

fn compare(left: &Kind, right: &Kind) -> Option<Ordering> {
    match (left, right) {
        (Kind::Blob(left), Kind::Blob(right)) => Some(left.cmp(right)),
        (Kind::Text(left), Kind::Text(right)) => Some(left.cmp(right)),
        (Kind::Flag(left), Kind::Flag(right)) => Some(left.cmp(right)),
        (Kind::Integer(left), Kind::Integer(right)) => Some(left.cmp(right)),
        (Kind::Real(left), Kind::Real(right)) => left.partial_cmp(right),
        // Rounding keeps the order, and a real that an integer rounds to is whole.
        (&Kind::Integer(integer), &Kind::Real(real)) => {
            let rounded = (integer as f64).partial_cmp(&real)?;
            Some(rounded.then(i128::from(integer).cmp(&(real as i128))))
        }
        (Kind::Real(_), Kind::Integer(_)) => compare(right, left).map(Ordering::reverse),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_and_reals_are_compared_exactly() {
        for (integer, real, expected) in [
            (8, 8.0, Some(Ordering::Equal)),
            (0, -0.0, Some(Ordering::Equal)),
            (0, 0.5, Some(Ordering::Less)),
            ((1 << 53) + 1, (1u64 << 53) as f64, Some(Ordering::Greater)),
            (i64::MAX, i64::MAX as f64, Some(Ordering::Less)),
            (i64::MIN, f64::NEG_INFINITY, Some(Ordering::Greater)),
            (0, f64::NAN, None),
        ] {
            let (integer, real) = (Kind::Integer(integer), Kind::Real(real));
            assert_eq!(compare(&integer, &real), expected);
            assert_eq!(compare(&real, &integer), expected.map(Ordering::reverse));
        }
    }
}
