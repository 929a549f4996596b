//! An earlier release's `backup wait` chooses a time by itself, and then has a node check it. That time is
//! no label, so it is noted as a name of the point before it.

use stratum_services::backup::{BackupError, Vault, delete_all};
use stratum_stack::WallTime;

use crate::backup::point_index::PointIndex;

/// Each name has a point's number, and the time.
const FOLDER: &str = "aliases";

/// Fails unless all that a restore to `time` needs is listed.
pub(in crate::backup) async fn promise_time(
    vault: Vault,
    time: WallTime,
) -> Result<(), BackupError> {
    let index = PointIndex::read(&vault).await?;
    if let Some(point) = index.labelled(time).await? {
        return point.check_listed(vault).await;
    }
    let point = index.before(time).await?;
    let name = Vault::name(FOLDER, &[point.number, time.0]);
    point.check_listed(vault.clone()).await?;
    vault.put(&name, &()).await
}

pub(in crate::backup) async fn point_printed_as(
    vault: &Vault,
    time: WallTime,
) -> Result<Option<u64>, BackupError> {
    Ok(vault
        .list(FOLDER)
        .await?
        .into_iter()
        .find_map(|[number, printed]| (printed == time.0).then_some(number)))
}

pub(in crate::backup) async fn delete_aliases_before(
    vault: &Vault,
    oldest: u64,
) -> Result<(), BackupError> {
    let expired = vault.list::<2>(FOLDER).await?.into_iter().filter(|it| it[0] < oldest);
    delete_all(vault, expired.map(|it| Vault::name(FOLDER, &it)).collect()).await
}
