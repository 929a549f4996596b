//! The console, in a real browser.

use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use stratum::node::http::Seal;
use stratum_client::{Client, Settings};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::NodeId;

use super::browser::Browser;
use crate::{start, stratum};

const MARKUP: &str = "<img class=planted src=x>";

#[test]
fn it_shows_the_cluster_and_its_data_as_text_and_then_a_lost_node() {
    let mut cluster = start(5, &["--zones", "5"]);
    let (text, path) = (format!("<i>={MARKUP}!"), format!("/config/{MARKUP}"));
    let commands: [&[&str]; 3] = [
        &["table", "create", MARKUP],
        &["table", "put", MARKUP, MARKUP, "s", &text, "large:=9007199254740993"],
        &["ns", "set", &path, "<b class=planted>blue</b>"],
    ];
    for words in commands {
        assert!(
            comes_true(|| stratum(&cluster, words).output().unwrap().status.success()),
            "{words:?}"
        );
    }
    let n1 = cluster.admin_at(NodeId(1));
    assert!(comes_true(|| {
        let _ = n1.post::<()>("/v1/shards/s1/seal", &Seal::default());
        n1.get_text("/v1/history").is_ok_and(|events| events.contains("an operator asked"))
    }));

    let browser = Browser::start(&[]);
    let steps: [(&[&str], &[&str]); 5] = [
        (&[], &["5 of 5", "z5"]),
        (&["History"], &["an operator asked"]),
        (&["s1"], &["Chain of segments", "live", "batching", "namespace", MARKUP]),
        (&["Tables"], &["<i>", &format!("{MARKUP}!"), "9007199254740993"]),
        (&["Tree", "config", MARKUP], &["<b class=planted>blue</b>"]),
    ];
    browser.open(&format!("http://{}/", cluster.file.nodes[0].http));
    for (links, texts) in steps {
        links.iter().for_each(|link| browser.click(link));
        texts.iter().for_each(|text| browser.await_text(text));
        assert!(browser.run("return document.querySelector('.planted')").unwrap().is_null());
    }
    let refusal = browser.run("document.body.innerHTML = '<p>'").unwrap_err().to_string();
    assert!(refusal.contains("TrustedHTML"), "{refusal}");

    browser.click("Overview");
    cluster.kill(NodeId(5));
    browser.await_text("n5 does not answer");
    browser.await_text("4 of 5 log servers work");
    assert!(comes_true(|| {
        let output = stratum(&cluster, &["status", "--check"]).output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        output.status.code() == Some(3) && said.contains("WARNING  n5 does not answer")
    }));
}

#[test]
fn it_names_the_hot_key_and_its_client_as_text_and_draws_the_traffic() {
    let cluster = start(3, &[]);
    let create = || stratum(&cluster, &["table", "create", "t"]).output().unwrap().status.success();
    assert!(comes_true(create));
    let browser = Browser::start(&[]);
    browser.open(&format!("http://{}/", cluster.file.nodes[0].http));
    browser.click("Top");
    browser.await_text("Hottest keys");

    let (load, frontend) =
        (tokio::runtime::Runtime::new().unwrap(), cluster.file.nodes[2].table.clone());
    load.spawn(async move {
        let client = Client::with_dialer([frontend], Settings::default(), Default::default());
        let table = client.unwrap().table("t");
        let key = |call| if call % 10 == 0 { format!("cold-{call}") } else { MARKUP.into() };
        loop {
            join_all((0..100).map(|call| table.get((key(call), "s")))).await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    let first_row = "return document.querySelector('main tbody tr')?.innerText ?? ''";
    let first_row = || browser.run(first_row).unwrap_or_default().to_string();
    let names_both = |row: String| row.contains(MARKUP) && row.contains("127.0.0.1 100%");
    assert!(comes_true(|| names_both(first_row())), "{}", first_row());
    let is_drawn = "return document.querySelector('path.reads').getAttribute('d') !== ''";
    assert!(comes_true(|| browser.run(is_drawn).is_ok_and(|it| it == true)));
    assert!(browser.run("return document.querySelector('.planted')").unwrap().is_null());
}

/// The status code and the body that `curl` gets from the first node.
fn curl(cluster: &ScratchCluster, path: &str, options: &[&str]) -> (u16, String) {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--write-out", "%{http_code}"]).args(options);
    let output = curl.arg(format!("{}{path}", cluster.file.nodes[0].http)).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let (body, code) = text.split_at(text.len() - 3);
    (code.parse().unwrap(), body.into())
}

#[test]
fn no_other_site_can_have_a_browser_call_a_node() {
    let cluster = start(1, &[]);
    let own = format!("Origin: http://{}", cluster.file.nodes[0].http);
    let code = |path, options: &[&str]| curl(&cluster, path, options).0;
    assert_ne!(code("/v1/shards/s1/seal", &["-XPOST", "-H", &own]), 403);
    for origin in ["Origin: http://evil.example", "Origin: null"] {
        assert_eq!(code("/v1/shards/s1/seal", &["-XPOST", "-H", origin]), 403);
        assert_eq!(code("/v1/tables/t", &["-XPUT", "-H", origin]), 403);
    }
    // Nor one whose name has been pointed at the node.
    let (host, origin) = ("Host: evil.example:7000", "Origin: http://evil.example:7000");
    assert_eq!(code("/v1/shards/s1/seal", &["-XPOST", "-H", host, "-H", origin]), 403);
    assert_eq!(code("/v1/status", &["-H", host, "-H", "Accept-Language: en"]), 403);
    assert_eq!(code("/v1/status", &["-H", host]), 200);
    assert!(curl(&cluster, "/", &["--include"]).1.contains("frame-ancestors 'none'"));
}
