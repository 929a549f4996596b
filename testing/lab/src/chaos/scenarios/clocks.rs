//! One node's wall clock steps. libfaketime does that for its process alone.

use std::fs;

use anyhow::{Context, ensure};
use stratum_client::Client;
use stratum_types::NodeId;

use super::Plan;
use super::review::Review;
use crate::chaos::stage::Stage;
use crate::scratch_cluster::{eventually, libfaketime};
use stratum::commands::bench::driver::on_own_runtime;

pub fn plan(is_small: bool) -> Plan {
    Plan { review, ..Plan::usual(is_small, script) }
}

fn script(stage: &mut Stage) -> anyhow::Result<()> {
    let [victim, ..] = stage.servers()?;
    let (library, offset) = (libfaketime()?, stage.cluster.folder().join("clock-offset"));
    fs::write(&offset, "+0")?;
    let variables = [
        ("LD_PRELOAD", library.as_os_str()),
        ("FAKETIME_TIMESTAMP_FILE", offset.as_os_str()),
        ("FAKETIME_CACHE_DURATION", "1".as_ref()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".as_ref()),
    ];
    stage.cluster.restart_with(victim, &variables)?;
    stage.await_recovery()?;

    let mut year = lead_and_tell_year(stage, victim)?;
    for step in ["+3y", "-3y", "+0"] {
        stage.marked(format!("{victim}'s clock is {step}"), |stage| {
            fs::write(offset.with_extension("draft"), step)?;
            fs::rename(offset.with_extension("draft"), &offset)?;
            year = eventually(|| {
                let shown = lead_and_tell_year(stage, victim)?;
                ensure!(shown.abs_diff(year) > 1, "its clock has not stepped");
                Ok(shown)
            })?;
            stage.linger(10.0);
            stage.await_service()?;
            write_in_a_session_from(stage, victim)
        })?;
    }
    Ok(())
}

/// Makes a node the sequencer. The line that it logs about that begins with the date.
fn lead_and_tell_year(stage: &Stage, node: NodeId) -> anyhow::Result<u32> {
    let mut log = stage.follow_log(node)?;
    eventually(|| stage.seal(node, Some(node)))?;
    let line = log.await_line("sealing segment")?;
    line.split('-').next().unwrap_or_default().parse().context("its log has no dates")
}

/// A session's ID carries the time when it was opened, which must not be this node's own.
fn write_in_a_session_from(stage: &Stage, node: NodeId) -> anyhow::Result<()> {
    eventually(|| {
        on_own_runtime(async {
            let client = Client::with_dialer(
                [&stage.cluster.node(node).table],
                Default::default(),
                stage.cluster.dialer(),
            )?;
            client.create_table("clocks", None).await?;
            Ok(client.table("clocks").add(("steps", ""), "count", 1).await.map(drop)?)
        })
    })
}

/// A lock that expired early breaks a promise. A table session that did so only shows here.
fn review(review: &Review) -> anyhow::Result<()> {
    let expiry = review.history.complaints.iter().find(|words| words.contains("session"));
    ensure!(expiry.is_none(), "a step of one clock ended a session: {expiry:?}");
    Ok(())
}
