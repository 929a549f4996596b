//! Findings about what lets clients in: certificates, ports, imports, and room for connections.

use std::collections::BTreeSet;

use stratum_cluster::{Overview, Purpose};

use super::Finding;
use super::Severity::{Down, Warning};

pub(super) fn of(overview: &Overview) -> impl Iterator<Item = Finding> {
    certificates(overview)
        .into_iter()
        .chain(closed_ports(overview))
        .chain(imports(overview))
        .chain(unfinished_tables(overview))
        .chain(connections(overview))
}

fn imports(Overview { nodes, .. }: &Overview) -> Option<Finding> {
    let closed = BTreeSet::from_iter(nodes.iter().flat_map(|it| &it.frontends.importing));
    let what = "An import has not ended, so its database refuses clients";
    let advice = "Unless it is still running, repeat `stratum import`, or give it `--discard`.";
    let details = closed.iter().map(|name| format!("{name} is closed"));
    (!closed.is_empty()).then(|| Down.finding(what, advice).with(details))
}

fn unfinished_tables(Overview { unfinished, .. }: &Overview) -> Option<Finding> {
    let what = "A table's restore has not ended, so the table refuses clients";
    let advice = "Unless it is still running, repeat `stratum table restore`, or drop the table.";
    (!unfinished.is_empty()).then(|| Warning.finding(what, advice).with(unfinished.iter().cloned()))
}

fn closed_ports(Overview { nodes, .. }: &Overview) -> Option<Finding> {
    let failures =
        || nodes.iter().filter_map(|it| Some((it.member.id, it.frontends.port_failure.as_ref()?)));
    let finding = Warning.about(
        "nodes",
        &Vec::from_iter(failures().map(|(node, _)| node)),
        ["cannot open an instance's port", "cannot open an instance's port"],
        "Free the port. A node opens it as soon as it can.",
    );
    Some(finding?.with(failures().map(|(node, why)| format!("{node}: {why}"))))
}

fn certificates(Overview { nodes, .. }: &Overview) -> Option<Finding> {
    let failures =
        || nodes.iter().filter_map(|it| Some((it.member.id, it.frontends.tls_failure.as_ref()?)));
    let finding = Warning.about(
        "nodes",
        &Vec::from_iter(failures().map(|(node, _)| node)),
        ["cannot use its TLS files", "cannot use their TLS files"],
        "Mend the files. A node reads them every second, and would not start with these.",
    );
    Some(finding?.with(failures().map(|(node, why)| format!("{node}: {why}"))))
}

/// A ZooKeeper client that finds no room loses its session, and so its locks and ephemeral nodes.
fn connections(Overview { nodes, shards, .. }: &Overview) -> Option<Finding> {
    let home = shards.iter().find(|it| it.purpose == Purpose::HOME)?;
    let serving = nodes.iter().filter(|it| home.replicas.iter().any(|r| r.node == it.member.id));
    let serving = Vec::from_iter(serving.map(|it| &it.frontends));
    let open: u64 = serving.iter().map(|it| it.zookeeper_connections).sum();
    let mut rooms = Vec::from_iter(serving.iter().map(|it| it.zookeeper_connections_max));
    rooms.sort_unstable();
    // A node whose port is still opening has named no limit.
    if open == 0 || rooms.contains(&0) {
        return None;
    }
    let working = nodes.iter().filter(|it| it.answers && home.log_servers.contains(&it.member.id));
    let majority = home.log_servers.len() / 2 + 1;
    let failures = working.count().saturating_sub(majority).min(rooms.len() - 1);
    let room: u64 = rooms[..rooms.len() - failures].iter().sum();
    let what = match failures {
        _ if open < room => return None,
        0 => "The ZooKeeper ports are full, so sessions that must move expire".into(),
        _ => format!("If {failures} of the namespace's nodes failed, live sessions would expire"),
    };
    let advice = "Raise the limit on open files, `zookeeper_connections_max` or \
        `connections_memory_mib`, or send clients to the nodes of `stratum instance gateways`.";
    let survivors = rooms.len() - failures;
    let detail = format!("{open} connections are open, and {survivors} nodes have room for {room}");
    Some(Warning.finding(what, advice).with([detail]))
}
