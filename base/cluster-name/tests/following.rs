//! When a client that was given one node takes that node's new ID.

use std::future::ready;

use stratum_cluster_name::ClusterName;
use tonic::service::Interceptor;
use tonic::{Request, Status};

/// The seed says that it is of `second`, and the known nodes would meet probes with `answers`. Gives the ID afterwards.
async fn after_refusal(name: &mut ClusterName, answers: &[Status]) -> String {
    if let Some(rival) = name.note_failure("seed", ClusterName::refusal("second").message()) {
        let probes = answers.iter().map(|it| ready(Err::<(), _>(it.clone()))).collect();
        name.clone().follow_if_gone(rival, probes).await;
    }
    let request = name.call(Request::new(())).unwrap();
    request.metadata().get(ClusterName::HEADER).unwrap().to_str().unwrap().into()
}

fn of_first() -> ClusterName {
    let name = ClusterName::new(&["seed".into()]);
    name.learn("first");
    name
}

#[tokio::test]
async fn it_follows_if_no_node_answers_to_the_old_id() {
    let answers = [ClusterName::refusal("second"), Status::unavailable("connection refused")];
    assert_eq!(after_refusal(&mut of_first(), &answers).await, "second");
}

#[tokio::test]
async fn it_never_follows_a_cluster_that_has_run_beside_its_own() {
    let mut name = of_first();
    let answers = [ClusterName::refusal("second"), Status::invalid_argument("name a table")];
    assert_eq!(after_refusal(&mut name, &answers).await, "first");
    assert_eq!(after_refusal(&mut name, &answers[..1]).await, "first");
}
