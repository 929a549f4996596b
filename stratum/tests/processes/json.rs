//! Tables over HTTP, as `curl` sees them.

use std::io::{BufRead, BufReader};
use std::pin::pin;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::ensure;
use futures::StreamExt;
use serde_json::{Value, json};
use stratum_client::{Client, Error, Scan};
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use stratum_tls::Files;
use tokio::runtime::Runtime;

use crate::start;

pub struct Curl {
    url: String,
    credentials: Option<Files>,
}

impl Curl {
    /// It asks the last node.
    pub fn new(cluster: &ScratchCluster, client: &str) -> Self {
        let credentials = cluster.file.certs.as_ref().map(|it| Files::in_folder(it, client));
        let scheme = if credentials.is_some() { "https" } else { "http" };
        let node = cluster.file.nodes.last().unwrap();
        Self { url: format!("{scheme}://{}/v1", node.http), credentials }
    }

    fn command(&self, method: &str, path: &str) -> Command {
        let mut command = Command::new("curl");
        command.args(["-sSNg", "--noproxy", "*", "-X", method, &format!("{}/{path}", self.url)]);
        if let Some(Files { ca, cert, key, .. }) = &self.credentials {
            command.arg("--cacert").arg(ca).arg("--cert").arg(cert).arg("--key").arg(key);
        }
        command
    }

    /// Takes `METHOD PATH [BODY]`, and asks again while the node is only slow. Gives the status and
    /// each line.
    pub fn send(&self, request: &str) -> (u16, Vec<Value>) {
        let mut words = request.splitn(3, ' ');
        let mut command = self.command(words.next().unwrap(), words.next().unwrap());
        command.args(["-w", "%{http_code}"]).args(words.flat_map(|body| ["-d", body]));
        let trying = || {
            let output = command.output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            let output = String::from_utf8(output.stdout)?;
            let (body, status) = output.rsplit_once('\n').unwrap();
            let passing = ["overloaded", "refused", "outcome_unknown"];
            ensure!(
                !passing.iter().any(|it| body.contains(&format!(r#""code":"{it}""#))),
                "{body}"
            );
            let lines = body.lines().map(|line| serde_json::from_str(line).expect(line));
            Ok((status.parse()?, lines.collect()))
        };
        eventually(trying).unwrap_or_else(|why| panic!("{request}: {why}"))
    }

    pub fn lines(&self, request: &str) -> Vec<Value> {
        let (status, lines) = self.send(request);
        assert_eq!(status, 200, "{request}: {lines:?}");
        lines
    }

    /// The last line of an answer.
    pub fn ok(&self, request: &str) -> Value {
        self.lines(request).pop().unwrap()
    }

    pub fn fails(&self, request: &str, status: u16, words: &str) {
        let answer = self.send(request);
        let has_words = answer.1[0].to_string().contains(words);
        assert!(answer.0 == status && has_words, "{request}: {answer:?}");
    }

    pub fn token(&self, request: &str, name: &str) -> String {
        self.ok(request)[name].as_str().unwrap().into()
    }

    /// The sort keys of every page. The path must have a query.
    pub fn sorts(&self, path: &str) -> Vec<String> {
        let (mut sorts, mut next) = (Vec::new(), Some(String::new()));
        while let Some(page) = next {
            let page = self.ok(&format!("GET {path}&page={page}"));
            let rows = page["rows"].as_array().unwrap();
            sorts.extend(rows.iter().map(|row| row["sort"].as_str().unwrap().to_owned()));
            next = page["next"].as_str().map(Into::into);
        }
        sorts
    }
}

/// A comment in the guide is a line that its commands print.
#[test]
fn every_command_in_the_guide_runs() {
    let guide = include_str!("../../../docs/http.md");
    let blocks = guide.split("```sh\n").skip(1).map(|it| it.split_once("```").unwrap().0);
    let (script, cluster) = (String::from_iter(blocks), start(1, &[]));
    // On a busy machine a write may be sent twice, so versions are not compared.
    let script = format!("curl() {{ command curl --retry 30 \"$@\"; }}\n{script}");
    let shape = |line: &str| {
        let after = |part: &str| part.trim_start_matches(|it: char| it.is_ascii_digit()).to_owned();
        String::from_iter(line.split(r#""version":"#).map(after))
    };
    let mut shell = Command::new("bash");
    shell.args(["-euxc", &script]).env("NODE", &cluster.file.nodes[0].http).env("no_proxy", "*");
    let output = shell.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let printed = String::from_utf8(output.stdout).unwrap();
    for expected in script.lines().filter_map(|line| line.strip_prefix("# ")) {
        assert!(
            printed.lines().any(|line| shape(line) == shape(expected)),
            "no {expected} in:\n{printed}"
        );
    }
}

#[test]
fn conditions_guard_any_write_and_none_is_passed_over() {
    let cluster = start(1, &[]);
    let curl = Curl::new(&cluster, "root");
    curl.ok("PUT tables/t");
    curl.ok(r#"PUT tables/t/rows/p/s {"left": 1}"#);
    curl.ok(r#"PATCH tables/t/rows/p/s?if=[[%22left%22,%22%3E%22,0.5]] {"owner": "ada"}"#);
    curl.fails(
        r#"DELETE tables/t/rows/p/s?if=[[%22owner%22,%22absent%22]]"#,
        412,
        r#""owner":"ada""#,
    );
    let two = r#"[{"sort": "s", "delete": true}, {"sort": "z", "if": [["left", "!=", 1]]}]"#;
    curl.fails(&format!("POST tables/t/rows/p {two}"), 412, r#""mutation":1,"row":null"#);
    for (conditions, words) in [
        ("null", "send a body like"),
        (r#"["left", ">", 0]"#, "send a body like"),
        (r#"[["left"]]"#, "a list such as"),
        (r#"[["left", ">", 0, 1]]"#, "a list such as"),
        (r#"[["left", "=>", 0]]"#, "is no test"),
        (r#"[["left", ">", null]]"#, "must be text"),
        (r#"[["left", ">"]]"#, "no value to compare"),
    ] {
        let body = format!(r#"[{{"sort": "s", "delete": true, "if": {conditions}}}]"#);
        curl.fails(&format!("POST tables/t/rows/p {body}"), 400, words);
    }
    curl.fails("DELETE tables/t/rows/p/s?if=left", 400, "a list such as");
    assert_eq!(curl.ok("GET tables/t/rows/p/s")["columns"], json!({"left": 1, "owner": "ada"}));
}

#[test]
fn values_and_keys_come_back_exactly_and_mistakes_are_explained() {
    let cluster = start(1, &[]);
    let curl = Curl::new(&cluster, "root");
    curl.fails("GET tables/t/rows/p/s", 404, "no_such_table");
    curl.ok("PUT tables/t");
    let columns = json!({
        "blob": {"hex": "00ff"}, "text": "\"é\"\n", "least": i64::MIN, "real": 2.0, "flag": false,
        "nan": {"real": "NaN"},
    });
    curl.ok(&format!("PUT tables/t/rows/a%2Fb%FF/?ttl_ms=3600000 {columns}"));
    let row = curl.ok("GET tables/t/rows/a%2Fb%FF/");
    assert_eq!((&row["partition"], &row["sort"]), (&json!({"hex": "612f62ff"}), &json!("")));
    assert!(row["columns"] == columns && row["expires_at_ms"].is_u64(), "{row}");
    let keys = r#"[{"partition": "none"}, {"partition": {"hex": "612f62ff"}}]"#;
    assert_eq!(curl.ok(&format!("POST tables/t/get {keys}"))["rows"], json!([null, row]));

    curl.ok("PUT tables/t/rows/p/s?lock=l&token=2 {}");
    for (request, status, words) in [
        ("GET tables/t/rows/p/other", 404, "no_such_row"),
        ("PUT tables/t/rows/p/s?if_version=0 {}", 412, "version_differs"),
        ("PUT tables/t/rows/p/s?lock=l&token=1 {}", 409, "fenced"),
        ("PUT tables/t/rows/p/s?if_verison=0 {}", 400, "if_version"),
        (r#"DELETE tables/t/rows/p/s {"if_version": 9}"#, 400, "takes no body"),
        ("PUT tables/t/rows/p/s", 400, "send a body like"),
        (r#"PUT tables/t/rows/p/s {"n": 99999999999999999999}"#, 400, "column n is too large"),
        (r#"PUT tables/t/rows/p/s {"n": -1e999}"#, 400, "column n is too large"),
        (r#"PUT tables/t/rows/p/s {"n": {"real": "1e999"}}"#, 400, "column n is too large"),
        (r#"PUT tables/t/rows/p/s {"n": [1]}"#, 400, "must be text"),
        (r#"POST tables/t/rows/p [{"put": {}, "delete": true}]"#, 400, "one of"),
        ("PUT tables/t/rows/p/s?request=1 {}", 400, "POST /v1/sessions"),
        ("PUT tables/t/rows/p/s?session=00&request=1 {}", 400, "did not issue"),
        ("GET tables/t/rows/p/s/more", 400, "%2F"),
        ("GET tables/t/watch", 400, "no change feed"),
    ] {
        curl.fails(request, status, words);
    }
    let mut conditional = curl.command("DELETE", "tables/t/rows/p/s");
    let said = conditional.args(["-H", r#"If-Match: "9""#]).output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&said).contains("if_version"));
    curl.ok("GET tables/t/rows/p/s");
}

#[test]
fn pages_follow_one_another_and_a_watch_sees_each_write_once() {
    let cluster = start(3, &["--shards", "2"]);
    let curl = Curl::new(&cluster, "root");
    for request in
        ["PUT tables/t", "PUT tables/t/indexes/n", "PUT tables/t/feed?retention_ms=3600000"]
    {
        curl.ok(request);
    }
    let cursor = curl.token("GET tables/t/watch?once", "cursor");
    let mut watching = curl.command("GET", &format!("tables/t/watch?cursor={cursor}"));
    let mut watcher = watching.stdout(Stdio::piped()).spawn().unwrap();
    let session = curl.token("POST sessions", "session");
    for (n, sort) in (1..).zip(["a", "b", "c"]) {
        for _twice in 0..2 {
            let once = format!("session={session}&request={n}");
            let put = curl.ok(&format!(r#"PUT tables/t/rows/p/{sort}?{once} {{"n": {n}}}"#));
            assert_eq!(put["version"], n);
        }
    }
    assert_eq!(curl.sorts("tables/t/rows?limit=1"), ["a", "b", "c"]);
    assert_eq!(curl.sorts("tables/t/rows/p?limit=1&from=b"), ["b", "c"]);
    assert_eq!(curl.sorts("tables/t/rows/p?limit=1&backward"), ["c", "b", "a"]);
    assert_eq!(curl.sorts("tables/t/indexes/n/rows?limit=1&from:=2"), ["b", "c"]);
    assert_eq!(curl.sorts("tables/t/indexes/n/rows?equals=2"), [""; 0]);
    assert_eq!(curl.ok("GET tables/t")["indexes"], json!([{"column": "n", "ready": true}]));
    assert_eq!(curl.ok("GET tables/t/routes")["routes"][1]["last_hash"], "f".repeat(16));

    // A busy machine may end the stream early. What it had sent must begin what a second one does.
    let written = |line: &Value| line["change"] == "written";
    let lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let live = lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()).filter(written);
    let live = Vec::<Value>::from_iter(live.take(3));
    let _ = (watcher.kill(), watcher.wait());
    let mut again = curl.lines(&format!("GET tables/t/watch?once&cursor={cursor}"));
    again.retain(written);
    assert!(again.len() == 3 && again.starts_with(&live), "{live:?} and {again:?}");

    for request in ["DELETE tables/t/indexes/n", "DELETE tables/t/feed", "DELETE tables/t"] {
        curl.ok(request);
    }
    assert_eq!(curl.ok("GET tables"), json!({"tables": []}));
}

#[test]
fn a_plus_in_an_option_is_not_taken_for_a_space() {
    let cluster = start(1, &[]);
    let curl = Curl::new(&cluster, "root");
    curl.ok("PUT tables/t");
    curl.ok("PUT tables/t/rows/p/c+d {}");
    curl.fails("GET tables/t/rows/p?from=c+d&to=c+e", 400, "%2B");
    assert_eq!(curl.sorts("tables/t/rows/p?from=c%2Bd&to=c%2Be"), ["c+d"]);
}

#[test]
fn all_nans_are_one_value_that_is_in_no_range() {
    let cluster = start(1, &[]);
    let curl = Curl::new(&cluster, "root");
    curl.ok("PUT tables/t");
    curl.ok("PUT tables/t/indexes/v");
    let reals = ["-NaN", "-inf", "5", "25", "inf", "NaN"];
    for real in reals {
        curl.ok(&format!(r#"PUT tables/t/rows/p/{real} {{"v": {{"real": "{real}"}}}}"#));
    }
    let query = |options: &str| format!("tables/t/indexes/v/rows?limit=1&{options}");
    let nan = "%7B%22real%22:%22NaN%22%7D";
    assert_eq!(curl.sorts(&query("from:=20.0")), ["25", "inf"]);
    assert_eq!(curl.sorts(&query("to:=20.0")), ["-inf", "5"]);
    assert_eq!(curl.sorts(&query(&format!("equals:={nan}"))), ["-NaN", "NaN"]);
    assert_eq!(curl.sorts(&query("")), reals);
    curl.fails(&format!("GET {}", query(&format!("to:={nan}"))), 400, "not NaN");
}

/// Two clusters whose tables have the same name, ID and versions.
fn twins() -> [(ScratchCluster, Curl); 2] {
    [(); 2].map(|()| {
        let cluster = start(1, &[]);
        let curl = Curl::new(&cluster, "root");
        fill(&curl);
        (cluster, curl)
    })
}

fn fill(curl: &Curl) {
    for path in ["t", "t/indexes/n", "t/feed?retention_ms=3600000"] {
        curl.ok(&format!("PUT tables/{path}"));
    }
    for sort in ["a", "b"] {
        curl.ok(&format!(r#"PUT tables/t/rows/p/{sort} {{"n": 1}}"#));
    }
}

#[test]
fn a_page_is_not_taken_by_another_cluster_or_by_a_later_table_of_its_name() {
    let [(_one, curl), (_other, elsewhere)] = twins();
    let requests =
        ["rows", "indexes/n/rows", "rows/p"].map(|it| format!("GET tables/t/{it}?limit=1"));
    let requests = requests.map(|first| format!("{first}&page={}", curl.token(&first, "next")));
    for request in &requests {
        assert_eq!(curl.ok(request)["rows"][0]["sort"], "b");
        elsewhere.fails(request, 400, "first page");
    }
    curl.ok("DELETE tables/t");
    fill(&curl);
    requests.iter().for_each(|request| curl.fails(request, 400, "first page"));
}

#[test]
fn a_scan_of_a_partition_does_not_go_on_in_a_later_table_of_its_name() {
    let (cluster, runtime) = (start(1, &[]), Runtime::new().unwrap());
    let (curl, _entered) = (Curl::new(&cluster, "root"), runtime.enter());
    fill(&curl);
    let first = "GET tables/t/rows/p?limit=1";
    let second = format!("{first}&page={}", curl.token(first, "next"));
    let client = Client::new([&cluster.file.nodes[0].table]).unwrap();
    let table = client.table("t").within(Duration::from_secs(120));
    let mut rows = pin!(table.scan(Scan::of("p").page_rows(1)));
    runtime.block_on(rows.next()).unwrap().unwrap();

    curl.ok("DELETE tables/t");
    fill(&curl);
    let row = runtime.block_on(rows.next()).unwrap();
    assert!(matches!(row, Err(Error::Invalid(_))), "{row:?}");
    curl.fails(&second, 400, "first page");
}

#[test]
fn a_page_goes_on_between_keys_that_differ_only_by_a_zero() {
    let cluster = start(1, &[]);
    let curl = Curl::new(&cluster, "root");
    curl.ok("PUT tables/t");
    let long = "s".repeat(2000);
    for end in ["", "%00", "%00%00"] {
        curl.ok(&format!("PUT tables/t/rows/{long}/{long}{end} {{}}"));
    }
    let expected = ["", "\0", "\0\0"].map(|end| format!("{long}{end}"));
    assert_eq!(curl.sorts("tables/t/rows?limit=1"), expected);
}

/// e51ed8b gave it out after the same `fill`.
const FIRST_RELEASES_CURSOR: &str =
    "000204010200ffffffffffffffffff010500000001010105010002ffffffffffffffffff0101010002";

/// e51ed8b gave these out after the same `fill`.
#[test]
fn cursors_of_the_first_release_are_refused_since_they_name_no_cluster() {
    let cluster = start(1, &[]);
    let curl = Curl::new(&cluster, "root");
    fill(&curl);
    let cursor = FIRST_RELEASES_CURSOR;
    curl.fails(&format!("GET tables/t/watch?once&cursor={cursor}"), 410, "another cluster");
    for page in [
        "rows?page=be20e5191d449b8700017062",
        "indexes/n/rows?page=038000000000000001be20e5191d449b8700017062",
    ] {
        curl.fails(&format!("GET tables/t/{page}"), 400, "first page");
    }
    curl.fails("GET tables/t/rows/p?page=62", 400, "page");
}

#[test]
fn a_watch_does_not_go_on_from_the_cursor_of_another_cluster() {
    let [(_one, curl), (_other, elsewhere)] = twins();
    // On a starved machine a shard may reach the format that marks cursors a little late.
    let watch = eventually(|| {
        curl.ok("PUT tables/t/feed?retention_ms=3600001");
        curl.ok("PUT tables/t/feed?retention_ms=3600000");
        let watch = "GET tables/t/watch?once";
        let watch = format!("{watch}&cursor={}", curl.token(watch, "cursor"));
        ensure!(elsewhere.send(&watch).0 == 410, "the other cluster took the cursor");
        Ok(watch)
    });
    assert_eq!(curl.ok(&watch.unwrap())["synced"], true);
}

#[test]
fn a_change_of_a_table_that_arrives_again_undoes_nothing() {
    let cluster = start(1, &[]);
    let curl = Curl::new(&cluster, "root");
    let other_revision = |request: &str| {
        let (status, lines) = curl.send(request);
        assert_eq!(status, 200, "{request}: {lines:?}");
        lines[0]["other_revision"].as_str().map(String::from)
    };
    curl.send("PUT tables/t");
    for (change, undoing, table) in [
        ("PUT tables/gone?", "DELETE tables/gone", "gone"),
        ("PUT tables/t/indexes/c?", "DELETE tables/t/indexes/c", "t"),
        ("PUT tables/t/feed?retention_ms=5000&", "PUT tables/t/feed?retention_ms=9000", "t"),
        ("DELETE tables/t/feed?", "PUT tables/t/feed?retention_ms=7000", "t"),
    ] {
        let revision = other_revision(&format!("{change}if_revision=0")).expect("0 is no revision");
        let change = format!("{change}if_revision={revision}");
        assert_eq!(other_revision(&change), None);
        curl.send(undoing);
        let describe = || curl.send(&format!("GET tables/{table}"));
        let before = describe();
        assert!(other_revision(&change).is_some_and(|other| other != revision));
        assert_eq!(describe(), before);
    }
}
