//! What the console calls is no way round the rights.

use serde_json::{Value as Json, json};
use stratum::admin_client::AdminClient;
use stratum::scratch_cluster::{comes_true, eventually};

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
