//! What goes into the log, and what comes of it.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::history::{Change, LeaseId, Revision, Span};
use crate::pb;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// A put, a deletion or a transaction.
    Write(Proto<pb::RequestOp>),
    Grant {
        id: LeaseId,
        ttl_seconds: i64,
        /// There is none in the first format, and such a lease is not counted.
        quota: Option<LeaseQuota>,
        owner: Option<String>,
    },
    Revoke(LeaseId),
    Compact(Revision),
    /// Frees a little of what was compacted. It is the step of a job, as is the next.
    Sweep,
    /// Deletes more keys of a lease that has ended.
    Detach {
        id: LeaseId,
        from: Bytes,
    },
    /// Records more of a large deletion. A timer sent it before the third format.
    Record {
        from: Bytes,
    },
    /// Sets again the two timers that had one key in the first format, since either may be lost.
    Resume,
    /// Revokes a lease only if each of its keys begins with one of the prefixes, or lies in one of
    /// the spans.
    RevokeWithin {
        id: LeaseId,
        prefixes: Vec<String>,
        /// In order, and apart. There are none before the third format.
        spans: Vec<Span>,
    },
    Import(stratum_import::Step<super::Record>),
    /// The step of the job that records a large deletion.
    RecordHidden {
        deleted_at: Revision,
    },
}

/// Every replica keeps each lease in memory. The limits are a node's setting, so they come with the
/// command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseQuota {
    pub client: String,
    pub client_leases_max: u64,
    pub leases_max: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub revision: Revision,
    /// A [`pb::ResponseOp`], which is empty for all but a write. It may be tens of megabytes, so it
    /// is encoded once, and not each time that the stack measures or copies the reply.
    pub op: Bytes,
}

pub struct Event {
    pub(crate) change: Change,
    /// What was put, if it is at hand.
    pub(crate) value: Option<Bytes>,
}

impl Event {
    /// Whether it stands for a whole [`Deletion`](crate::history::Deletion), whose changes are to
    /// be had only from the history. An import has such events too.
    pub(crate) fn is_large_deletion(&self) -> bool {
        self.change.before.is_none() && self.change.after.is_none()
    }
}

/// A message that is stored as protobuf, so that it may gain fields.
#[derive(Clone, Debug)]
pub struct Proto<M>(pub M);

impl<M: prost::Message> Serialize for Proto<M> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0.encode_to_vec())
    }
}

impl<'de, M: prost::Message + Default> Deserialize<'de> for Proto<M> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(from)?;
        let message = M::decode(bytes).map_err(de::Error::custom)?;
        // Protobuf skips a field that it does not know. A replica that did so would apply something
        // else than a newer build does.
        if message.encoded_len() != bytes.len() {
            return Err(de::Error::unknown_field("", &[]));
        }
        Ok(Self(message))
    }
}

/// For a field that is a list of messages, and only goes between nodes.
pub(crate) mod as_protobufs {
    use super::*;

    pub fn serialize<S: Serializer>(all: &[impl prost::Message], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(all.iter().map(|it| Bytes::from(it.encode_to_vec())))
    }

    pub fn deserialize<'de, M: prost::Message + Default, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Vec<M>, D::Error> {
        Ok(Vec::<Proto<M>>::deserialize(from)?.into_iter().map(|it| it.0).collect())
    }
}

#[cfg(test)]
mod tests {
    use stratum_types::wire;

    use super::*;

    #[test]
    fn a_request_with_a_field_of_a_newer_etcd_is_refused_as_newer() {
        let read = |put: &[u8]| {
            let request = [&[2 << 3 | 2, put.len() as u8], put].concat();
            wire::decode::<Proto<pb::RequestOp>>(&wire::encode(&request))
        };
        let (key, field_15) = ([1 << 3 | 2, 1, b'k'], [15 << 3, 1]);
        assert!(read(&key).is_ok());
        assert!(read(&[&key[..], &field_15].concat()).unwrap_err().is_newer());
    }
}
