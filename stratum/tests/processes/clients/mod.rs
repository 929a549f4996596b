//! The Rust, Go, Python and Java clients of tables. Each faces the same faults, through a thin driver.

mod driver;
mod failing_nodes;
mod go;
mod java;
mod python;
mod rust;
mod scripted_clusters;
mod scripted_failures;
mod scripted_node;
mod scripted_transactions;

use std::process::Command;

use stratum_lab::scratch_cluster::ScratchCluster;

use crate::{printed, start};

/// Makes a test for each language out of each function that takes one.
macro_rules! for_every_client {
    ($($test:ident),+ $(,)?) => {$(
        mod $test {
            use crate::clients::driver::Language;

            #[test]
            fn rust() {
                super::$test(Language::Rust);
            }

            #[test]
            fn go() {
                super::$test(Language::Go);
            }

            #[test]
            fn python() {
                super::$test(Language::Python);
            }

            #[test]
            fn java() {
                super::$test(Language::Java);
            }
        }
    )+};
}
use for_every_client;

fn run(command: &mut Command) {
    let output = command.output().expect("a program is missing; run `scripts/setup test`");
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{command:?}:\n{said}");
}

/// What tells a client's own tests and examples where the cluster is.
fn variables(cluster: &ScratchCluster) -> Vec<(&'static str, String)> {
    let nodes = Vec::from_iter(cluster.file.nodes.iter().map(|node| node.table.as_str()));
    let certs = cluster.file.certs.iter().map(|it| ("STRATUM_CERTS", it.display().to_string()));
    certs.chain([("STRATUM_NODES", nodes.join(","))]).collect()
}

/// A node with TLS, and a certificate for `stranger`, who has no rights.
fn start_with_stranger() -> ScratchCluster {
    let cluster = start(1, &["--tls"]);
    let certs = cluster.file.certs.as_ref().unwrap().to_str().unwrap();
    printed(&cluster, &["certs", "client", "stranger", "--certs", certs]);
    cluster
}
