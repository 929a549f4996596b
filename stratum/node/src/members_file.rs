//! The one file that a node writes outside its data folder, and only if its sole seed is itself.
//! It names the cluster and the MetaStore's members, from when a second node joins.

use std::fmt;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratum_meta::{KnownMembers, MembersFile};
use stratum_types::small_file;

use super::config::Config;

struct JsonFile {
    path: PathBuf,
    data: PathBuf,
    cluster: String,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    /// A config with another name begins another cluster, as for a restore.
    name: String,
    members: KnownMembers,
}

pub(super) fn of(config: &Config, config_path: &Path) -> io::Result<Option<Arc<dyn MembersFile>>> {
    if !config.seeds.keys().eq([&config.node]) {
        return Ok(None);
    }
    let beside_config = || config_path.with_added_extension("members");
    let path = absolute(config.members_file.clone().unwrap_or_else(beside_config))?;
    let (data, cluster) = (absolute(&config.data)?, config.cluster.clone());
    Ok(Some(Arc::new(JsonFile { path, data, cluster })))
}

impl fmt::Debug for JsonFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.path.display())
    }
}

impl MembersFile for JsonFile {
    fn load(&self) -> io::Result<Option<KnownMembers>> {
        match fs::read(&self.path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
            Ok(Contents { name, members }) => Ok((name == self.cluster).then_some(members)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(io::Error::other(format!(
                "cannot read {self:?}: {error}; mend it, or list the cluster's first five nodes \
                 in this node's `seeds`, and it will not be needed"
            ))),
        }
    }

    fn save(&self, members: &KnownMembers) -> io::Result<()> {
        if self.path.starts_with(&self.data) {
            return Err(io::Error::other("it would go back with the data folder that it is in"));
        }
        let contents = Contents { name: self.cluster.clone(), members: members.clone() };
        small_file::replace(&self.path, &serde_json::to_vec_pretty(&contents)?, small_file::USUAL)
    }
}
