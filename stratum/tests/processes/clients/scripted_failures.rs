//! What a client sends and says when a write's attempts fail in a given order.

use std::time::Duration;

use stratum_lab::scratch_cluster::comes_true;
use stratum_table_api::pb::{Code, WriteId};
use tokio::net::TcpSocket;

use super::driver::{Driver, Language, Order, PATIENCE};
use super::scripted_node::ScriptedNode;
use super::scripted_node::Step::{
    self, Apply, Disown, End, Fail, FallSilent, HangUp, Hold, Postpone, Reset,
};

const UNKNOWN: &str = "OutcomeUnknown";
const FINAL: [(Code, &str); 4] = [
    (Code::Invalid, "Invalid"),
    (Code::NoSuchTable, "NoSuchTable"),
    (Code::Denied, "Denied"),
    (Code::Fenced, "Fenced"),
];
/// For a write that can only end by running out of time.
const BRIEF: Duration = Duration::from_secs(2);

super::for_every_client!(
    retries_a_write_under_its_first_id,
    never_says_that_a_write_in_doubt_changed_nothing,
    takes_no_reset_for_a_refusal,
    names_the_failure_of_a_write_that_changed_nothing,
    waits_as_long_as_a_quota_says,
    replaces_a_session_that_has_expired,
    opens_the_next_session_where_the_last_was_refused,
    is_refused_if_no_node_listens,
);

struct Scene {
    client: Driver,
    node: ScriptedNode,
}

impl Scene {
    fn new(language: Language) -> Self {
        let node = ScriptedNode::start();
        Self { client: Driver::start(language, &node.address), node }
    }

    /// The outcome of one write, and its attempts.
    fn write(&self, steps: &[Step], timeout: Duration) -> (String, Vec<WriteId>) {
        let order = Order { timeout, ..Order::new("add", &self.node.script(steps)) };
        (self.client.call(order).outcome, self.node.attempts())
    }

    /// The same, from a write none of whose attempts timed out, as one may on a busy machine.
    fn write_without_doubt(&self, steps: &[Step]) -> (String, Vec<WriteId>) {
        let mut written = Default::default();
        comes_true(|| {
            written = self.write(steps, PATIENCE);
            written.0 != UNKNOWN
        });
        written
    }
}

fn retries_a_write_under_its_first_id(language: Language) {
    let (scene, mut requests) = (Scene::new(language), Vec::new());
    let failures = [Code::OutcomeUnknown, Code::Refused, Code::Overloaded].map(Fail);
    for step in failures.into_iter().chain([End(tonic::Code::Internal), HangUp, Hold, FallSilent]) {
        let (outcome, attempts) = scene.write(&[step, Apply], PATIENCE);
        assert_eq!(outcome, "ok", "after {step:?}");
        let first = &attempts[0];
        let is_same = |id: &WriteId| (&id.session, id.request) == (&first.session, first.request);
        assert!(attempts.len() > 1 && attempts.iter().all(is_same), "{step:?}: {attempts:?}");
        assert!(attempts.iter().all(|id| id.settled_below == id.request), "{attempts:?}");
        assert!(!requests.contains(&first.request), "two writes had the number {first:?}");
        requests.push(first.request);
    }
}

fn never_says_that_a_write_in_doubt_changed_nothing(language: Language) {
    let scene = Scene::new(language);
    let ending = FINAL.map(|(code, _)| Fail(code)).into_iter();
    for last in ending.chain([Fail(Code::SessionExpired), Disown]) {
        for first in [Fail(Code::OutcomeUnknown), HangUp, Hold] {
            assert_eq!(scene.write(&[first, last], PATIENCE).0, UNKNOWN, "{first:?}, {last:?}");
        }
    }
    let unimplemented = End(tonic::Code::Unimplemented);
    for last in [Fail(Code::Refused), Fail(Code::Overloaded), Hold, unimplemented] {
        // On a busy machine, the time may be up before both steps were met.
        assert!(comes_true(|| {
            let (outcome, attempts) = scene.write(&[Fail(Code::OutcomeUnknown), last], BRIEF);
            assert!(attempts.is_empty() || outcome == UNKNOWN, "{outcome} after {last:?}");
            attempts.len() > 1
        }));
    }
    if language != Language::Rust {
        let write = scene.client.send(Order::new("add", &scene.node.script(&[Hold])));
        assert!(comes_true(|| !scene.node.attempts().is_empty()));
        scene.client.call(Order::new("close", "all")).value();
        assert_eq!(write.next().outcome, UNKNOWN);
        assert_eq!(scene.write(&[Apply], PATIENCE), ("Invalid".into(), Vec::new()));
    }
}

fn takes_no_reset_for_a_refusal(language: Language) {
    let scene = Scene::new(language);
    for verb in ["add", "create"] {
        let outcome = |first| {
            let name = scene.node.script(&[first, Fail(Code::Denied)]);
            scene.client.call(Order::new(verb, &name)).outcome
        };
        assert_eq!(outcome(Reset), UNKNOWN, "{verb}");
        assert!(comes_true(|| outcome(Fail(Code::Overloaded)) == "Denied"), "{verb}");
    }
}

fn names_the_failure_of_a_write_that_changed_nothing(language: Language) {
    let scene = Scene::new(language);
    // Python has no pipeline, and only there can a refusal be told from a transport that breaks.
    let refusal = if language == Language::Python { Code::Overloaded } else { Code::Refused };
    for (code, name) in FINAL {
        let steps = [Fail(refusal), Fail(Code::Overloaded), Fail(code)];
        assert_eq!(scene.write_without_doubt(&steps).0, name);
    }
}

fn waits_as_long_as_a_quota_says(language: Language) {
    let scene = Scene::new(language);
    assert_eq!(scene.write(&[Postpone(1), Apply], PATIENCE).0, "ok");
    // On a busy machine the first attempt may time out, or never be made.
    assert!(comes_true(|| {
        let (outcome, attempts) = scene.write(&[Postpone(60_000), Apply], BRIEF);
        outcome == "Refused" && attempts.len() == 1
    }));
}

fn replaces_a_session_that_has_expired(language: Language) {
    let scene = Scene::new(language);
    for step in [Fail(Code::SessionExpired), Disown] {
        let (outcome, attempts) = scene.write_without_doubt(&[step, Apply]);
        assert_eq!(outcome, "ok", "after {step:?}");
        assert_ne!(attempts[0].session, attempts.last().unwrap().session);
    }
}

/// The seed may be cut off, and open only sessions that are too old for the table.
fn opens_the_next_session_where_the_last_was_refused(language: Language) {
    let (Scene { client, node: seed }, replica) = (Scene::new(language), ScriptedNode::start());
    seed.route_to(&replica);
    // Writes go to the seed until the client has the routes.
    assert!(comes_true(|| {
        let partition = replica.script(&[Fail(Code::SessionExpired), Apply]);
        seed.script_for(&partition, &[Apply]);
        client.call(Order::new("add", &partition));
        replica.attempts().iter().any(|id| replica.has_opened(&id.session))
    }));
}

fn is_refused_if_no_node_listens(language: Language) {
    // It keeps the port from others, and does not listen.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let client = Driver::start(language, &socket.local_addr().unwrap().to_string());
    let answer = client.call(Order { timeout: BRIEF, ..Order::new("add", "p") });
    assert_eq!(answer.outcome, "Refused", "{}", answer.text);
}
