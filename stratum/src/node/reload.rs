//! SIGHUP has a node read its config again. Certificates need no signal.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde_json::{Value, json};
use stratum_cluster::Node;
use tokio::signal::unix::Signal;

use super::config::Config;
use crate::commands::listed;

/// The settings that take effect without a restart.
const RELOADABLE: [&str; 5] =
    ["replace_after", "balance_after", "leader_zone", "split_above_mib", "split_above_load"];

pub(super) async fn on_hangups(mut hangups: Signal, node: Node, config: Config, path: PathBuf) {
    let mut in_force = settings_of(&config);
    while hangups.recv().await.is_some() {
        let path = path.clone();
        let config = match node.host().unblock(move || Config::read(&path)).await {
            Ok(config) => config,
            Err(why) => {
                tracing::warn!("keeping the old settings: {why:#}");
                continue;
            }
        };
        node.set_controller_settings(config.tuning.controller(), config.tuning.leader_zone.clone());
        let read = settings_of(&config);
        let names = read.keys().chain(in_force.keys().filter(|name| !read.contains_key(*name)));
        let changed = names.filter(|name| read.get(*name) != in_force.get(*name)).cloned();
        let (applied, waiting): (Vec<_>, Vec<_>) =
            changed.partition(|name| RELOADABLE.contains(&name.as_str()));
        in_force.retain(|name, _| !applied.contains(name));
        in_force.extend(read.into_iter().filter(|(name, _)| applied.contains(name)));
        tracing::info!("reloaded the config, and changed: {}", listed(applied));
        if !waiting.is_empty() {
            tracing::warn!("these changes need a restart: {}", listed(waiting));
        }
    }
}

/// By name, with those of `[tuning]` among the rest.
fn settings_of(config: &Config) -> BTreeMap<String, Value> {
    let sections = [json!(config), json!(config.tuning), json!({"node": config.node_name()})];
    let settings = sections.iter().filter_map(Value::as_object).flat_map(Clone::clone);
    settings.filter(|(name, _)| name != "tuning").collect()
}
