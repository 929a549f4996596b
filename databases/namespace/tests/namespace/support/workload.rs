//! Random requests, right and wrong, over so few names that they often meet.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stratum_namespace::model::acl::Grant;
use stratum_namespace::model::{Data, Zxid};
use stratum_namespace::protocol::opcode::*;

use super::calls::{
    ANY_VERSION, CONTAINER, Call, TTL, call, log_in, multi, open_acl, set_lasting_watches,
};

const NEWEST: Zxid = Zxid(i64::MAX);
const NAMES: &[&str] = &["a", "b", "c", "a", "b", "é", "a0000000001"];
/// No lasting watch is set on such a node, so any client may have a one-time watch there.
const WATCHED_ONLY_ONCE: &str = "/b";
const ODD_PATHS: &[&str] = &[
    "/",
    "a",
    "/a/",
    "//a",
    "/a//b",
    "/a/.",
    "/a/../b",
    "/a/...",
    "/a\0",
    "/a/\u{1}",
    "/\u{9f}",
    "/\u{e000}",
    "/😀",
    "/zookeeper",
    "/zookeeper/config",
    "/zookeeper/quota",
];
/// What `log_in("ada:secret")` proves.
const ADA: &str = "ada:VTFFY3p38X0IKhZgzUit6nGpbgY=";
const IDS: &[(&str, &str)] = &[
    ("world", "anyone"),
    ("world", "anyone"),
    ("world", "anyone"),
    ("auth", ""),
    ("digest", ADA),
    ("digest", "grace:x"),
    ("ip", "127.0.0.0/8"),
    ("ip", "127.0.0.1"),
    ("ip", "10.0.0.0/7"),
];
const BAD_IDS: &[(&str, &str)] =
    &[("world", "me"), ("digest", "ada"), ("digest", "a:b:c"), ("ip", "1.2.3.4/33"), ("pin", "7")];

/// Which watches a client sets. ZooKeeper 3.8 keeps one kind for each path of a connection, and
/// lets a new watch silently replace another kind (ZOOKEEPER-4466). We keep both, as 3.9 does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Watching {
    Once,
    Persistently,
    Recursively,
}

pub struct Workload {
    pub random: StdRng,
    /// Whether to make nodes that go at a moment of the server's choosing.
    pub with_reaping: bool,
    pub is_for_zookeeper: bool,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed), with_reaping: false, is_for_zookeeper: false }
    }

    pub fn call(&mut self, watching: Watching) -> Call {
        match self.below(40) {
            0..14 => self.step([CREATE, CREATE2]),
            14..17 => multi(MULTI, (0..self.below(4)).map(|_| self.step_of_multi())),
            17 => call(SET_ACL, (self.path(), self.acl(), self.version())),
            18..27 => {
                let opcode = self.pick(&[EXISTS, GET_DATA, GET_CHILDREN, GET_CHILDREN2]);
                let path = self.path();
                let may_watch = watching == Watching::Once || path.ends_with(WATCHED_ONLY_ONCE);
                call(opcode, (path, may_watch && self.random.random()))
            }
            27..31 => {
                let opcode = self.pick(&[GET_ACL, GET_ALL_CHILDREN_NUMBER, GET_EPHEMERALS]);
                call(opcode, self.path())
            }
            31..33 => multi(
                MULTI_READ,
                (0..self.below(4))
                    .map(|_| call(self.pick(&[GET_DATA, GET_CHILDREN]), (self.path(), false))),
            ),
            // ZooKeeper 3.8 removes lasting watches with the one-time ones. We do as 3.9 does.
            33..36 if watching != Watching::Once => call(REMOVE_WATCHES, (self.path(), 3)),
            33..36 => call(REMOVE_WATCHES, (self.path(), self.pick(&[1, 2, 3]))),
            36..38 => self.watch(watching),
            // ZooKeeper would echo an emoji garbled.
            38 if self.one_in(2) => call(SYNC, self.path().replace('😀', "é")),
            38 => call(WHO_AM_I, ()),
            _ => log_in(self.pick(&["ada:secret", "ada:guess"])),
        }
    }

    fn watch(&mut self, watching: Watching) -> Call {
        // Every node has changed since the first of these, and none since the second.
        let since = self.pick(&[Zxid(0), NEWEST]);
        let mut paths = vec![self.plain_path()];
        if watching != Watching::Once {
            paths[0] = paths[0].replace(WATCHED_ONLY_ONCE, "/a");
        }
        match (watching, self.random.random()) {
            (Watching::Once, _) => {
                call(SET_WATCHES, (since, paths, vec![self.plain_path()], vec![self.plain_path()]))
            }
            (Watching::Persistently, true) => call(ADD_WATCH, (&paths[0], 0)),
            (Watching::Recursively, true) => call(ADD_WATCH, (self.pick(&["/", &paths[0]]), 1)),
            // We tell these what they have missed and ZooKeeper does not, so they miss nothing.
            (Watching::Persistently, false) => set_lasting_watches(NEWEST, &[&paths[0]], &[]),
            (Watching::Recursively, false) => set_lasting_watches(NEWEST, &[], &[&paths[0]]),
        }
    }

    /// ZooKeeper 3.8 answers a `create2` in a multi without its `Stat`. We do as 3.9 does.
    fn step_of_multi(&mut self) -> Call {
        if self.one_in(5) {
            call(CHECK, (self.path(), self.version()))
        } else {
            self.step([CREATE, if self.is_for_zookeeper { CREATE } else { CREATE2 }])
        }
    }

    fn step(&mut self, creates: [i32; 2]) -> Call {
        match self.below(10) {
            0..4 => self.create(creates),
            4..7 => call(DELETE, (self.path(), self.version())),
            _ => call(SET_DATA, (self.path(), self.data(), self.version())),
        }
    }

    fn create(&mut self, creates: [i32; 2]) -> Call {
        let (path, data) = (self.path(), self.data());
        let acl = if self.one_in(5) { self.acl() } else { open_acl() };
        match self.below(8) {
            0 if self.with_reaping => call(CREATE_CONTAINER, (path, data, acl, CONTAINER)),
            1 => {
                let short = if self.with_reaping { 30 } else { 1 << 39 };
                let (flags, ttl) =
                    (self.pick(&[TTL, 6]), self.pick(&[3_600_000i64, short, 0, 1 << 40]));
                call(CREATE_TTL, (path, data, acl, flags, ttl))
            }
            _ => {
                let flags = self.pick(&[0, 0, 0, 0, 0, 1, 1, 2, 3]);
                call(self.pick(&creates), (path, data, acl, flags))
            }
        }
    }

    fn path(&mut self) -> String {
        if self.one_in(12) { self.pick(ODD_PATHS).into() } else { self.plain_path() }
    }

    fn plain_path(&mut self) -> String {
        (0..self.pick(&[1, 1, 2, 2, 2, 3])).map(|_| format!("/{}", self.pick(NAMES))).collect()
    }

    fn data(&mut self) -> Data {
        let length = self.pick(&[None, Some(0), Some(3), Some(3), Some(2048), Some(2049)])?;
        Some(vec![self.random.random(); length].into())
    }

    fn version(&mut self) -> i32 {
        self.pick(&[ANY_VERSION, ANY_VERSION, ANY_VERSION, 0, 1])
    }

    fn acl(&mut self) -> Vec<Grant> {
        let grant = |this: &mut Self| {
            let ids = if this.one_in(15) { BAD_IDS } else { IDS };
            let ((scheme, id), bits) = (this.pick(ids), this.below(32) as i32);
            Grant { permissions: this.pick(&[31, bits]), scheme: scheme.into(), id: id.into() }
        };
        (0..self.pick(&[0, 1, 2, 2, 3, 3])).map(|_| grant(self)).collect()
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.random.random_range(0..bound)
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).unwrap()
    }
}
