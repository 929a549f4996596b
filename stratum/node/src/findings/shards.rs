//! Findings about shards.

use std::collections::{BTreeMap, BTreeSet};

use stratum_cluster::{Overview, Reason, ShardStatus};
use stratum_stack::Priority;
use stratum_types::{LogId, NodeId};

use super::Severity::{self, Down, Note, Warning};
use super::{Finding, LOST_MAJORITY, RECOVERING, RESUMABLE, named, nodes};

const LAG_SECONDS_MAX: u64 = 3;
/// Replicas report at slightly different times, so a smaller difference may mean nothing.
const ENTRIES_BEHIND_MAX: u64 = 20_000;
const BACKUP_DELAY_SECONDS_MAX: u64 = 30;
const HELD_SECONDS_MAX: u64 = 3;

pub(super) fn of(Overview { nodes, shards, .. }: &Overview) -> Vec<Finding> {
    let working =
        BTreeSet::from_iter(nodes.iter().filter(|it| nodes::works(it)).map(|it| it.member.id));
    let serving = Vec::from_iter(shards.iter().filter(|shard| shard.down.is_none()));
    let advice = format!("If it has stalled, look at its nodes' disks and logs. {LOST_MAJORITY}");
    let recovering = Vec::from_iter(shards.iter().filter(|shard| shard.is_recovering));
    let down = shards.iter().filter(|shard| shard.down.is_some() && !shard.is_recovering);
    let (halted, down): (Vec<_>, Vec<_>) = down.partition(|shard| !shard.stuck.is_empty());
    let (promised, halted): (Vec<_>, Vec<_>) = halted.into_iter().partition(|it| may_lose_part(it));
    let (waiting, down): (Vec<_>, Vec<_>) = down.into_iter().partition(|it| it.awaited.can_resume);
    let findings = [
        gather(
            Down,
            &halted,
            ["is stuck at an entry", "are stuck at entries"],
            "Nothing is lost. Restart its nodes with a build that can apply the entry, or leave it \
             out with `stratum shard skip`. See docs/runbook.md#a-stuck-entry.",
            stuck,
        ),
        gather(
            Down,
            &promised,
            ["is stuck at an entry", "are stuck at entries"],
            "Restart its nodes with a build that can apply the entry. `stratum shard skip` may leave \
             a transaction half done that was answered. See docs/runbook.md#a-stuck-entry.",
            stuck,
        ),
        gather(
            Warning,
            &serving,
            [
                "has replicas that differ, with no majority",
                "have replicas that differ, with no majority",
            ],
            "Nodes may answer differently, and a lost replica may not be replaced. See \
             docs/runbook.md#replicas-that-differ.",
            |it| (!it.disputed.is_empty()).then(|| format!("found by {}", named(&it.disputed))),
        ),
        gather(
            Warning,
            &serving,
            ["has a replica that is stuck at an entry", "have replicas that are stuck at entries"],
            "Restart that node with the build that the others run. See docs/runbook.md#a-stuck-entry.",
            stuck,
        ),
        gather(Down, &recovering, ["is down", "are down"], RECOVERING, |it| it.down.clone()),
        gather(Down, &waiting, ["is down", "are down"], RESUMABLE, |it| it.down.clone()),
        gather(Down, &down, ["is down", "are down"], &advice, |it| it.down.clone()),
        gather(
            Warning,
            &serving,
            ["is out of disk space", "are out of disk space"],
            "Delete rows, drop a table, or grow the disks. Writes then resume by themselves.",
            |it| match it.refused? {
                Priority::Data => Some("tables and logs take no new data".into()),
                _ => Some("no database takes new data, not even the namespace".into()),
            },
        ),
        gather(
            Warning,
            &serving,
            ["has too few copies", "have too few copies"],
            "Stop no other node until this has passed. It does when the nodes return, or are replaced.",
            |it| missing_copies(it, &working),
        ),
        gather(
            Warning,
            &serving,
            ["is waiting for something", "are waiting for something"],
            "After a restart or a move this passes by itself. If not, read the log of the node named.",
            |it| awaited(it, &working),
        ),
        gather(
            Warning,
            &serving,
            ["has a replica that lags", "have replicas that lag"],
            "Look at that node's disk and CPU. If every replica lags, try `stratum shard split`.",
            laggard,
        ),
        gather(
            Warning,
            &serving,
            ["is behind with its backup", "are behind with their backups"],
            "Check the archive with `stratum backup status`. The sequencer's log says what failed.",
            |it| {
                let delay = it.backup_delay_seconds;
                (delay >= BACKUP_DELAY_SECONDS_MAX).then(|| format!("{delay} s late"))
            },
        ),
        gather(
            Warning,
            &serving,
            ["has partitions that a transaction holds", "have partitions that transactions hold"],
            "Calls to those wait for the shard that decides it. This passes when every shard serves.",
            |it| {
                (it.held_seconds >= HELD_SECONDS_MAX).then(|| format!("for {} s", it.held_seconds))
            },
        ),
        gather(Note, &serving, ["is being repaired", "are being repaired"], "", |it| {
            moving(it, true)
        }),
        gather(Note, &serving, ["is moving", "are moving"], "", |it| moving(it, false)),
        gather(Note, &serving, ["is splitting", "are splitting"], "", |it| {
            it.splitting.map(|child| format!("the new half is {child}"))
        }),
        gather(
            Note,
            &serving,
            [
                "has one copy only, and is lost with its disk",
                "have one copy only, and are lost with a disk",
            ],
            "Add nodes with `stratum node join`, or undo `--only-on` with `stratum log switch`.",
            |it| (it.log_servers.len() == 1).then(|| format!("on {}", it.log_servers[0])),
        ),
    ];
    findings.into_iter().flatten().collect()
}

/// One finding for all the shards that `trouble` says something of. The commonest words come first.
pub(super) fn gather(
    severity: Severity,
    shards: &[&ShardStatus],
    words: [&str; 2],
    advice: &str,
    trouble: impl Fn(&ShardStatus) -> Option<String>,
) -> Option<Finding> {
    let (mut ids, mut alike) = (Vec::new(), BTreeMap::<_, Vec<LogId>>::new());
    for (id, trouble) in shards.iter().filter_map(|shard| Some((shard.id, trouble(shard)?))) {
        ids.push(id);
        alike.entry(trouble).or_default().push(id);
    }
    let mut alike = Vec::from_iter(alike);
    alike.sort_by_key(|(_, ids)| (std::cmp::Reverse(ids.len()), ids[0]));
    let is_all_alike = alike.len() == 1;
    let details = alike.into_iter().map(|(trouble, ids)| match is_all_alike {
        true => trouble,
        false => format!("{}: {trouble}", named(&ids)),
    });
    Some(severity.about("shards", &ids, words, advice)?.with(details))
}

fn missing_copies(shard: &ShardStatus, working: &BTreeSet<NodeId>) -> Option<String> {
    let all = shard.log_servers.len();
    let left = shard.log_servers.iter().filter(|node| working.contains(node)).count();
    let risk = if left > all / 2 + 1 { "" } else { ", and it stops if one more fails" };
    (left < all).then(|| format!("{left} of {all} log servers work{risk}"))
}

/// That a node is out has been said, and so has all that follows from it.
fn awaited(shard: &ShardStatus, working: &BTreeSet<NodeId>) -> Option<String> {
    let is_out = |word: &str| word.parse().is_ok_and(|node| !working.contains(&node));
    let is_news = |problem: &str| !problem.split(|it: char| !it.is_alphanumeric()).any(is_out);
    let mut problems = shard.problems.iter().filter(|(node, _)| !shard.stuck.contains_key(node));
    let (node, problem) = problems.find(|(node, it)| working.contains(node) && is_news(it))?;
    Some(format!("{node} says: {problem}"))
}

fn may_lose_part(shard: &ShardStatus) -> bool {
    let at_commands = shard.stuck.values().filter(|entry| entry.skip.command.is_some());
    at_commands.map(|entry| entry.is_promised).max().is_some_and(|said| said != Some(false))
}

fn stuck(shard: &ShardStatus) -> Option<String> {
    let first = shard.stuck.values().min_by_key(|entry| entry.skip.position)?;
    let alike = shard.stuck.iter().filter(|(_, entry)| entry.skip == first.skip);
    Some(format!("on {}, {first}", named(&Vec::from_iter(alike.map(|(node, _)| node)))))
}

fn laggard(shard: &ShardStatus) -> Option<String> {
    shard.replicas.iter().find_map(|replica| {
        let (node, seconds) = (replica.node, replica.lag_seconds);
        let entries = shard.committed.max(replica.applied) - replica.applied;
        (seconds >= LAG_SECONDS_MAX || entries >= ENTRIES_BEHIND_MAX)
            .then(|| format!("{node} is {entries} entries and {seconds} s behind"))
    })
}

fn moving(shard: &ShardStatus, is_repair: bool) -> Option<String> {
    let moving = shard.moving.as_ref().filter(|it| (it.reason == Reason::Repair) == is_repair)?;
    let (from, mut to) = (moving.from.nodes(), moving.to.nodes());
    to.retain(|node| !from.contains(node));
    Some(match &to[..] {
        [] => format!("among its own nodes ({})", moving.reason),
        to => format!("onto {} ({})", named(to), moving.reason),
    })
}
