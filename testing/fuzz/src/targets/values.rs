//! Everything in our own encoding: peers' messages, entries, commands, rows and manifests. The
//! types and the samples are whatever the simulation of the whole stack is seen to decode.

use std::any::type_name;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use stratum_cluster::standard_layers;
use stratum_host::sim::Sim;
use stratum_kv::Kv;
use stratum_namespace::Namespace;
use stratum_stack::testing::TestShard;
use stratum_stack::{Tag, Urgency};
use stratum_table::Table;
use stratum_types::NodeId;
use stratum_types::decoders::{self, Decoder, Decoders, Use};

use crate::Target;

const SEEDS: u64 = 8;

static DECODERS: LazyLock<Decoders> = LazyLock::new(|| {
    decoders::used_by(|| {
        (0..SEEDS).for_each(|it| drop(stratum_sim::stack::simulate(&Sim::new(it))))
    })
});

/// The first two bytes choose the type.
pub(super) const WIRE: Target = Target {
    name: "wire",
    samples: || {
        assert!(DECODERS.len() > 50, "the simulation decodes only {:?}", DECODERS.keys());
        let numbered = (0u16..).zip(DECODERS.values()).flat_map(|(index, decoder)| {
            decoder.samples.iter().take(32).map(move |it| [&index.to_le_bytes(), &it[..]].concat())
        });
        numbered.collect()
    },
    run: |input| {
        static ALL: LazyLock<Vec<&Decoder>> = LazyLock::new(|| DECODERS.values().collect());
        if let Some((index, bytes)) = input.split_first_chunk() {
            (ALL[usize::from(u16::from_le_bytes(*index)) % ALL.len()].length)(bytes);
        }
    },
    rounds: 1_000_000,
};

/// A replica that meets a senseless entry may halt. It may not take its node's other shards along.
pub(super) const ENTRIES: Target = Target {
    name: "entries",
    samples: || DECODERS[&(Use::Stored, type_name::<Tag>())].samples.iter().cloned().collect(),
    run: |entry| {
        let sim = Sim::new(0);
        sim.run(async {
            let shard = whole_stack(&sim).await;
            let entry = Bytes::copy_from_slice(entry);
            shard.log.at(NodeId(1)).append(entry, Urgency::Normal, Box::new(drop));
            sim.sleep(Duration::from_millis(50)).await;
        });
    },
    rounds: 4_000,
};

pub(super) async fn whole_stack(sim: &Sim) -> TestShard {
    let stack =
        |parts| standard_layers(parts, Default::default()).serve(Table).serve(Namespace).serve(Kv);
    TestShard::start(sim, 1, stack).await
}
