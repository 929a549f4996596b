//! A session's name, which any node can issue and any node can check, and a request's.

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use stratum_host::{Host, WallTime};
use stratum_stack::{Dataset, DatasetId, Failure, FailureKind, Feature, Format};
use xxhash_rust::xxh3::xxh3_64;

use super::FOREIGN;
use super::signature::{self, Signature};

/// Bounds the hashing that a made-up ID can cause.
const SIGNED_BYTES_MAX: usize = 240;
/// A name and a dataset's ID.
const UNBOUND_BYTES: usize = 20;
/// The last field of a session that [is claimed](SessionId::is_claimed).
const CLAIMED: u8 = 9;

/// Issuing one writes nothing, and it is good on every shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId {
    pub(super) name: Name,
    newest_dataset: DatasetId,
    /// Of the one client that may use it, if it is [bound](Self::bound_to).
    client: Option<Fingerprint>,
    is_claimed: bool,
    signature: Signature,
}

/// Of a client's name. Unlike a digest, it does not let anyone make up a name that matches.
type Fingerprint = [u8; 16];

/// Stands for the client that opened a session. Clients are hashed onto a fixed number of these, so
/// that what is kept for each is bounded too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Owner(u16);

impl Owner {
    const COUNT: u64 = 1024;

    pub fn of(number: u64) -> Self {
        Self((number % Self::COUNT) as u16)
    }
}

/// The part that goes into the log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct Name {
    pub issued: WallTime,
    /// Its lowest bits are the owner.
    random: u64,
}

impl SessionId {
    /// `secret` is the cluster's: random, and the same on every node. All sessions that are issued
    /// this way count as one client's, and are for what a node does of its own accord.
    pub fn issue(host: &Host, secret: &[u8]) -> Self {
        Self::issue_to("", host, secret, DatasetId(0))
    }

    /// `client` is the [sender](stratum_stack::Proposal::sender) of its writes. A full shard forgets
    /// the sessions of the one that has most. `newest_dataset` is the highest ID that this node
    /// knows, for a database whose datasets can be removed.
    pub fn issue_to(client: &str, host: &Host, secret: &[u8], newest_dataset: DatasetId) -> Self {
        let owner = Owner::of(digest_of(client));
        let random = host.random() / Owner::COUNT * Owner::COUNT + u64::from(owner.0);
        let name = Name { issued: host.logical_time(), random };
        Self {
            name,
            newest_dataset,
            client: None,
            is_claimed: false,
            signature: Signature::default(),
        }
        .signed(secret)
    }

    /// Makes it [parse](Self::parse) only for this client. That is for names in certificates.
    pub fn bound_to(self, client: &str, secret: &[u8]) -> Self {
        Self { client: Some(fingerprint_of(client)), ..self }.signed(secret)
    }

    /// For a session that is issued while the cluster has `format`.
    pub fn issued_in(self, format: Format, secret: &[u8]) -> Self {
        Self { is_claimed: format.has(Feature::RequestIdsAreClaimed), ..self }.signed(secret)
    }

    /// Whether it is too young for any request of its caller's own to have gone without a claim.
    pub fn is_claimed(&self) -> bool {
        self.is_claimed
    }

    /// Where new sessions are [bound](Self::bound_to), refuse any other. One name in 1,024 would pass
    /// for its owner's, and nothing in it or in its answers tells the two apart.
    #[inline]
    pub fn check_bound_if(&self, binds: bool) -> Result<(), Failure> {
        if self.client.is_none() && binds {
            let why = "the session is from before an upgrade, and names no client; open a new one";
            return Err(FailureKind::Expired.because(why));
        }
        Ok(())
    }

    fn signed(self, secret: &[u8]) -> Self {
        Self { signature: signature::sign(secret, &self.fields()), ..self }
    }

    fn fields(&self) -> Vec<u8> {
        let client = self.client.as_slice().as_flattened();
        let claimed: &[u8] = if self.is_claimed { &[CLAIMED] } else { &[] };
        [&self.name.to_bytes()[..], &self.newest_dataset.0.to_be_bytes(), client, claimed].concat()
    }

    /// Refuses a session that may have written to an earlier dataset of the same name. The answers
    /// are with that one's shards, so a retry would take effect again.
    #[inline]
    pub fn check_fit_for(&self, dataset: &Dataset) -> Result<(), Failure> {
        if dataset.is_successor && self.newest_dataset < dataset.id {
            let why = "the name was dropped and used again since the session began; open a new one";
            return Err(FailureKind::Expired.because(why));
        }
        Ok(())
    }

    /// The same for all of a session's requests, and random.
    pub fn hash(&self) -> u64 {
        self.name.random / Owner::COUNT
    }

    /// Another session of the same client, for notes about this one's requests. They then do not pass for those
    /// requests' answers at a shard that has both. It has no signature, so it cannot be given out.
    pub fn for_claims(self) -> Self {
        let name = Name { random: self.name.random ^ 1 << 63, ..self.name };
        Self { name, signature: Signature::default(), ..self }
    }

    /// Its fields, and then their signature. A later format may put more fields before that.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.fields()[..], &self.signature].concat()
    }

    /// Refuses whatever was not issued with this `secret`, or is bound to another than `sender`.
    pub fn parse(bytes: &[u8], secret: &[u8], sender: &str) -> Result<Self, Failure> {
        let Some((signed, &signature)) = bytes.split_last_chunk().filter(|(signed, signature)| {
            signed.len() <= SIGNED_BYTES_MAX && signature::verify(secret, signed, signature)
        }) else {
            // Clients know it by these words.
            let why = "this cluster did not issue that session; open a new one";
            return Err(FailureKind::Invalid.because(why));
        };
        let (short, more) = signed.split_at(signed.len().min(UNBOUND_BYTES));
        let ((&[name], &[a, b, c, d]), (client @ ([] | [_]), claimed @ ([] | [CLAIMED]))) =
            (short.as_chunks(), more.as_chunks())
        else {
            let why = "a newer build issued that session; call another node, or upgrade this one";
            return Err(FailureKind::Unavailable.because(why));
        };
        let client = client.first().copied();
        if client.is_some_and(|client| client != fingerprint_of(sender)) {
            return Err(FailureKind::Expired.because(FOREIGN));
        }
        let newest_dataset = DatasetId(u32::from_be_bytes([a, b, c, d]));
        Ok(Self {
            name: Name::from_bytes(name),
            newest_dataset,
            client,
            is_claimed: !claimed.is_empty(),
            signature,
        })
    }
}

/// It is stored, so it never changes.
pub(super) fn digest_of(client: &str) -> u64 {
    xxh3_64(client.as_bytes())
}

fn fingerprint_of(client: &str) -> Fingerprint {
    *digest(&SHA256, client.as_bytes()).as_ref().first_chunk().expect("SHA-256 gives 32 bytes")
}

impl Name {
    pub fn owner(self) -> Owner {
        Owner::of(self.random)
    }

    fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.issued.0) << 64 | u128::from(self.random)).to_be_bytes()
    }

    fn from_bytes(bytes: [u8; 16]) -> Self {
        let both = u128::from_be_bytes(bytes);
        Self { issued: WallTime((both >> 64) as u64), random: both as u64 }
    }
}

/// A request's ID as the log has it. It is encoded as one block, since four varints, each written
/// twice and read once, were a third of this layer's cost.
#[derive(Clone, Copy)]
pub struct Once {
    pub(super) name: Name,
    pub(super) request: u64,
    pub(super) settled_below: u64,
}

impl Serialize for Once {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let words = [self.name.issued.0, self.name.random, self.request, self.settled_below];
        to.serialize_bytes(words.map(u64::to_le_bytes).as_flattened())
    }
}

impl<'de> Deserialize<'de> for Once {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (&[a, b, c, d], []) = <&[u8]>::deserialize(from)?.as_chunks() else {
            return Err(de::Error::custom("a request's ID is 32 bytes long"));
        };
        let [issued, random, request, settled_below] = [a, b, c, d].map(u64::from_le_bytes);
        Ok(Self { name: Name { issued: WallTime(issued), random }, request, settled_below })
    }
}
