use serde_json::{from_value, json};
use stratum_cluster::{MemberState, Overview};
use stratum_types::NodeId;

/// Racks of twenty in five zones, and a shard for every five nodes, with a copy in each zone.
fn healthy(nodes: u32) -> Overview {
    let (per_zone, name) = (nodes / 5, |node: u32| format!("n{}", node + 1));
    let copies = |shard: u32| Vec::from_iter((0..5).map(|zone| name(zone * per_zone + shard)));
    let node = |node| {
        json!({
            "id": name(node), "address": "", "zone": format!("z{}", node / per_zone + 1),
            "rack": format!("r{}", node / 20 + 1), "state": "active",
            "is_meta_member": node % per_zone == 0, "shards": [format!("s{}", node % per_zone + 1)],
            "answers": true, "disk": {"used_percent": 40},
        })
    };
    let shard = |shard| {
        let replica = |node| json!({"node": node, "applied": 90_000, "lag_seconds": 0});
        json!({
            "id": format!("s{}", shard + 1), "purpose": {"databases": shard}, "datasets": {},
            "segment": 0, "loglet": "native", "log_servers": copies(shard), "trimmed": 0,
            "committed": 90_000, "leaseholders": [], "layers_off": [], "backup_delay_seconds": 0,
            "load": {"bytes": 0, "reads_per_second": 0, "writes_per_second": 0, "is_sweeping": false},
            "replicas": Vec::from_iter(copies(shard).into_iter().map(replica)), "problems": {},
        })
    };
    let overview = json!({
        "meta_store": {"members": copies(0), "term": 1, "voting": true, "caught_up": true},
        "nodes": Vec::from_iter((0..nodes).map(node)),
        "shards": Vec::from_iter((0..per_zone).map(shard)),
    });
    from_value(overview).unwrap()
}

fn said(overview: &Overview) -> Vec<String> {
    let findings = super::of(overview).into_iter();
    findings
        .map(|it| format!("{:?}: {} {:?}", it.severity, it.what, it.details).replace('"', ""))
        .collect()
}

#[test]
fn a_sound_cluster_has_none() {
    assert!(said(&healthy(1000)).is_empty());
}

#[test]
fn a_meta_store_that_cannot_change_its_members_is_not_sound() {
    let mut cluster = healthy(5);
    let stall = "cannot change the members: it awaits n2, to copy its log";
    cluster.meta_store_stalls.insert(NodeId(1), stall.into());
    let what = "Warning: The MetaStore answers, but some of its members are held up";
    assert_eq!(said(&cluster), [format!("{what} [n1 {stall}]")]);
}

#[test]
fn a_zone_with_two_spellings_is_named() {
    let mut cluster = healthy(10);
    cluster.nodes[1].member.location.zone = "Z1".into();
    let [finding] = &said(&cluster)[..] else { panic!("{:?}", said(&cluster)) };
    assert!(finding.contains("spelled in several ways") && finding.contains("Z1"), "{finding}");
}

#[test]
fn a_lost_zone_and_a_lost_rack_of_a_thousand_nodes_take_a_few_lines() {
    let mut cluster = healthy(1000);
    (200..400).chain(420..440).for_each(|node| cluster.nodes[node].answers = false);
    cluster.shards[0].problems.insert(NodeId(1), "n201 is silent".into());
    let expected = [
        "Warning: The MetaStore has 4 of its 5 members, without n201 []",
        "Warning: 220 nodes do not answer: n201-n400, n421-n440 \
         [all of zone z2 is silent, all of rack r22 in zone z3 is silent]",
        "Warning: 200 shards have too few copies: s1-s200 [s1-s20, s41-s200: 4 of 5 log servers work, \
         s21-s40: 3 of 5 log servers work, and it stops if one more fails]",
    ];
    assert_eq!(said(&cluster), expected);
}

#[test]
fn each_trouble_is_named_and_the_worst_comes_first() {
    let mut cluster = healthy(50);
    cluster.nodes[1].disk.failure = Some("No space left on device".into());
    cluster.nodes[2].disk.used_percent = Some(93);
    cluster.nodes[3].member.state = MemberState::Draining;
    cluster.shards[2].problems.insert(NodeId(3), "a snapshot from n13".into());
    cluster.shards[3].replicas[1].applied.0 = 1000;
    cluster.shards[4].backup_delay_seconds = 75;
    cluster.shards[6].held_seconds = 9;
    let at = |nodes: [&str; 2]| json!({"servers": nodes, "replicas": nodes});
    let repair =
        json!({"id": 1, "from": at(["n2", "n6"]), "to": at(["n6", "n7"]), "reason": "repair"});
    cluster.shards[5].moving = from_value(repair).unwrap();
    cluster.shards[9].down = Some("it awaits n10".into());
    let expected = [
        "Down: s10 is down [it awaits n10]",
        "Warning: n2 cannot write its log [n2: No space left on device]",
        "Warning: n3 has a disk that is nearly full [n3: 93% used]",
        "Warning: s2 has too few copies [4 of 5 log servers work]",
        "Warning: s3 is waiting for something [n3 says: a snapshot from n13]",
        "Warning: s4 has a replica that lags [n14 is 89000 entries and 0 s behind]",
        "Warning: s5 is behind with its backup [75 s late]",
        "Warning: s7 has partitions that a transaction holds [for 9 s]",
        "Note: n4 is draining []",
        "Note: s6 is being repaired [onto n7 (repair)]",
    ];
    assert_eq!(said(&cluster), expected);
}

#[test]
fn a_long_list_is_cut_short() {
    let odd = Vec::from_iter((1..100).step_by(2).map(NodeId));
    assert_eq!(super::named(&odd), "n1, n3, n5, n7, n9, n11, n13, n15 and 42 more");
}

#[test]
fn a_disk_in_its_reserve_and_a_shard_that_refuses_data_are_named() {
    let mut cluster = healthy(5);
    cluster.nodes[2].disk.headroom =
        from_value(json!({"spare_bytes": -1, "reserve_bytes": 9})).ok();
    cluster.shards[0].refused = from_value(json!("data")).ok();
    let expected = [
        "Warning: n3 has a disk that is nearly full [n3: 40% used, and the rest is reserved]",
        "Warning: s1 is out of disk space [tables and logs take no new data]",
    ];
    assert_eq!(said(&cluster), expected);
}

#[test]
fn connections_that_the_survivors_could_not_hold_are_warned_of() {
    let mut cluster = healthy(5);
    let connect = |cluster: &mut Overview, each| {
        for node in &mut cluster.nodes {
            node.frontends.zookeeper_connections = each;
            node.frontends.zookeeper_connections_max = 18_000;
        }
        Vec::from_iter(said(cluster).into_iter().filter(|it| it.contains("sessions")))
    };
    assert!(connect(&mut cluster, 10_000).is_empty());
    let expected = "Warning: If 2 of the namespace's nodes failed, live sessions would expire \
        [60000 connections are open, and 3 nodes have room for 54000]";
    assert_eq!(connect(&mut cluster, 12_000), [expected]);

    cluster.nodes[3..].iter_mut().for_each(|node| node.answers = false);
    cluster.shards[0].replicas.truncate(3);
    assert!(connect(&mut cluster, 17_000).is_empty());
    assert!(connect(&mut cluster, 18_000)[0].contains("ports are full"));
}

#[test]
fn the_advice_says_when_repair_begins() {
    let advice = |cluster: &Overview| {
        super::of(cluster).into_iter().find(|it| it.what.contains("not answer")).unwrap().advice
    };
    let (mut small, mut large) = (healthy(5), healthy(50));
    (small.nodes[1].answers, large.nodes[1].answers) = (false, false);
    assert!(advice(&small).contains("No node is left to take over"));
    assert!(advice(&large).contains("down for 1m "));
    large.nodes[1].member.state = MemberState::Lost;
    assert!(advice(&large).contains("due now"));
    large.nodes[..17].iter_mut().for_each(|node| node.answers = false);
    assert!(advice(&large).contains("down for 30m."));
    large.meta_store_down = Some("it has no majority".into());
    assert!(advice(&large).contains("Nothing is repaired"));
}

#[test]
fn an_oversized_shard_a_majority_in_one_zone_and_a_misspelt_zone_are_named() {
    let mut cluster = healthy(50);
    cluster.shards[1].load.bytes = 60 << 30;
    cluster.shards[2].load.bytes = 70 << 30;
    cluster.shards[3].log_servers[..3].copy_from_slice(&[4, 5, 6].map(NodeId));
    cluster.leader_zone = Some("Z1".into());
    let expected = [
        "Warning: s3 is far over its size limit [71680 MiB, where `split_above_mib` is 32768 MiB]",
        r"Warning: s4 stops if one zone fails [zone \z1\ has 3 of 5 copies]",
        "Warning: `leader_zone` is Z1, and no node is in that zone []",
    ];
    assert_eq!(said(&cluster), expected);

    let mut cluster = healthy(5);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.member.location.zone = format!("z{}", index % 2);
    }
    let said = said(&cluster);
    assert!(
        said[0].starts_with("Note: s1 stops") && said[1].starts_with("Note: The MetaStore stops")
    );
}

#[test]
fn a_node_with_an_older_build_is_awaited_until_the_format_rises_and_is_then_too_old() {
    let mut cluster = healthy(5);
    cluster.nodes.iter_mut().for_each(|node| node.format = 4);
    (cluster.format, cluster.nodes[2].format) = (3, 3);
    assert_eq!(said(&cluster), ["Note: n3 is not upgraded yet []"]);
    cluster.format = 4;
    assert_eq!(said(&cluster), ["Warning: n3 has a release that is too old for this cluster []"]);
}
