//! Commands that wait for a poll of the clocks before they join a lane, so that no batch waits for one.

use std::collections::BTreeSet;

use stratum_host::{Flow, Instant};

use super::credit::Class;
use super::lane::WAITING_MAX;
use crate::Proposal;

#[derive(Default)]
pub(super) struct Unpolled {
    commands: Vec<(Class, Proposal)>,
    /// Theirs. A later command of one of these keeps its place in the order.
    flows: BTreeSet<Flow>,
}

impl Unpolled {
    pub fn len(&self) -> usize {
        self.commands.len()
    }

    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn last_made(&self) -> Option<Instant> {
        self.commands.iter().map(|(_, proposal)| proposal.0.made).max()
    }

    pub fn must_hold(&self, proposal: &Proposal) -> bool {
        proposal.0.awaits_poll || self.flows.contains(&proposal.0.flow)
    }

    pub fn admits(&self, proposal: &Proposal) -> bool {
        self.len() < WAITING_MAX || !proposal.0.terms.may_be_refused()
    }

    pub fn hold(&mut self, class: Class, proposal: Proposal) {
        self.flows.insert(proposal.0.flow);
        self.commands.push((class, proposal));
    }

    /// The first `polled` have had their poll. Gives `go_on` all that need wait no longer, in order.
    pub fn release(&mut self, polled: usize, mut go_on: impl FnMut(Class, Proposal)) {
        for (index, (class, mut proposal)) in std::mem::take(self).commands.into_iter().enumerate()
        {
            proposal.0.awaits_poll &= index >= polled;
            match self.must_hold(&proposal) {
                true => self.hold(class, proposal),
                false => go_on(class, proposal),
            }
        }
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Proposal> + use<> {
        std::mem::take(self).commands.into_iter().map(|(_, proposal)| proposal)
    }
}
