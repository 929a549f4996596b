//! Holding an upgrade open: the cluster keeps the last release's format although every node has
//! this build, so that they can all go back. The hold is on the map, so nodes save it for a recovery.

use stratum_log::MetaError;
use stratum_stack::Format;

use crate::admin::unavailable;
use crate::map::{Key, Map};
use crate::{AdminError, Node};

/// Those at which this release or an earlier one can hold an upgrade.
const HELD_FORMATS: [Format; 2] = [Format::Seventh, Format::Eighth];

impl Map {
    /// A hold is void once the cluster is past its format.
    pub(super) fn held_format(&self) -> Option<Format> {
        self.upgrade_holds.range(self.format..).next().copied()
    }

    /// Refuses while the upgrade *to* the release of `format` is still held open.
    pub(super) fn check_may_reach(&self, format: Format) -> Result<(), String> {
        match self.held_format() {
            Some(held) if held < format => Err(format!(
                "an earlier upgrade is still held open in {}, which this release would end; \
                 run `stratum upgrade finalize`, or go back to the last release",
                held.name()
            )),
            _ => Ok(()),
        }
    }
}

impl Node {
    /// Once this has returned, the format does not rise before [`finalize_upgrade`](Self::finalize_upgrade).
    pub async fn hold_upgrade(&self) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        self.map().check_may_reach(Format::PREVIOUS).map_err(AdminError::Invalid)?;
        self.set_hold(Format::PREVIOUS, true).await.map_err(unavailable)?;
        // A node that has not seen the hold can now no longer swap in a newer format.
        let rewrite = |now: Option<u32>| now.or(Some(Format::First.number()));
        self.update(Key::Format, rewrite).await.map_err(unavailable)?;
        match self.map().format {
            format if format > Format::PREVIOUS => Err(AdminError::Invalid(format!(
                "there is no upgrade to hold: the cluster is in {} for good",
                format.name()
            ))),
            _ => Ok(()),
        }
    }

    /// Ends the hold and raises the format, unless that would leave a node behind.
    pub async fn finalize_upgrade(&self) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        let is_earlier_upgrade = self.map().check_may_reach(Format::PREVIOUS).is_err();
        let format = if is_earlier_upgrade { Format::PREVIOUS } else { Format::NEWEST };
        self.check_all_have(format)?;
        for held in HELD_FORMATS.into_iter().filter(|&it| it < format) {
            self.set_hold(held, false).await.map_err(unavailable)?;
        }
        self.raise_format().await.map_err(unavailable)?;
        self.check_all_have(format)
    }

    /// As the MetaStore has it now.
    pub(crate) async fn held_format(&self) -> Result<Option<Format>, MetaError> {
        for format in HELD_FORMATS {
            self.read_record::<Option<u32>>(Key::UpgradeHold(format)).await?;
        }
        Ok(self.map().held_format())
    }

    async fn set_hold(&self, format: Format, is_held: bool) -> Result<(), MetaError> {
        let value = is_held.then(|| format.number());
        self.update(Key::UpgradeHold(format), |_| Some(value)).await.map(drop)
    }

    fn check_all_have(&self, format: Format) -> Result<(), AdminError> {
        let (meta_members, map) = (self.meta().status().members, self.map());
        let old = map.present_builds(&meta_members).filter(|&(_, it)| it < format);
        match Vec::from_iter(old.map(|(node, _)| node.to_string())).join(", ") {
            old if old.is_empty() || map.format >= format => Ok(()),
            old => Err(AdminError::Invalid(format!("upgrade or drain {old} first"))),
        }
    }
}
