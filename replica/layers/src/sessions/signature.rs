//! Signs sessions with HMAC-SHA-256 under the cluster's secret, cut to 128 bits as in RFC 4868.
//!
//! A session is checked on every write. So each thread keeps the key's schedule, and remembers the
//! signatures that it last found good. That changes only how long a check takes.

use std::cell::RefCell;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

pub(super) type Signature = [u8; 16];

/// Keeps this use of the secret apart from the others.
const LABEL: &[u8] = b"stratum session\0";
const REMEMBERED_MAX: usize = 4096;

type Signed = SmallVec<[u8; 36]>;

struct Signer {
    secret: Vec<u8>,
    key: hmac::Key,
    /// By a hash of what was signed. A forgery is never put here, so it displaces nothing.
    good: Vec<Option<(Signed, Signature)>>,
}

thread_local! {
    static SIGNER: RefCell<Option<Signer>> = const { RefCell::new(None) };
}

pub(super) fn sign(secret: &[u8], signed: &[u8]) -> Signature {
    with_signer(secret, |signer| signer.sign(signed))
}

/// The time that it takes does not tell how much of a guessed signature was right.
pub(super) fn verify(secret: &[u8], signed: &[u8], signature: &Signature) -> bool {
    with_signer(secret, |signer| {
        let slot = xxh3_64(signed) as usize % REMEMBERED_MAX;
        if let Some((known, right)) = &signer.good[slot]
            && known[..] == *signed
        {
            return verify_slices_are_equal(right, signature).is_ok();
        }
        let is_good = verify_slices_are_equal(&signer.sign(signed), signature).is_ok();
        if is_good {
            signer.good[slot] = Some((Signed::from_slice(signed), *signature));
        }
        is_good
    })
}

fn with_signer<R>(secret: &[u8], then: impl FnOnce(&mut Signer) -> R) -> R {
    SIGNER.with_borrow_mut(|signer| {
        signer.take_if(|signer| signer.secret != secret);
        then(signer.get_or_insert_with(|| Signer {
            secret: secret.into(),
            key: hmac::Key::new(hmac::HMAC_SHA256, secret),
            good: vec![None; REMEMBERED_MAX],
        }))
    })
}

impl Signer {
    fn sign(&self, signed: &[u8]) -> Signature {
        let mut context = hmac::Context::with_key(&self.key);
        context.update(LABEL);
        context.update(signed);
        *context.sign().as_ref().first_chunk().expect("SHA-256 gives 32 bytes")
    }
}

#[cfg(test)]
mod tests {
    use stratum_stack::FailureKind;

    use super::*;
    use crate::sessions::SessionId;

    /// Clients keep sessions across upgrades. The signature is from Python's `hmac` module.
    #[test]
    fn a_golden_session_is_good_and_a_longer_one_is_refused_as_newer() {
        let signed = Vec::from_iter(1..=20);
        let golden = [&signed[..], &0x249a147786241bf9c5fcdfcc8a60af68_u128.to_be_bytes()].concat();
        assert_eq!(SessionId::parse(&golden, b"secret", "").unwrap().to_bytes(), golden);

        let signed = Vec::from_iter(1..=21);
        let newer = [&signed[..], &sign(b"secret", &signed)].concat();
        assert_eq!(
            SessionId::parse(&newer, b"secret", "").unwrap_err().kind,
            FailureKind::Unavailable
        );
    }

    /// The name's hash is from `sha256sum`.
    #[test]
    fn a_golden_bound_session_is_good_only_for_its_client() {
        let ada = 0xfdee430d40bd57deeac186cd9790033d_u128.to_be_bytes();
        let signed = Vec::from_iter((1..=20).chain(ada));
        let golden = [&signed[..], &sign(b"secret", &signed)].concat();
        let parse =
            |bytes, sender| SessionId::parse(bytes, b"secret", sender).map_err(|it| it.kind);
        let session = parse(&golden, "ada").unwrap();
        assert_eq!(session.bound_to("ada", b"secret").to_bytes(), golden);
        assert_eq!([parse(&golden, "bob"), parse(&golden, "")], [Err(FailureKind::Expired); 2]);

        let stripped = [&golden[..20], &golden[36..]].concat();
        assert_eq!(parse(&stripped, "bob"), Err(FailureKind::Invalid));
    }

    #[test]
    fn a_remembered_signature_vouches_for_nothing_else() {
        let good = sign(b"secret", b"a");
        assert!(verify(b"secret", b"a", &good) && verify(b"secret", b"a", &good));
        assert!(!verify(b"secret", b"a", &[0; 16]));
        // Some of these fall into the same slot.
        assert!((0..1u32 << 15).all(|other| !verify(b"secret", &other.to_le_bytes(), &good)));
        assert!(!verify(b"another", b"a", &good));
    }
}
