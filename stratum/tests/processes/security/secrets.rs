//! No secret reaches a log, a complaint or an endpoint.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use stratum::node::config::Port;
use stratum_lab::scratch_cluster::eventually;
use stratum_namespace::testing::calls;
use stratum_namespace::testing::client::{Client, Session, TIMEOUT};
use stratum_table_api::pb::OpenSessionRequest;
use stratum_table_api::stub;

use super::rights::allowed;
use super::{N1, await_in_log, block_on, certs, config, restart_after};
use crate::{complaint, printed, start};

const PASSWORD: &str = "correct-horse-battery";
const VALUE: &str = "a-customers-own-data";

/// As text, and as `Debug` and hexadecimal would print it.
fn spellings(secret: &[u8]) -> [String; 4] {
    let list = format!("{secret:?}").trim_matches(['[', ']']).to_owned();
    let escaped = format!("{:?}", bytes::Bytes::copy_from_slice(secret));
    let escaped = escaped[2..escaped.len() - 1].to_owned();
    [String::from_utf8_lossy(secret).into(), list, escaped, hex::encode(secret)]
}

#[test]
fn the_most_talkative_node_tells_no_secret() {
    let mut cluster = start(1, &["--tls"]);
    cluster.restart_with(N1, &[("RUST_LOG", "trace".as_ref())]).unwrap();
    cluster.await_healthy().unwrap();
    let (node, folder) = (config(&cluster, N1), certs(&cluster));
    let key = fs::read_to_string(folder.join("n1.key")).unwrap();
    let mut secrets: Vec<Vec<u8>> = [&node.secret.0, PASSWORD, VALUE].map(Into::into).into();
    secrets.extend(key.lines().filter(|line| line.len() == 64).map(Into::into));

    allowed(&cluster, "root", "table create t");
    for words in ["table put t p s column=", "ns set /flag ", "etcdctl put key "] {
        allowed(&cluster, "root", &format!("{words}{VALUE}"));
    }
    let open_sessions = async || {
        let (mut tables, dialer) =
            (stub(&cluster.node(N1).table, cluster.dialer()), cluster.dialer());
        let session = tables.open_session(OpenSessionRequest {}).await?.into_inner().session;
        let stream = Box::new(dialer.dial(&node.address(Port::ZooKeeper)).await?);
        let greeted = Client::greet(stream, Session::new(TIMEOUT)).await;
        let mut client = greeted.map_err(|why| anyhow::anyhow!("{why:?}"))?;
        client.send([calls::log_in(&format!("ada:{PASSWORD}")), calls::set("/flag", "")]).await;
        anyhow::ensure!(client.reply().await.is_some() && client.reply().await.is_some());
        Ok([session.into(), client.session.password.unwrap().into()])
    };
    secrets.extend::<[Vec<u8>; 2]>(eventually(|| block_on(open_sessions())).unwrap());

    // An operator's slips: the key in the certificate's file, and a quote missing in the config.
    fs::write(folder.join("n1.pem"), &key[..key.len() - 20]).unwrap();
    await_in_log(&cluster, N1, "keeping the old certificates");
    let (path, mut told) = (cluster.folder().join("slip.toml"), format!("{node:?}"));
    let quoted = format!("\"{}\"", node.secret.0);
    for slip in [&quoted[1..], &quoted[..quoted.len() - 1], &node.secret.0, &quoted] {
        fs::write(&path, toml::to_string(&node).unwrap().replace(&quoted, slip)).unwrap();
        told += &complaint(&cluster, &["node", "--config", path.to_str().unwrap()]);
    }
    for path in ["/metrics", "/v1/status", "/v1/access", "/v1/shards/s1/chain"] {
        told += &eventually(|| cluster.admin().get_text(path)).unwrap();
    }
    for file in [cluster.log_path(N1), cluster.file_path(), cluster.folder().join("up.log")] {
        told += &String::from_utf8_lossy(&fs::read(file).unwrap());
    }

    assert!(told.contains("TRACE"));
    for spelling in secrets.iter().flat_map(|secret| spellings(secret)) {
        let line = told.lines().find(|line| line.contains(&spelling));
        assert_eq!(line, None, "it tells {spelling}");
    }
}

/// The files in or below `path` that some other user may read.
fn open_files(path: &Path) -> usize {
    match fs::metadata(path) {
        Ok(it) if it.permissions().mode() & 0o077 == 0 => 0,
        Ok(it) if it.is_dir() => {
            fs::read_dir(path).unwrap().map(|entry| open_files(&entry.unwrap().path())).sum()
        }
        found => found.is_ok().into(),
    }
}

#[test]
fn other_users_can_read_neither_a_data_folder_nor_a_backup() {
    let mut cluster = start(1, &[]);
    let (data, backup) = (config(&cluster, N1).data, cluster.folder().join("backup"));
    cluster.kill(N1);
    // As an earlier build left it.
    let opened = std::process::Command::new("chmod").args(["-R", "go+rX"]).arg(&data).status();
    assert!(opened.unwrap().success());
    restart_after(&mut cluster, "umask 022");
    printed(&cluster, &["backup", "start", backup.to_str().unwrap()]);
    printed(&cluster, &["backup", "wait", "--timeout", "5m"]);
    assert_eq!([open_files(&data), open_files(&backup)], [0, 0]);
}
