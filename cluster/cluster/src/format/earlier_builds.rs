//! This build logs entries in the last release's format at least, so it cannot run beside a build
//! from before that. It does open their folders, once those builds have stopped.

use std::time::Duration;

use stratum_stack::Format;

use crate::Node;

const LAST_RELEASE: &str = "97c10ed1";
const CHECK_PAUSE: Duration = Duration::from_millis(100);
/// A peer that has just started with this build has put that on the map well within this.
const SILENT_CHECKS: u32 = 20;

impl Node {
    /// Once the cluster has the last release's format, such builds are outdated, and hinder nobody.
    pub(crate) fn check_no_earlier_build(&self) -> Result<(), String> {
        let needed = self.settings().record.format().min(Format::PREVIOUS);
        let mut earlier = {
            let map = self.map();
            if map.format >= needed {
                return Ok(());
            }
            let lacks = map.nodes.iter().filter(|(_, it)| it.format() < needed);
            Vec::from_iter(lacks.map(|(&node, _)| node))
        };
        earlier.retain(|&node| node != self.id() && !self.peers().health(node).is_down());
        match Vec::from_iter(earlier.iter().map(ToString::to_string)).join(", ").as_str() {
            "" => Ok(()),
            nodes => Err(format!(
                "a release from before {LAST_RELEASE} runs on {nodes}, and this one cannot run beside \
                 it; upgrade every node to {LAST_RELEASE} first, or stop them all and start them with this one"
            )),
        }
    }

    /// The same, but only for a node that serves nothing yet. One that does goes on, and the replicas
    /// of an earlier build that starts beside it stop at its first entry.
    pub(crate) fn check_may_begin(&self) -> Result<(), String> {
        let has_begun = !self.hosted().borrow().is_empty();
        if has_begun { Ok(()) } else { self.check_no_earlier_build() }
    }

    pub(crate) async fn until_no_earlier_build(&self) {
        for checks in 0.. {
            let Err(why) = self.check_no_earlier_build() else { return };
            if checks == SILENT_CHECKS {
                tracing::error!("this node waits: {why}");
            }
            self.host().sleep(CHECK_PAUSE).await;
        }
    }
}
