//! Findings about nodes, and their disks.

use std::collections::{BTreeMap, BTreeSet};

use stratum_cluster::{MemberState, NodeStatus, Overview};

use super::Finding;
use super::Severity::{Note, Warning};

const DISK_PERCENT_MAX: u8 = 85;

pub(super) fn works(node: &NodeStatus) -> bool {
    node.answers && node.disk.failure.is_none()
}

pub(super) fn of(overview: &Overview) -> Vec<Finding> {
    type Test = fn(&NodeStatus) -> bool;
    let nodes = &overview.nodes;
    let those = |test: Test| nodes.iter().filter(move |node| test(node));
    let ids = |test| Vec::from_iter(those(test).map(|node| node.member.id));

    let is_silent: Test = |it| !it.answers && !is_idle(it);
    let advice = &format!(
        "Restart what has stopped, or mend the network. {} For a machine that is gone, see \
         docs/runbook.md.",
        repair(overview, &Vec::from_iter(those(is_silent)))
    );
    let silent =
        Warning.about("nodes", &ids(is_silent), ["does not answer", "do not answer"], advice);
    let refusals = those(is_silent).filter_map(|it| it.refusal.clone());
    let silent = silent.map(|it| it.with(refusals.chain(silent_domains(nodes))));

    let has_failed: Test = |it| it.disk.failure.is_some();
    let why = those(has_failed)
        .filter_map(|it| Some(format!("{}: {}", it.member.id, it.disk.failure.as_ref()?)));
    let advice = "Make room on the disk, or mend it. The node then resumes by itself.";
    let failed = Warning.about(
        "nodes",
        &ids(has_failed),
        ["cannot write its log", "cannot write their logs"],
        advice,
    );

    let is_filling: Test = |it| {
        let is_full = it.disk.used_percent >= Some(DISK_PERCENT_MAX) || is_in_reserve(it);
        it.disk.failure.is_none() && is_full
    };
    let mut fullest =
        Vec::from_iter(those(is_filling).filter_map(|it| Some((it.disk.used_percent?, it))));
    fullest.sort_by_key(|&(used, _)| std::cmp::Reverse(used));
    let advice = "Grow the disk, add nodes, or move shards off it with `stratum node drain`.";
    let filling = Warning.about(
        "nodes",
        &ids(is_filling),
        ["has a disk that is nearly full", "have disks that are nearly full"],
        advice,
    );

    let has_lost: Test = |it| !it.disk.lost_entries.is_empty();
    let losses = those(has_lost)
        .flat_map(|it| it.disk.lost_entries.iter().map(|loss| format!("{}: {loss}", it.member.id)));
    let lost = Warning.about(
        "nodes",
        &ids(has_lost),
        ["holds acknowledged writes that the cluster has LOST", "hold acknowledged writes that the cluster has LOST"],
        "Most of a log's disks were old, empty or left out. Copy its data folder before you empty it.",
    );

    let is_replaced: Test = |it| it.member.state == MemberState::Lost && is_idle(it);
    let is_draining: Test = |it| it.member.state == MemberState::Draining;
    let findings = [
        lost.map(|it| it.with(losses)),
        silent,
        failed.map(|it| it.with(why)),
        filling.map(|it| it.with(fullest.iter().map(|&(used, it)| fullness(used, it)))),
        Note.about(
            "nodes",
            &ids(is_replaced),
            ["is lost, and others have taken its place", "are lost, and others have taken their places"],
            "One that returns is given work again. If it never will, say so with `stratum node drain`.",
        ),
        Note.about(
            "nodes",
            &ids(is_draining),
            ["is draining", "are draining"],
            "Leave it running until `stratum node list` says that it is drained.",
        ),
    ];
    findings.into_iter().chain(builds(overview)).flatten().collect()
}

/// The nodes that the cluster's format has left behind, and those that it waits for.
fn builds(Overview { nodes, format, is_upgrade_held, .. }: &Overview) -> [Option<Finding>; 3] {
    let newest = nodes.iter().map(|it| it.format).fold(*format, Ord::max);
    let old = nodes.iter().filter(|it| it.format < newest && (it.answers || !is_idle(it)));
    let (outdated, awaited): (Vec<_>, Vec<_>) = old.partition(|it| it.format < *format);
    let ids = |nodes: Vec<&NodeStatus>| Vec::from_iter(nodes.iter().map(|it| it.member.id));
    let is_held = *is_upgrade_held && awaited.is_empty() && newest > *format;
    [
        is_held.then(|| {
            Note.finding(
                "The upgrade is held open",
                "Nodes can still go back to the last release. To end that, run `stratum upgrade finalize`.",
            )
        }),
        Warning.about(
            "nodes",
            &ids(outdated),
            ["has a release that is too old for this cluster", "have a release that is too old for this cluster"],
            "Upgrade it, or drain and stop it. Until then it counts as lost, and no client should use it.",
        ),
        Note.about(
            "nodes",
            &ids(awaited),
            ["is not upgraded yet", "are not upgraded yet"],
            "The cluster keeps its old format until every node is upgraded, lost or drained.",
        ),
    ]
}

/// When others will take the places of the `silent`, if they will.
fn repair(overview: &Overview, silent: &[&NodeStatus]) -> String {
    let is_active = |node: &NodeStatus| node.member.state == MemberState::Active;
    let spares = || overview.nodes.iter().filter(|it| works(it) && is_active(it));
    let has_spare = |shard| spares().any(|it| !it.member.shards.contains(shard));
    let held = BTreeSet::from_iter(silent.iter().flat_map(|it| &it.member.shards));
    let (delay, usual) = (overview.repair_delay(), overview.controller.replace_after);
    let time = humantime_serde::re::humantime::format_duration(delay);
    if overview.meta_store_down.is_some() {
        "Nothing is repaired while the MetaStore is down.".into()
    } else if !held.is_empty() && !held.into_iter().any(has_spare) {
        "No node is left to take over, so nothing is repaired until one returns or joins.".into()
    } else if !silent.iter().copied().any(is_active) {
        "Repair is due now, for each shard that has a majority and a node with room to go to."
            .into()
    } else if delay > usual {
        format!(
            "So many at once are an outage, and repair begins only when they have been down for \
             {time}. `stratum node drain` begins it now."
        )
    } else {
        format!("Repair begins when a node has been down for {time} (`replace_after`).")
    }
}

/// It has little left once its stores have compacted.
fn is_in_reserve(node: &NodeStatus) -> bool {
    node.disk.headroom.is_some_and(|it| it.spare_bytes <= 0)
}

fn fullness(used_percent: u8, node: &NodeStatus) -> String {
    let rest = if is_in_reserve(node) { ", and the rest is reserved" } else { "" };
    format!("{}: {used_percent}% used{rest}", node.member.id)
}

/// Nothing is expected of it.
fn is_idle(NodeStatus { member, .. }: &NodeStatus) -> bool {
    member.state != MemberState::Active && member.shards.is_empty() && !member.is_meta_member
}

/// Where a whole zone or rack is silent, that is where to look.
fn silent_domains(nodes: &[NodeStatus]) -> Vec<String> {
    let mut zones = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for NodeStatus { member, answers, .. } in nodes {
        let racks = zones.entry(&member.location.zone).or_default();
        racks.entry(&member.location.rack).or_default().push(*answers);
    }
    let is_out = |answers: &[bool]| answers.len() > 1 && !answers.contains(&true);
    let mut out = Vec::new();
    for (zone, racks) in zones {
        if !zone.is_empty() && is_out(&Vec::from_iter(racks.values().flatten().copied())) {
            out.push(format!("all of zone {zone} is silent"));
            continue;
        }
        let place = if zone.is_empty() { String::new() } else { format!(" in zone {zone}") };
        let racks = racks.iter().filter(|(rack, answers)| !rack.is_empty() && is_out(answers));
        out.extend(racks.map(|(rack, _)| format!("all of rack {rack}{place} is silent")));
    }
    out
}
