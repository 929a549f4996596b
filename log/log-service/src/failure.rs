//! Failures, as clients are told them.

use std::fmt;

use stratum_log::AppendError;

use crate::ENTRY_BYTES_MAX;
use crate::pb::{Code, Failure};

pub(crate) fn check_size(entry: &[u8]) -> Result<(), Failure> {
    match entry.len() {
        ..=ENTRY_BYTES_MAX => Ok(()),
        bytes => Err(Code::Invalid.because(format!(
            "an entry of {bytes} bytes is over the limit of {ENTRY_BYTES_MAX}; split it"
        ))),
    }
}

impl Code {
    pub(crate) fn because(self, message: impl Into<String>) -> Failure {
        Failure { code: self.into(), message: message.into() }
    }
}

impl Failure {
    /// Whether it is certain that nothing changed. A code from a later version is not.
    pub fn is_refusal(&self) -> bool {
        self.code() != Code::OutcomeUnknown
    }
}

impl From<AppendError> for Failure {
    fn from(error: AppendError) -> Self {
        let code = match error {
            AppendError::TooLarge(_) => Code::Invalid,
            AppendError::Overloaded => Code::Overloaded,
            AppendError::Unavailable(_) => Code::Refused,
            AppendError::OutcomeUnknown => Code::OutcomeUnknown,
        };
        code.because(error.to_string())
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.is_refusal() { "refused" } else { "outcome unknown" };
        write!(f, "{verdict}: {}", self.message)
    }
}

impl std::error::Error for Failure {}
