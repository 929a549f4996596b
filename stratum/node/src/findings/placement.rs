//! Findings about where shards are, and how large.

use std::collections::{BTreeMap, BTreeSet};

use stratum_cluster::{MemberState, Overview};
use stratum_stack::mebibytes;
use stratum_types::NodeId;

use super::Finding;
use super::Severity::{Note, Warning};
use super::shards::gather;

/// A shard with this many times `split_above_mib` is not merely about to split.
const OVERSIZE: u64 = 2;

pub(super) fn of(overview: &Overview) -> Vec<Finding> {
    let [shards, meta_store] = majorities(overview);
    [oversized(overview), shards, meta_store, unknown_zone(overview), look_alikes(overview)]
        .into_iter()
        .flatten()
        .collect()
}

fn oversized(Overview { shards, controller, .. }: &Overview) -> Option<Finding> {
    let limit = controller.split_above_bytes;
    gather(
        Warning,
        &Vec::from_iter(shards.iter().filter(|it| !it.load.is_sweeping && it.splitting.is_none())),
        ["is far over its size limit", "are far over their size limit"],
        "`stratum shard split` says what holds a split up. No split divides a partition, the \
         namespace or the key-value store.",
        |shard| {
            let (size, most) = (mebibytes(shard.load.bytes), mebibytes(limit));
            (shard.load.bytes / OVERSIZE > limit)
                .then(|| format!("{size}, where `split_above_mib` is {most}"))
        },
    )
}

/// Of the shards, and of the MetaStore. With two zones it cannot be helped, and with one it is no news.
fn majorities(Overview { nodes, shards, meta_store, .. }: &Overview) -> [Option<Finding>; 2] {
    let members = || nodes.iter().map(|it| &it.member);
    let staying =
        members().filter(|it| matches!(it.state, MemberState::Active | MemberState::Lost));
    let (severity, advice) = match BTreeSet::from_iter(staying.map(|it| &it.location.zone)).len() {
        0 | 1 => return [None, None],
        2 => (Note, "It takes three zones to outlive the loss of any one."),
        _ => (Warning, "Copies spread out by themselves, once other zones have nodes with room."),
    };
    let zones = BTreeMap::from_iter(members().map(|it| (it.id, &it.location.zone)));
    let majority = |group: &[NodeId]| {
        let zones = group.iter().filter_map(|node| zones.get(node));
        let held = |zone| (zones.clone().filter(|it| *it == zone).count(), zone);
        let (most, zone) = zones.clone().map(held).max()?;
        (group.len() > 1 && most > group.len() / 2)
            .then(|| format!("zone {zone:?} has {most} of {} copies", group.len()))
    };
    let words = ["stops if one zone fails", "stop if one zone fails"];
    let what = format!("The MetaStore {}", words[0]);
    [
        gather(severity, &Vec::from_iter(shards), words, advice, |it| majority(&it.log_servers)),
        majority(&meta_store.members).map(|it| severity.finding(what, advice).with([it])),
    ]
}

fn unknown_zone(Overview { nodes, leader_zone, .. }: &Overview) -> Option<Finding> {
    let zone = leader_zone.as_ref().filter(|_| !nodes.is_empty())?;
    let what = format!("`leader_zone` is {zone:?}, and no node is in that zone");
    let is_unknown = nodes.iter().all(|it| it.member.location.zone != *zone);
    is_unknown.then(|| Warning.finding(what, "`stratum node list` shows the zones."))
}

/// Zones, or racks of one zone, that are spelled in several ways.
fn look_alikes(Overview { nodes, .. }: &Overview) -> Option<Finding> {
    let mut spellings = BTreeMap::<_, BTreeSet<&str>>::new();
    for member in nodes.iter().map(|it| &it.member).filter(|it| it.state != MemberState::Drained) {
        let (zone, rack) = (&member.location.zone, &member.location.rack);
        for (within, name) in [(None, zone), (Some(zone), rack)] {
            let plain = name.trim().to_lowercase().replace([' ', '_'], "-");
            spellings.entry((within, plain)).or_default().insert(name);
        }
    }
    spellings.retain(|_, names| names.len() > 1);
    let what =
        "A zone or a rack is spelled in several ways, so copies are placed as if it were several";
    let advice = "Give its nodes the same `zone` and `rack`, and restart them one at a time.";
    let details = spellings.values().map(|names| format!("{names:?}"));
    (!spellings.is_empty()).then(|| Warning.finding(what, advice).with(details))
}
