//! What the log keeps of a session's password, so that no reader of a backup can resume the session.
//!
//! Older and imported passwords are kept as they are. A mark tells the kinds apart before the session
//! is known. The hash bears it too, so whoever presents a hash has that hashed again.

use aws_lc_rs::digest::{SHA256, digest};
use stratum_host::Host;
use stratum_stack::{Feature, Format};

use crate::model::Password;

/// It leaves 96 bits for the secret. One older password in 2^32 has it by chance, and fails.
const MARK: [u8; 4] = *b"\x9dSHA";

pub(super) fn draw(host: &Host, format: Format) -> Password {
    let [high, low] = [(); 2].map(|()| u128::from(host.random()));
    let random = (high << u64::BITS | low).to_le_bytes();
    if format.has(Feature::SessionPasswordsAreHashed) { marked(&random) } else { random }
}

pub(super) fn stored(password: Password) -> Password {
    if password.starts_with(&MARK) { marked(digest(&SHA256, &password).as_ref()) } else { password }
}

fn marked(bytes: &[u8]) -> Password {
    std::array::from_fn(|index| MARK.get(index).copied().unwrap_or(bytes[index]))
}
