//! A look that finds the map unchanged writes its copy again with a later time, and a write that lands
//! late sets that back. So it also leaves a note. Its name is all that it says, so nothing can replace it.

use stratum_services::backup::{BackupError, Vault};
use stratum_stack::WallTime;

use super::map_copies::MapCopy;

pub(super) const FOLDER: &str = "looks";

/// Each has a copy's number, and the times from and until which that held.
pub(super) struct Looks(Vec<[u64; 3]>);

impl Looks {
    pub async fn list(vault: &Vault) -> Result<Self, BackupError> {
        vault.list(FOLDER).await.map(Self)
    }

    pub async fn note(vault: &Vault, number: u64, copy: &MapCopy) -> Result<[u64; 3], BackupError> {
        let note = [number, copy.from.0, copy.until.0];
        vault.put(&Vault::name(FOLDER, &note), &()).await.map(|()| note)
    }

    pub fn extend(&self, number: u64, copy: &mut MapCopy) {
        let own = [number, copy.from.0];
        let last = self.0[..self.0.partition_point(|it| it[..2] <= own[..])].last();
        if let Some(&[.., until]) = last.filter(|it| it[..2] == own) {
            copy.until = copy.until.max(WallTime(until));
        }
    }

    /// Those that `newest` replaces, and those of copies before `oldest_copy`. It tries only two, so
    /// that a bucket which refuses deletes holds nothing up.
    pub async fn delete_outdated(
        vault: &Vault,
        newest: [u64; 3],
        oldest_copy: u64,
    ) -> Result<(), BackupError> {
        let is_outdated =
            |it: &[u64; 3]| it[0] < oldest_copy || it[0] == newest[0] && *it != newest;
        let Self(mut notes) = Self::list(vault).await?;
        notes.retain(is_outdated);
        for note in notes.iter().take(2) {
            vault.delete(&Vault::name(FOLDER, note)).await?;
        }
        Ok(())
    }
}
