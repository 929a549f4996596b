//! The files in `deploy/` are true of the program.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::process::Command;

use anyhow::ensure;
use serde_json::{Value as Json, json};
use stratum::node::config::{Config, Tuning};
use stratum_lab::scratch_cluster::{comes_true, eventually};
use stratum_types::NodeId;

use crate::documents::{read, repository};
use crate::{PROGRAM, start, stratum};

fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{command:?}: {said}");
    said
}

fn promtool(words: &str) -> Command {
    let mut command = Command::new("promtool");
    command.args(words.split(' ')).current_dir(repository().join("deploy"));
    command
}

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with("stratum_") || word.starts_with("process_")).collect()
}

#[test]
fn promtool_passes_the_metrics_and_they_have_all_that_alerts_and_the_dashboard_name() {
    let cluster = start(1, &["--tls"]);
    let backup = format!("backup start {}", cluster.folder().join("backup").display());
    let [create, put] = [r#"table create t"}\"#, r#"table put t"}\ p s n:=1"#];
    for words in [create, put, "ns set /a b", "shard seal s1", &backup] {
        let words = Vec::from_iter(words.split(' '));
        assert!(
            comes_true(|| stratum(&cluster, &words).output().unwrap().status.success()),
            "{words:?}"
        );
    }
    let used = read("deploy/alerts.yml") + &read("deploy/grafana.json");
    let page = eventually(|| {
        let page = cluster.admin().get_text("/metrics")?;
        let missing = &metric_names(&used) - &metric_names(&page);
        ensure!(missing.is_empty(), "there are no such metrics: {missing:?}");
        let calls = r#"stratum_calls_total{database="table",table="t\"}\\"} "#;
        ensure!(page.contains(calls), "{calls} is not in {page}");
        Ok(page)
    });
    let path = cluster.folder().join("metrics");
    fs::write(&path, page.unwrap()).unwrap();
    succeeds(promtool("check metrics").stdin(File::open(path).unwrap()));
}

#[test]
fn promtool_passes_the_alerts_and_the_dashboards_queries() {
    succeeds(&mut promtool("check config --syntax-only prometheus.yml"));
    succeeds(&mut promtool("check rules alerts.yml"));
    succeeds(&mut promtool("test rules alerts-test.yml"));

    let dashboard: Json = serde_json::from_str(&read("deploy/grafana.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let queries = panels.flat_map(|panel| panel["targets"].as_array().unwrap());
    let rules = Vec::from_iter(queries.map(|query| {
        let query = query["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        json!({"record": "panel", "expr": query})
    }));
    let file = tempfile::NamedTempFile::new().unwrap();
    serde_json::to_writer(&file, &json!({"groups": [{"name": "all", "rules": rules}]})).unwrap();
    succeeds(promtool("check rules --lint=none").arg(file.path()));
}

#[test]
fn the_example_config_has_every_setting_with_its_default() {
    let text = read("deploy/stratum.toml");
    let config: Config = toml::from_str(&text).unwrap();
    assert_eq!(json!(config.tuning), json!(Tuning::default()));
    // An unknown setting is refused with the names of all that are known.
    for section in ["", "[tls]\n", "[tuning]\n"] {
        let refusal = toml::from_str::<Config>(&format!("{section}unknown = 1")).unwrap_err();
        let known = refusal.message().split_once("expected").unwrap().1;
        for name in known.split('`').skip(1).step_by(2).filter(|it| *it != "rollbacks_tolerated") {
            let forms = [format!("\n{name} = "), format!("\n#{name} = "), format!("\n[{name}]")];
            assert!(forms.iter().any(|it| text.contains(it)), "deploy/stratum.toml lacks `{name}`");
        }
    }
}

/// It refuses any other, so it could neither start on a new build's config nor join a new node.
#[test]
fn default_configs_have_only_settings_that_the_first_release_knows() {
    let known = "threads store_memory_mib clients_memory_mib one_client_memory_mib \
        disk_reserve_mib lease_term flush_every absence_max \
        snapshot_mib_per_second relay_above_mib_per_second spread_reads_above kv_history \
        replace_after balance_after split_above_mib split_above_load log_format";
    for name in json!(Tuning::default()).as_object().unwrap().keys() {
        assert!(known.split(' ').any(|it| it == name), "skip `{name}` if it is at its default");
    }
}

#[test]
fn the_absence_max_that_earlier_releases_wrote_counts_as_not_set() {
    let read = |text: &str| toml::from_str::<Tuning>(text).unwrap().layers().trim.absence_max;
    assert_eq!([read(""), read("absence_max = '10s'")], [None, None]);
    assert_eq!(read("absence_max = '11s'"), Some(std::time::Duration::from_secs(11)));
}

#[test]
fn logs_can_be_json() {
    let cluster = start(1, &["--tune", "log_format='json'"]);
    let log = fs::read_to_string(cluster.log_path(NodeId(1))).unwrap();
    let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let lines =
        Vec::from_iter(whole_lines.map(|line| serde_json::from_str::<Json>(line).expect(line)));
    assert!(lines.iter().all(|line| line["timestamp"].is_string() && line["level"].is_string()));
    assert!(lines.iter().any(|it| it["message"].to_string().contains("n1 has started")), "{log}");
}

#[test]
fn bash_completes_commands() {
    let script = r#"source <("$0" completions bash); COMP_WORDS=(stratum shard sp); COMP_CWORD=2
        _stratum stratum sp shard; echo "${COMPREPLY[@]}""#;
    assert_eq!(succeeds(Command::new("bash").args(["-c", script, PROGRAM])), "split\n");
}
