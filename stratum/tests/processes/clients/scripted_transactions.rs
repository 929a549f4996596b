//! Plays `transactions.txt`, which has the rules of transactions that every client must follow.
//!
//! A driver knows these steps. It scribbles on each map that it has given to a put, or got from a get.
//!
//! | step | what it does |
//! | --- | --- |
//! | `get:P`, `add:P`, `put:P` | reads, adds 1 to, or sets to 1 the sum in partition `P` |
//! | `absent:P` | checks that partition `P` has no row |
//! | `fence:TOKEN` | fences the later steps. With 0 it stops that |
//! | `other` | has the later steps use the table of a client of another node |
//! | `once` | gives `transact` the request number 7, in a session of the caller's own |
//! | `fail`, `crash` | ends the body of `transaction` with an error, or with a panic or a failed assertion. The outcome is `Failed` |

use std::collections::VecDeque;

use bytes::Bytes;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::mutation::Change;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{self, Code, value};

use super::driver::{Answer, Driver, Language, Order};
use super::scripted_node::ScriptedNode;

/// On a busy machine an attempt may time out, and is then heard twice.
const TRIES: usize = 10;

super::for_every_client!(treats_each_story_as_the_script_says);

/// A node's side of one story.
#[derive(Default)]
pub struct Conversation {
    /// Calls with another sort key are late ones from an earlier story.
    sort: String,
    replies: VecDeque<&'static str>,
    lines: Vec<String>,
}

fn treats_each_story_as_the_script_says(language: Language) {
    let node = ScriptedNode::start();
    let client = Driver::start(language, &node.address);
    let mut differences = String::new();
    for story in include_str!("transactions.txt").split("\n\n") {
        let lines = Vec::from_iter(story.lines().filter(|line| !line.starts_with('#')));
        let Some((order, expected)) = lines.split_first() else { continue };
        let mut tries = (0..TRIES).map(|_| play(&client, &node, order, expected)).peekable();
        let first = tries.peek().unwrap().join("\n");
        if !tries.any(|lines| lines == expected) {
            differences += &format!("\n{story}\nbut it went:\n{first}\n");
        }
    }
    assert!(differences.is_empty(), "{differences}");
}

fn play(
    client: &Driver,
    node: &ScriptedNode,
    order: &'static str,
    script: &[&'static str],
) -> Vec<String> {
    let ((verb, steps), sort) = (order.split_once(' ').unwrap(), rand::random::<u64>().to_string());
    let replies = script.iter().filter_map(|line| line.strip_prefix("< ")).collect();
    node.begin(Conversation { sort: sort.clone(), replies, lines: Vec::new() });
    let Answer { outcome, text } =
        client.call(Order { sort, ..Order::new(verb, &steps.replace(' ', ",")) });
    let text = if matches!(&*outcome, "ok" | "ConditionFailed") { &text } else { "" };
    let mut lines = node.begin(Conversation::default()).lines;
    lines.push(format!("= {outcome} {text}").trim_end().into());
    lines
}

impl Conversation {
    pub fn answer(&mut self, request: &Request) -> Response {
        let (line, key) = match request {
            Request::Get(get) => (format!("get {}", text(request.partition())), get.key.as_ref()),
            Request::Transact(it) => {
                let pb::Part { mutations, gets, .. } = &it.parts[0];
                (describe(it), mutations.first().map_or(gets.first(), |it| it.key.as_ref()))
            }
            other => panic!("no story has {other:?}"),
        };
        if key.unwrap().sort != self.sort {
            return Response::Failure(Code::Refused.because("the story is over"));
        }
        let reply = self.replies.pop_front().unwrap_or("CODE_DENIED");
        self.lines.extend([format!("> {line}"), format!("< {reply}")]);
        respond(request, reply)
    }
}

fn describe(pb::TransactRequest { id, parts, may_reorder, fence }: &pb::TransactRequest) -> String {
    let part = |part: &pb::Part| {
        let steps = part.mutations.iter().map(|it| match (&it.change, it.if_version) {
            (None, Some(version)) => format!("v{version}"),
            (Some(Change::Add(_)), None) => "add".into(),
            (Some(Change::Put(put)), None) if put.columns == row(1).columns => "put".into(),
            _ => format!("{it:?}"),
        });
        let steps = Vec::from_iter(steps.chain(part.gets.iter().map(|_| "get".into())));
        format!("{}({})", text(part.partition()), steps.join(" "))
    };
    let id = id.iter().map(|id| match id.settled_below {
        0 => format!("once:{}", id.request),
        _ => "numbered".into(),
    });
    let words = parts.iter().map(part).chain(fence.iter().map(|it| format!("fence:{}", it.token)));
    Vec::from_iter(words.chain(id).chain(may_reorder.then(|| "may-reorder".into()))).join(" ")
}

fn respond(request: &Request, reply: &str) -> Response {
    let (words, mut response) = (Vec::from_iter(reply.split(' ')), pb::TransactResponse::default());
    let number = |at: usize| words[at].parse::<u32>().unwrap();
    match (words[0], request) {
        ("none", _) => return Response::Get(pb::GetResponse { row: None }),
        ("row", _) => return Response::Get(pb::GetResponse { row: Some(row(number(1))) }),
        ("applied", Request::Transact(it)) => {
            (response.applied, response.results) = (true, it.parts.iter().map(result).collect());
            if words.get(1) == Some(&"none") {
                response
                    .results
                    .iter_mut()
                    .flat_map(|it| &mut it.gets)
                    .for_each(|it| it.row = None);
            }
        }
        ("reorder", _) => response.reorder = Some(number(1)),
        ("unmet", _) => {
            response.failed_part = number(1);
            response.unmet =
                Some(pb::Unmet { mutation: number(2), row: words.get(3).map(|_| row(9)) });
        }
        ("duplicate", _) => {
            return Response::Failure(Code::Invalid.because(pb::Failure::DUPLICATE));
        }
        (code, _) => {
            return Response::Failure(Code::from_str_name(code).unwrap().because("scripted"));
        }
    }
    Response::Transact(response)
}

fn result(part: &pb::Part) -> pb::PartResult {
    let row = row(u32::from(part.partition()[0] - b'a') + 1);
    let adds = part.mutations.iter().filter(|it| matches!(it.change, Some(Change::Add(_))));
    let gets = vec![pb::GetResponse { row: Some(row.clone()) }; part.gets.len()];
    pb::PartResult { version: 1, rows: vec![row; adds.count()], gets }
}

/// With this sum and version.
fn row(number: u32) -> pb::Row {
    let columns = [("n".into(), pb::Value { kind: Some(value::Kind::Integer(number.into())) })];
    let key = Some(pb::Key { partition: "p".into(), sort: Bytes::new() });
    pb::Row { key, columns: columns.into(), version: number.into(), expires_at_ms: 0 }
}

fn text(key: &[u8]) -> &str {
    str::from_utf8(key).unwrap()
}
