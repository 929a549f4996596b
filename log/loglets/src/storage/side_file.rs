//! Small files beside the manifest that only help `stratum recover`. An older build ignores them, and
//! storage opens whether or not they can be read or written. Each has its checksum at its end.

use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_host::Disk;
use stratum_types::wire;
use xxhash_rust::xxh3::xxh3_64;

use super::format::folder;

/// One that is missing, damaged or a newer build's is empty. `None` if it cannot be read: it must
/// then be left as it is, since the fault may pass.
pub fn load<T: DeserializeOwned + Default>(disk: &dyn Disk, name: &str) -> Option<T> {
    let path = folder().join(name);
    let stored = disk.read_whole(&path).inspect_err(|why| {
        tracing::warn!("cannot read `{}`: {why}; delete it if this recurs", path.display());
    });
    Some(stored.ok()?.as_deref().and_then(parse).unwrap_or_default())
}

pub fn save(disk: &dyn Disk, name: &str, contents: &impl Serialize) {
    let (path, body) = (folder().join(name), wire::encode(contents));
    let stored = [&body[..], &xxh3_64(&body).to_le_bytes()].concat();
    if let Err(why) = disk.replace_whole(&path, &stored) {
        tracing::warn!("cannot save `{}`: {why}; check the disk", path.display());
    }
}

fn parse<T: DeserializeOwned>(stored: &[u8]) -> Option<T> {
    let (body, checksum) = stored.split_last_chunk()?;
    (xxh3_64(body).to_le_bytes() == *checksum).then(|| wire::decode(body).ok())?
}
