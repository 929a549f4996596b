//! What is wrong with the cluster, and what to do, in words. `stratum status` and the console both
//! show these. Like troubles make one finding, so that a thousand nodes need no more than five.

mod frontends;
mod nodes;
mod placement;
mod shards;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::time::{Duration, UNIX_EPOCH};

use humantime_serde::re::humantime::format_rfc3339_millis;
use serde::{Deserialize, Serialize};
use stratum_cluster::Overview;
use stratum_log::{Awaited, resume_command};

const NAMES_MAX: usize = 8;
const DETAILS_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Clients are refused.
    Down,
    /// Clients are served, with less to spare than there should be.
    Warning,
    Note,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub severity: Severity,
    pub what: String,
    pub details: Vec<String>,
    pub advice: String,
}

/// Worst first.
pub fn of(overview: &Overview) -> Vec<Finding> {
    let mut findings =
        [wait(overview), meta_store(overview), nodes::of(overview), shards::of(overview)].concat();
    findings.extend(meta_store_stalls(overview));
    findings.extend(overview.unprotected.clone().map(|why| {
        let what = "This node is not protected against a wrong data folder";
        Severity::Warning.finding(what, "See docs/operations.md#growing-from-one-node.").with([why])
    }));
    findings.extend(overview.restoring_to.map(|time| {
        let at = format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.0));
        let advice =
            format!("Unless it is still running, repeat `stratum restore` with `--at {at}`.");
        Severity::Down.finding("The restore has not ended", &advice)
    }));
    findings.extend(placement::of(overview));
    findings.extend(frontends::of(overview));
    findings.sort_by_key(|finding| finding.severity);
    findings
}

const LOST_MAJORITY: &str = "Bring back what is awaited, and nothing is lost. If those disks are \
    gone for good, `stratum recover` says what going on without them would cost.";

const RECOVERING: &str = "Unless it is still running, repeat `stratum recover --accept-loss`.";

const RESUMABLE: &str = "It goes on when the wait ends.";

/// One command for the MetaStore and every shard.
fn wait(overview: &Overview) -> Vec<Finding> {
    let Some(without) = overview.resumable_without() else { return Vec::new() };
    let (command, silent) = (resume_command(&without), Vec::from_iter(without));
    if overview.meta_store.awaited == Awaited::OPERATOR {
        let what = "This cluster of one may grow, so it waits for an operator after a reboot";
        let advice =
            format!("Start any other nodes that it ever had. If it still waits, run `{command}`.");
        return vec![Severity::Down.finding(what, &advice)];
    }
    let (what, choice) = match &silent[..] {
        [] => ("an operator, since disks are empty or went back".into(), "To go on"),
        silent => (named(silent), "If they return, nothing is lost. To go on without them"),
    };
    let advice = format!(
        "{choice}, run `{command}`. That loses nothing, unless another disk was put back to an older copy."
    );
    vec![Severity::Down.finding(format!("The cluster waits for {what}"), &advice)]
}

fn meta_store(overview: &Overview) -> Vec<Finding> {
    let Overview { meta_store, meta_store_down, nodes, shards, .. } = overview;
    let finding = if let Some(why) = meta_store_down {
        let what = "The MetaStore is down, so no shard can fail over, move or be made";
        let advice = if meta_store.awaited.can_resume { RESUMABLE } else { LOST_MAJORITY };
        Severity::Down.finding(what, advice).with([why.clone()])
    } else if shards.is_empty() {
        let advice =
            "A new cluster needs `stratum init` or `restore`. Else check this node's `seeds`.";
        Severity::Down
            .finding("This node has heard of no shard", advice)
            .with(meta_store.awaiting.iter().map(|awaited| format!("it awaits {awaited}")))
    } else if let Some(awaited) = &meta_store.awaiting {
        let what = "This node is not up to date with the MetaStore, so what it says may be old";
        let advice = "Ask another node, with `--node`. If this lasts, check this one's network.";
        Severity::Warning.finding(what, advice).with([format!("it awaits {awaited}")])
    } else {
        let missing = nodes.iter().filter(|it| it.member.is_meta_member && !nodes::works(it));
        let missing = Vec::from_iter(missing.map(|it| it.member.id));
        if missing.is_empty() {
            return Vec::new();
        }
        let (all, names) = (meta_store.members.len(), named(&missing));
        let what = format!(
            "The MetaStore has {} of its {all} members, without {names}",
            all.saturating_sub(missing.len())
        );
        Severity::Warning.finding(what, "Stop no other member until it is whole again.")
    };
    vec![finding]
}

fn meta_store_stalls(overview: &Overview) -> Option<Finding> {
    let stalls = &overview.meta_store_stalls;
    (overview.meta_store_down.is_none() && !stalls.is_empty()).then(|| {
        let what = "The MetaStore answers, but some of its members are held up";
        let advice = "Stop no member until this has ended. The logs of these nodes say more.";
        let details = stalls.iter().map(|(node, stall)| format!("{node} {stall}"));
        Severity::Warning.finding(what, advice).with(details)
    })
}

impl Severity {
    fn finding(self, what: impl Into<String>, advice: &str) -> Finding {
        Finding { severity: self, what: what.into(), details: Vec::new(), advice: advice.into() }
    }

    /// One finding for all of `ids`, if there are any, in the words for one or for many.
    fn about(
        self,
        noun: &str,
        ids: &[impl Display],
        [one, many]: [&str; 2],
        advice: &str,
    ) -> Option<Finding> {
        let what = match ids {
            [] => return None,
            [id] => format!("{id} {one}"),
            _ => format!("{} {noun} {many}: {}", ids.len(), named(ids)),
        };
        Some(self.finding(what, advice))
    }
}

impl Finding {
    fn with(self, details: impl IntoIterator<Item = String>) -> Self {
        let mut details = details.into_iter();
        let mut shown = Vec::from_iter(details.by_ref().take(DETAILS_MAX));
        shown.extend(
            Some(details.count()).filter(|&rest| rest > 0).map(|rest| format!("and {rest} more")),
        );
        Self { details: shown, ..self }
    }
}

/// `n1, n4-n9`: runs are joined, and a long list is cut short.
fn named(ids: &[impl Display]) -> String {
    let names = Vec::from_iter(ids.iter().map(ToString::to_string));
    let number = |name: &String| name[1..].parse::<u64>().ok();
    let mut runs = names.chunk_by(|a, b| number(a).map(|it| it + 1) == number(b));
    let shown = runs.by_ref().take(NAMES_MAX).map(|run| match run {
        [first, _, .., last] => format!("{first}-{last}"),
        short => short.join(", "),
    });
    let shown = Vec::from_iter(shown).join(", ");
    match runs.flatten().count() {
        0 => shown,
        rest => format!("{shown} and {rest} more"),
    }
}
