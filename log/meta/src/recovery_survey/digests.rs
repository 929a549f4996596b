//! A node has the map twice, which may not fit in a message, and hundreds of nodes have the same. So
//! a reply names each value by its digest, and each is then fetched once, in pages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_net::{Lane, Peers};
use stratum_types::NodeId;
use xxhash_rust::xxh3::xxh3_128;

use super::ProbeReply;
use crate::protocol::request;

/// A reply with fewer bytes of values than this is sent whole.
const WHOLE_BYTES_MAX: usize = 1 << 20;
const PAGE_BYTES_MAX: usize = 8 << 20;
const PAGE_TIME_MAX: Duration = Duration::from_secs(10);

/// Values, by their digests.
pub(super) type Values = BTreeMap<Bytes, Bytes>;

/// Like a probe. The reply says whether it has digests in place of values.
#[derive(Serialize, Deserialize)]
pub(super) struct BriefProbe;
request!(BriefProbe, "meta.brief_probe", (ProbeReply, bool), Lane::Data);

/// The reply has some of these values, and none only if the node has none of them.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadValues(pub BTreeSet<Bytes>);
request!(ReadValues, "meta.read_values", Vec<Bytes>, Lane::Data);

impl ProbeReply {
    pub(super) fn abridged(mut self) -> (Self, bool) {
        let is_large = self.values().map(|value| value.len()).sum::<usize>() > WHOLE_BYTES_MAX;
        if is_large {
            self.values().for_each(|value| *value = digest(value));
        }
        (self, is_large)
    }

    pub(super) fn page(mut self, ReadValues(mut wanted): ReadValues) -> Vec<Bytes> {
        let (mut page, mut bytes) = (Vec::new(), 0);
        for value in self.values() {
            if bytes < PAGE_BYTES_MAX && wanted.remove(&digest(value)) {
                bytes += value.len();
                page.push(value.clone());
            }
        }
        page
    }

    /// Undoes [`abridged`](Self::abridged), and asks `node` for the values that are not `known`.
    pub(super) async fn filled(
        mut self,
        peers: &Peers,
        node: NodeId,
        known: &mut Values,
    ) -> Option<Self> {
        loop {
            let wanted = self.values().filter(|it| !known.contains_key(*it)).map(|it| it.clone());
            let request = ReadValues(wanted.collect());
            if request.0.is_empty() {
                self.values().for_each(|value| *value = known[value].clone());
                return Some(self);
            }
            let page = peers.call(node, &request, PAGE_TIME_MAX).await.unwrap_or_default();
            if page.is_empty() {
                // Its values change if the store works, and then that is all that matters.
                let bare = Self { surviving_state: None, heard: BTreeMap::new(), ..self };
                return bare.has_leader.then_some(bare);
            }
            known.extend(page.into_iter().map(|value| (digest(&value), value)));
        }
    }

    fn values(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let stored = self.surviving_state.iter_mut().flat_map(|it| it.registers.values_mut());
        stored.chain(self.heard.values_mut().map(|register| &mut register.value))
    }
}

fn digest(value: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&xxh3_128(value).to_le_bytes())
}
