//! A membership in which some voters are *sealed out*. They keep their votes, but every quorum must
//! also have a majority of the rest, the *core*. So the core alone is a large quorum.
//!
//! It is a joint membership, so builds that know nothing of it count its quorums rightly too:
//!
//! ```text
//! [voters]  <->  [voters, core, voters]  <->  [core, core, voters]
//! ```
//!
//! Raft acts on an entry before it is committed, so either side of a step may be in force. Only the
//! last form, which is *settled*, has no neighbour with wider quorums. The voters come last since
//! an older leader goes on to the last set.

use std::collections::BTreeSet;

use super::{MemberId, Members};

pub type Voters = BTreeSet<MemberId>;

#[derive(Clone, Copy)]
pub struct Narrowing<'a> {
    pub voters: &'a Voters,
    pub core: &'a Voters,
    pub is_settled: bool,
}

impl<'a> Narrowing<'a> {
    pub fn of(members: &'a Members) -> Option<Self> {
        let [first, core, voters] = &members.get_joint_config()[..] else { return None };
        let is_settled = first == core;
        (core.is_subset(voters) && (is_settled || first == voters)).then_some(Self {
            voters,
            core,
            is_settled,
        })
    }

    pub fn configs(self) -> Vec<Voters> {
        let first = if self.is_settled { self.core } else { self.voters };
        vec![first.clone(), self.core.clone(), self.voters.clone()]
    }

    pub fn sealed_out(self) -> impl Iterator<Item = MemberId> {
        self.voters.difference(self.core).copied()
    }
}
