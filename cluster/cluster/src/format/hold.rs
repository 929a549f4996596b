//! Holding an upgrade open: the cluster keeps the last release's format although every node has
//! this build, so that they can all go back.

use stratum_log::{MetaError, MetaStore, Swap};
use stratum_stack::Format;

use crate::admin::unavailable;
use crate::map::{Key, from_json, to_json};
use crate::{AdminError, Node};

/// The number of the format that is held, or `null`. The last release ignores this register, and
/// since it is among the map's, nodes save it for a recovery.
const HOLD: &str = "map/upgrade-hold";

impl Node {
    /// Once this has returned, the format does not rise before [`finalize_upgrade`](Self::finalize_upgrade).
    pub async fn hold_upgrade(&self) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        self.set_hold(Some(Format::PREVIOUS)).await.map_err(unavailable)?;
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
        self.check_all_upgraded()?;
        self.set_hold(None).await.map_err(unavailable)?;
        self.raise_format().await.map_err(unavailable)?;
        self.check_all_upgraded()
    }

    /// A hold is void once the cluster is past its format.
    pub(crate) async fn held_format(&self) -> Result<Option<Format>, MetaError> {
        let register = self.meta().read(HOLD).await?;
        if register.value.is_empty() {
            return Ok(None);
        }
        let number: Option<u32> =
            from_json(&register.value).map_err(|why| MetaError(format!("{HOLD}: {why}")))?;
        Ok(number.map(Format::at_most).filter(|&held| held >= self.map().format))
    }

    async fn set_hold(&self, format: Option<Format>) -> Result<(), MetaError> {
        loop {
            let version = self.meta().read(HOLD).await?.version;
            self.check_ticket().await?;
            let value = to_json(&format.map(Format::number));
            if let Swap::Done(_) = self.meta().swap(HOLD, version, value).await? {
                return Ok(());
            }
        }
    }

    fn check_all_upgraded(&self) -> Result<(), AdminError> {
        let (meta_members, map) = (self.meta().status().members, self.map());
        let old = map.present_builds(&meta_members).filter(|&(_, it)| it < Format::NEWEST);
        match Vec::from_iter(old.map(|(node, _)| node.to_string())).join(", ") {
            old if old.is_empty() || map.format == Format::NEWEST => Ok(()),
            old => Err(AdminError::Invalid(format!("upgrade or drain {old} first"))),
        }
    }
}
