//! One client, in any language, as the suite of faults sees it.
//!
//! A driver takes its nodes as an argument, and reads orders, which it serves side by side:
//! `TAG VERB PARTITION SORT TIMEOUT_MS TOKEN`. It answers `TAG ok VALUE`, or `TAG ERROR MESSAGE`
//! with the error's name in Rust. The table is `t`, and its column is `n`.
//!
//! | verb | value |
//! | --- | --- |
//! | `add` | the sum, after adding 1. A `TOKEN` other than 0 is for the lock `lock` |
//! | `get` | the sum, or 0 |
//! | `scan` | the partition's sort keys with commas between, read two to a page |
//! | `watch` | for each batch of the table's changes, `PARTITION=SUM` with commas between |
//! | `create` | none. It creates the table that `PARTITION` names |
//! | `transact`, `transaction` | the sums that its gets saw, and then those that the adds of `transact` left, with commas between. `PARTITION` has [the steps](super::scripted_transactions), likewise. The message of `ConditionFailed` is the mutation's number |
//! | `close` | none. The Rust client is never closed while it has a call |

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

use super::{go, java, python, rust};

/// Only something broken takes this long, even on a small and busy machine.
pub const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Language {
    Rust,
    Go,
    Python,
    Java,
}

#[derive(Clone)]
pub struct Order {
    pub verb: &'static str,
    pub partition: String,
    pub sort: String,
    pub timeout: Duration,
    pub token: u64,
}

#[derive(Debug)]
pub struct Answer {
    /// `ok`, or an error's name.
    pub outcome: String,
    pub text: String,
}

pub struct Answers(mpsc::Receiver<Answer>);

pub enum Driver {
    Here(rust::Driver),
    /// With where each tag's answers go.
    Process(Mutex<Child>, Arc<Mutex<Vec<mpsc::Sender<Answer>>>>),
}

impl Order {
    pub fn new(verb: &'static str, partition: &str) -> Self {
        Self { verb, partition: partition.into(), sort: "s".into(), timeout: PATIENCE, token: 0 }
    }
}

impl Answer {
    pub fn value(self) -> String {
        assert_eq!(self.outcome, "ok", "{}", self.text);
        self.text
    }

    pub fn sum(self) -> u64 {
        self.value().parse().unwrap()
    }
}

impl Answers {
    pub fn next(&self) -> Answer {
        self.0.recv_timeout(2 * PATIENCE).expect("the driver hangs, or has died; see its stderr")
    }
}

impl Driver {
    pub fn start(language: Language, node: &str) -> Self {
        match language {
            Language::Rust => Self::Here(rust::Driver::new(node.split(','))),
            Language::Go => Self::spawn(go::driver().arg(node)),
            Language::Python => Self::spawn(python::python().args(["tests/driver.py", node])),
            Language::Java => Self::spawn(java::driver().arg(node)),
        }
    }

    fn spawn(command: &mut Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let waiting = Arc::<Mutex<Vec<mpsc::Sender<Answer>>>>::default();
        let (lines, senders) = (BufReader::new(child.stdout.take().unwrap()), waiting.clone());
        thread::spawn(move || {
            for line in lines.lines().map_while(Result::ok) {
                let mut words = line.splitn(3, ' ').map(String::from);
                let [tag, outcome, text] = [(); 3].map(|()| words.next().unwrap_or_default());
                let _ =
                    senders.lock()[tag.parse::<usize>().unwrap()].send(Answer { outcome, text });
            }
            senders.lock().clear();
        });
        Self::Process(Mutex::new(child), waiting)
    }

    pub fn send(&self, order: Order) -> Answers {
        let (sender, answers) = mpsc::channel();
        match self {
            Self::Here(driver) => driver.serve(order, sender),
            Self::Process(child, waiting) => {
                let Order { verb, partition, sort, timeout, token } = order;
                let (mut child, ms) = (child.lock(), timeout.as_millis());
                let tag = waiting.lock().len();
                waiting.lock().push(sender);
                let line = format!("{tag} {verb} {partition} {sort} {ms} {token}\n");
                child.stdin.as_mut().unwrap().write_all(line.as_bytes()).unwrap();
            }
        }
        Answers(answers)
    }

    pub fn call(&self, order: Order) -> Answer {
        self.send(order).next()
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        if let Self::Process(child, _) = self {
            let _ = child.get_mut().kill().and_then(|()| child.get_mut().wait());
        }
    }
}
