//! What the console calls is no way round the rights.

use serde_json::{Value as Json, json};
use stratum::admin_client::AdminClient;
use stratum_lab::scratch_cluster::{comes_true, eventually};

use super::rights::{allowed, enrol, is_denial};
use super::{N1, dialer};
use crate::start;

#[test]
fn the_console_gives_only_what_was_granted() {
    let cluster = &start(1, &["--tls"]);
    allowed(cluster, "root", "ns set /a b");
    enrol(cluster, "watcher", &["read cluster"]);
    enrol(cluster, "reader", &["read namespace"]);
    let [watcher, reader] = ["watcher", "reader"]
        .map(|name| AdminClient::new(vec![cluster.node(N1).http.clone()], &dialer(cluster, name)));
    let is_denied = |call: &dyn Fn() -> anyhow::Result<Json>| {
        comes_true(|| is_denial(&call().unwrap_err().to_string()))
    };

    assert!(eventually(|| reader.get_text("/")).unwrap().contains("<title>Stratum"));
    for path in ["/v1/status", "/v1/history", "/v1/shards/s1/figures"] {
        eventually(|| watcher.get::<Json>(path)).unwrap();
        assert!(is_denied(&|| reader.get(path)), "{path}");
    }
    let path = json!({"path": "/a"});
    assert_eq!(eventually(|| reader.post::<Json>("/v1/tree", &path)).unwrap()["data"], "b");
    assert!(is_denied(&|| watcher.post("/v1/tree", &path)));
    assert!(is_denied(&|| watcher.get("/console/../v1/access")));
}

#[test]
fn a_page_of_the_tree_is_short_however_long_its_names_are() {
    let cluster = &start(1, &["--tls"]);
    allowed(cluster, "root", "ns set /a b");
    let names = Vec::from_iter((10..30).map(|number| number.to_string().repeat(15_000)));
    for name in &names {
        allowed(cluster, "root", &format!("ns set /a/{name} b"));
    }
    let root = AdminClient::new(vec![cluster.node(N1).http.clone()], &dialer(cluster, "root"));
    let (mut from, mut listed) = (json!(0), Vec::new());
    while !from.is_null() {
        let page: Json = root.post("/v1/tree", &json!({"path": "/a", "from": from})).unwrap();
        assert!(page.to_string().len() < 300_000);
        listed.extend(page["children"].as_array().unwrap().clone());
        from = page["next"].clone();
    }
    assert!(listed == names);
}
