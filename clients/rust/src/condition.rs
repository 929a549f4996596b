//! Conditions on the values of columns.

use stratum_table_api::pb::{self, condition::Test};

use crate::{Row, Value};

/// What [must hold](crate::Mutation::only_if) of one column, as in `Condition::at_least("left", 1)`.
///
/// Integers and reals compare with each other. No comparison holds, not even `not_equal`, if the
/// row or the column is missing, or the column is of another kind.
#[derive(Clone, Debug)]
#[must_use]
pub struct Condition(pub(crate) pb::Condition);

macro_rules! comparisons {
    ($($name:ident => $test:ident),+) => {$(
        pub fn $name(column: impl Into<String>, value: impl Into<Value>) -> Self {
            Self::new(column, Test::$test, Some(value.into()))
        }
    )+};
}

impl Condition {
    comparisons!(
        equal => Equal, not_equal => NotEqual, less => Less, at_most => AtMost,
        greater => Greater, at_least => AtLeast
    );

    /// The row lacks the column, or there is no row.
    pub fn absent(column: impl Into<String>) -> Self {
        Self::new(column, Test::Absent, None)
    }

    pub fn present(column: impl Into<String>) -> Self {
        Self::new(column, Test::Present, None)
    }

    #[doc(hidden)]
    pub fn new(column: impl Into<String>, test: Test, value: Option<Value>) -> Self {
        let value = value.map(Value::into_message);
        Self(pb::Condition { column: column.into(), test: test.into(), value })
    }
}

/// Why a write with conditions changed nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct Unmet {
    /// The first mutation whose conditions or `if_version` did not hold, from zero.
    pub mutation: usize,
    /// That mutation's row, as the write found it.
    pub row: Option<Row>,
}

/// So that errors can be compared. One whose row has a NaN equals no other.
impl Eq for Unmet {}

impl From<pb::Unmet> for Unmet {
    fn from(pb::Unmet { mutation, row }: pb::Unmet) -> Self {
        Self { mutation: mutation as usize, row: row.map(Row::from_message) }
    }
}
