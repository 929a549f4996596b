//! This build runs only beside the last release. It does open the folders of earlier ones, once those
//! have stopped, and no hold keeps the way back to them open.

use std::time::Duration;

use stratum_stack::Format;

use crate::Node;

const LAST_RELEASE: &str = "0.8.0";
const CHECK_PAUSE: Duration = Duration::from_millis(100);
/// A peer that has just started with this build has put that on the map well within this.
const SILENT_CHECKS: u32 = 20;

impl Node {
    /// The format of the release before the one that this node announces.
    fn previous_format(&self) -> Format {
        Format::at_most(self.settings().record.format().number() - 1)
    }

    /// Once the cluster has the last release's format, such builds are outdated, and hinder nobody.
    pub(crate) fn check_no_earlier_build(&self) -> Result<(), String> {
        let needed = self.previous_format();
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

    /// Only a node that serves nothing yet is refused. One that does goes on, and the replicas of an
    /// earlier build that starts beside it stop at its first entry that they cannot apply.
    pub(crate) fn check_may_begin(&self) -> Result<(), String> {
        if !self.hosted().borrow().is_empty() {
            return Ok(());
        }
        self.check_no_earlier_build()?;
        self.map().check_may_reach(self.previous_format())
    }

    pub(crate) async fn until_may_begin(&self) {
        for checks in 0.. {
            let Err(why) = self.check_may_begin() else { return };
            if checks == SILENT_CHECKS {
                tracing::error!("this node waits: {why}");
            }
            self.host().sleep(CHECK_PAUSE).await;
        }
    }
}
