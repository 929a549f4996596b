//! Links that are cut or slow.

use std::time::Duration;

use stratum_types::NodeId;

use super::Nemesis;
use crate::ms;

/// From, and to.
pub(super) type Link = (NodeId, NodeId);

impl Nemesis {
    /// The network's ordinary behaviour, for the whole run.
    pub(super) fn choose_weather(&self) {
        let slowest = self.span(Duration::from_micros(100), ms(6));
        self.sim().set_latency(slowest / 5..slowest);
        self.sim()
            .set_delay_spikes(*self.sim().pick(&[0.0, 0.002, 0.02]), self.span(ms(5), ms(300)));
    }

    /// Parts `side` from the rest: both ways, or so that it only hears, or only speaks.
    pub(super) async fn partition(&self, side: &[NodeId]) {
        let (outward, inward) =
            *self.sim().pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let links = self.links(|(from, to)| match (side.contains(&from), side.contains(&to)) {
            (true, false) => outward,
            (false, true) => inward,
            _ => false,
        });
        self.cut("fault.partition", links, self.outage()).await;
    }

    pub(super) async fn isolate(&self, node: NodeId, length: Duration) {
        let links = self.links(|(from, to)| from == node || to == node);
        self.cut("fault.partition", links, length).await;
    }

    /// Leaves no clean sides, so that nodes disagree about who is up.
    pub(super) async fn cut_some_links(&self) {
        self.cut("fault.one_way_cuts", self.some_links(), self.outage()).await;
    }

    pub(super) async fn slow_some_links(&self) {
        let (links, delay, length) = (self.some_links(), self.span(ms(5), ms(1500)), self.outage());
        self.announce("fault.slow_links", (&links, delay, length));
        each(&links, |from, to| self.sim().delay(from, to, delay));
        self.sim().sleep(length).await;
        each(&links, |from, to| self.sim().delay(from, to, Duration::ZERO));
    }

    async fn cut(&self, mark: &'static str, links: Vec<Link>, length: Duration) {
        self.announce(mark, (&links, length));
        each(&links, |from, to| self.sim().cut(from, to));
        self.sim().sleep(length).await;
        each(&links, |from, to| self.sim().heal(from, to));
    }

    fn some_links(&self) -> Vec<Link> {
        let (victim, elsewhere) = (self.victim(), *self.sim().pick(&[0.0, 0.15]));
        let touches_victim = |(from, to): Link| from == victim || to == victim;
        self.links(|link| self.sim().chance(if touches_victim(link) { 0.35 } else { elsewhere }))
    }

    pub(super) fn links(&self, wanted: impl Fn(Link) -> bool) -> Vec<Link> {
        let nodes = &self.cluster.nodes;
        let pairs = nodes.iter().flat_map(|&from| nodes.iter().map(move |&to| (from, to)));
        pairs.filter(|&(from, to)| from != to && wanted((from, to))).collect()
    }
}

pub(super) fn each(links: &[Link], change: impl Fn(&str, &str)) {
    links.iter().for_each(|(from, to)| change(&from.to_string(), &to.to_string()));
}
