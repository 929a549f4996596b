//! `stratum ns`, on real clusters.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Stdio};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use stratum_types::NodeId;

use crate::{complaint, printed, start, stratum};

/// Prints its fencing token, and then runs until its input ends.
pub const HOLD: [&str; 4] = ["--", "sh", "-c", "echo $STRATUM_FENCING_TOKEN; cat"];

/// A command in the background. Dropping it kills it.
pub struct Running {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Running {
    pub fn start(cluster: &ScratchCluster, arguments: &[&[&str]]) -> Self {
        Self::reading(Stdio::piped(), cluster, arguments)
    }

    fn reading(input: Stdio, cluster: &ScratchCluster, arguments: &[&[&str]]) -> Self {
        let mut command = stratum(cluster, &arguments.concat());
        let mut child = command.stdin(input).stdout(Stdio::piped()).spawn().unwrap();
        Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    pub fn line(&mut self) -> String {
        self.lines.next().expect("the command ended").unwrap()
    }

    pub fn token(&mut self) -> u64 {
        self.line().parse().unwrap()
    }

    pub fn end_input(&mut self) {
        drop(self.child.stdin.take());
    }

    /// Ends a [`HOLD`], and gives the exit code.
    pub fn release(&mut self) -> Option<i32> {
        self.end_input();
        self.exit_code()
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Waits, with its input still open, until it and all that it started have closed their output.
    fn exit_code(&mut self) -> Option<i32> {
        assert!(self.lines.next().is_none());
        self.child.wait().unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn await_queue(cluster: &ScratchCluster, path: &str, length: usize) {
    let listed = || printed(cluster, &["ns", "ls", path]).lines().count();
    eventually(|| (listed() == length).then_some(()).context("the queue is short")).unwrap();
}

#[test]
fn nodes_are_set_read_listed_and_removed() {
    let mut cluster = start(1, &[]);
    printed(&cluster, &["ns", "set", "/app/db/host", "old"]);
    printed(&cluster, &["ns", "set", "/app/db/host", "new", "--if-version", "0"]);
    let mut piped = Running::start(&cluster, &[&["ns", "set", "/app/motd"]]);
    piped.child.stdin.take().unwrap().write_all(b"two\nlines").unwrap();
    assert_eq!(piped.exit_code(), Some(0));

    cluster.restart_all().unwrap();
    assert_eq!(printed(&cluster, &["ns", "get", "/app/db/host"]), "new");
    assert_eq!(printed(&cluster, &["ns", "get", "/app/motd"]), "two\nlines");
    assert!(printed(&cluster, &["ns", "get", "--stat", "/app/db/host"]).starts_with("version 1\n"));
    assert_eq!(printed(&cluster, &["ns", "ls", "/app"]), "db\nmotd\n");
    assert_eq!(
        printed(&cluster, &["ns", "ls", "-r", "/app"]),
        "/app/db\n/app/db/host\n/app/motd\n"
    );

    for (arguments, words) in [
        (&["set", "/app/motd", "", "--if-version", "7"][..], "another version"),
        (&["get", "/nothing"], "there is no /nothing"),
        (&["get", "app"], "a path looks like"),
        (&["rm", "/app"], "add --recursive"),
        (&["rm", "-r", "/"], "the root cannot be deleted"),
        (&["lock", "/lock", "--", "no-such-program"], "cannot run no-such-program"),
        (&["lock", "/lock", "--session-timeout", "120", "--", "true"], "40 s at most"),
    ] {
        assert!(complaint(&cluster, &[&["ns"], arguments].concat()).contains(words), "{words}");
    }
    printed(&cluster, &["ns", "rm", "/app/motd"]);
    printed(&cluster, &["ns", "rm", "-r", "/app"]);
    assert!(!printed(&cluster, &["ns", "ls"]).contains("app"));
}

#[test]
fn a_watch_shows_what_changed_while_its_node_was_down() {
    let mut cluster = start(3, &[]);
    printed(&cluster, &["ns", "set", "/app/old", "1"]);
    let n3 = cluster.node(NodeId(3)).zookeeper.clone().unwrap();
    let only_n3 = ["--node", &n3, "--session-timeout", "40"];
    let mut watch = Running::start(&cluster, &[&["ns", "watch", "-r", "/app"], &only_n3]);
    assert_eq!([watch.line(), watch.line()], [r#"/app = """#, r#"/app/old = "1""#]);
    printed(&cluster, &["ns", "set", "/app/old", "2"]);
    assert_eq!(watch.line(), r#"/app/old = "2""#);

    cluster.kill(NodeId(3));
    printed(&cluster, &["ns", "set", "/app/new", "3"]);
    printed(&cluster, &["ns", "rm", "/app/old"]);
    cluster.restart(NodeId(3)).unwrap();
    assert_eq!([watch.line(), watch.line()], [r#"/app/new = "3""#, "/app/old deleted"]);
}

#[test]
fn commands_under_a_lock_take_turns_with_growing_tokens() {
    let cluster = start(3, &[]);
    let log = cluster.folder().join("turns");
    let turn = format!(
        "exec >>{}; echo $STRATUM_FENCING_TOKEN; sleep 0.05; echo done; exit 7",
        log.display()
    );
    let lock = ["ns", "lock", "/locks/job", "--", "sh", "-c", &turn];
    for mut rival in [(); 6].map(|()| Running::start(&cluster, &[&lock])) {
        assert_eq!(rival.exit_code(), Some(7));
    }
    let log = std::fs::read_to_string(log).unwrap();
    let tokens: Vec<u64> = log.split_terminator("\ndone\n").map(|t| t.parse().unwrap()).collect();
    assert!(tokens.len() == 6 && tokens.is_sorted_by(|a, b| a < b), "{log}");
}

#[test]
fn a_holder_keeps_its_lock_and_a_waiter_its_place_while_each_node_dies_in_turn() {
    let mut cluster = start(3, &[]);
    let lock = ["ns", "lock", "/lock", "--session-timeout", "40"];
    let mut holder = Running::start(&cluster, &[&lock, &HOLD]);
    let first = holder.token();
    let mut waiter = Running::start(&cluster, &[&lock, &HOLD]);
    await_queue(&cluster, "/lock", 2);
    let queue = printed(&cluster, &["ns", "ls", "/lock"]);
    for node in cluster.ids() {
        cluster.restart(node).unwrap();
        cluster.await_healthy().unwrap();
    }
    assert_eq!(printed(&cluster, &["ns", "ls", "/lock"]), queue);
    let rival = ["ns", "lock", "/lock", "--wait", "1", "--", "true"];
    assert!(complaint(&cluster, &rival).contains("still held"));

    assert_eq!(holder.release(), Some(0));
    assert!(waiter.token() > first);
}

#[test]
fn a_holder_kills_its_command_when_it_cannot_be_sure_of_its_lock() {
    let cluster = start(1, &[]);
    let hold = |path| Running::start(&cluster, &[&["ns", "lock", path], &HOLD]);
    let (mut robbed, mut unanswered) = (hold("/robbed"), hold("/unanswered"));
    assert_ne!(robbed.token(), unanswered.token());
    printed(&cluster, &["ns", "rm", "-r", "/robbed"]);
    assert_eq!(robbed.exit_code(), Some(1));
    cluster.pause(NodeId(1));
    assert_eq!(unanswered.exit_code(), Some(1));
}

/// Runs a script whose one step prints a line, and another if it is still running after a minute.
fn hold_with_a_step(cluster: &ScratchCluster, input: Stdio, path: &str, prefix: &str) -> Running {
    let script = format!("{prefix} sh -c 'echo begun; sleep 60; echo went on'; true");
    let lock = ["ns", "lock", path, "--", "sh", "-c", &script];
    let mut holder = Running::reading(input, cluster, &[&lock]);
    assert_eq!(holder.line(), "begun");
    holder
}

fn terminal() -> Stdio {
    std::fs::File::open("/dev/ptmx").unwrap().into()
}

#[test]
fn a_lost_lock_kills_all_that_its_command_started() {
    let cluster = start(1, &[]);
    for (input, path, prefix) in [(terminal(), "/a", ""), (Stdio::null(), "/b", "setsid")] {
        let mut holder = hold_with_a_step(&cluster, input, path, prefix);
        printed(&cluster, &["ns", "rm", "-r", path]);
        assert_eq!(holder.exit_code(), Some(1));
    }
}

#[test]
fn a_holder_on_a_terminal_passes_a_signal_to_all_that_its_command_started() {
    let cluster = start(1, &[]);
    let mut holder = hold_with_a_step(&cluster, terminal(), "/lock", "");
    holder.signal(Signal::TERM);
    assert_eq!(holder.exit_code(), Some(128 + Signal::TERM.as_raw()));
}

/// The step says when its shell has gone, and then runs until the holder's input ends.
#[test]
fn a_lock_is_held_until_the_steps_that_outlast_their_command_have_ended() {
    let cluster = start(1, &[]);
    let step =
        "trap '' TERM; echo begun; while kill -0 $0; do sleep 0.01; done; echo alone; cat <&3";
    for (path, ending) in [("/left", "&"), ("/stopped", "; true")] {
        let script = format!("exec 3<&0 2>&-; sh -c \"$0\" $$ {ending}");
        let lock = ["ns", "lock", path, "--", "sh", "-c", &script, step];
        let mut holder = Running::start(&cluster, &[&lock]);
        assert_eq!(holder.line(), "begun");
        let is_stopped = path == "/stopped";
        if is_stopped {
            holder.signal(Signal::TERM);
        }
        assert_eq!(holder.line(), "alone");
        let rival = ["ns", "lock", path, "--wait", "1", "--", "true"];
        assert!(complaint(&cluster, &rival).contains("still held"));
        assert_eq!(
            holder.release(),
            Some(if is_stopped { 128 + Signal::TERM.as_raw() } else { 0 })
        );
    }
}

/// As after a terminal's hangup, it cannot say for whom it waits.
#[test]
fn a_holder_whose_errors_go_nowhere_still_waits_for_a_step() {
    let cluster = start(1, &[]);
    let (_, unread) = std::io::pipe().unwrap();
    let mut holder = stratum(&cluster, &["ns", "lock", "/lock", "--", "sh", "-c", "sleep 4 &"]);
    assert_eq!(holder.stderr(unread).status().unwrap().code(), Some(0));
}

/// As behind a pager, it would wait for ever to say for whom it waits.
#[test]
fn a_holder_whose_errors_are_not_read_still_kills_a_step_when_its_lock_is_lost() {
    let cluster = start(1, &[]);
    let (_unread, errors) = std::io::pipe().unwrap();
    let lock = ["ns", "lock", "/lock", "--", "sh", "-c", "yes >&2 & echo $!"];
    let mut child = stratum(&cluster, &lock).stdout(Stdio::piped()).stderr(errors).spawn().unwrap();
    let mut holder = Running { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child };
    let words = format!("/proc/{}/cmdline", holder.line());
    let rival = ["ns", "lock", "/lock", "--wait", "3", "--", "true"];
    assert!(complaint(&cluster, &rival).contains("still held"));
    printed(&cluster, &["ns", "rm", "-r", "/lock"]);
    let has_ended = || std::fs::read(&words).unwrap_or_default().is_empty();
    eventually(|| has_ended().then_some(()).context("the step still runs")).unwrap();
}

/// The system shows such a process as ended.
#[test]
fn a_lock_is_held_for_a_step_whose_first_thread_has_ended() {
    let cluster = start(1, &[]);
    let step = "import ctypes, os, threading
threading.Thread(target=lambda: (os.write(1, b'begun\\n'), os.read(3, 1), os._exit(0))).start()
ctypes.CDLL(None).pthread_exit(0)";
    let lock = ["ns", "lock", "/lock", "--", "sh", "-c", "exec 3<&0; python3 -c \"$0\" &", step];
    let mut holder = Running::start(&cluster, &[&lock]);
    assert_eq!(holder.line(), "begun");
    let rival = ["ns", "lock", "/lock", "--wait", "2", "--", "true"];
    assert!(complaint(&cluster, &rival).contains("still held"));
    assert_eq!(holder.release(), Some(0));
}

#[test]
fn a_step_in_a_session_of_its_own_gets_a_signal_and_a_daemon_does_not_keep_the_lock() {
    let cluster = start(1, &[]);
    let mut holder = hold_with_a_step(&cluster, Stdio::null(), "/lock", "setsid");
    holder.signal(Signal::TERM);
    assert_eq!(holder.exit_code(), Some(128 + Signal::TERM.as_raw()));

    let lock = ["ns", "lock", "/lock", "--", "setsid", "--fork", "cat"];
    let mut holder = Running::start(&cluster, &[&lock]);
    let _input = holder.child.stdin.take();
    assert_eq!(holder.child.wait().unwrap().code(), Some(0));
}

#[test]
fn the_lead_passes_on_when_a_leader_is_stopped_or_dies() {
    let cluster = start(1, &[]);
    assert!(complaint(&cluster, &["ns", "elect", "/boss"]).contains("nobody leads"));
    let stand = |name| {
        Running::start(
            &cluster,
            &[&["ns", "elect", "/boss", name, "--session-timeout", "6"], &HOLD],
        )
    };
    let mut ada = stand("ada");
    let first = ada.token();
    let mut grace = stand("grace");
    await_queue(&cluster, "/boss", 2);
    let mut edsger = stand("edsger");
    await_queue(&cluster, "/boss", 3);
    assert_eq!(printed(&cluster, &["ns", "elect", "/boss"]), "ada\n");

    ada.signal(Signal::TERM);
    assert_eq!(ada.exit_code(), Some(128 + Signal::TERM.as_raw()));
    let second = grace.token();
    assert_eq!(printed(&cluster, &["ns", "elect", "/boss"]), "grace\n");

    drop(grace);
    assert!(first < second && second < edsger.token());
    assert_eq!(printed(&cluster, &["ns", "elect", "/boss"]), "edsger\n");
}
