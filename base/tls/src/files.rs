//! Where one party's certificates are kept, in PEM.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::invalid;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Files {
    /// The authorities to trust. It holds two while one replaces the other.
    pub ca: PathBuf,
    /// This party's certificate, and then any intermediates.
    pub cert: PathBuf,
    pub key: PathBuf,
    /// Lists of revoked certificates. The file need not exist until there is one.
    pub crl: Option<PathBuf>,
}

/// What the files held at one time. It has no `Debug`, for the key's sake.
#[derive(Clone, PartialEq, Eq)]
pub struct Pems {
    pub ca: String,
    pub cert: String,
    pub key: String,
    pub crl: String,
}

impl Files {
    /// Those of a node or a client, in a folder that `stratum certs` filled.
    pub fn in_folder(folder: &Path, name: &str) -> Self {
        Self {
            ca: folder.join("ca.pem"),
            cert: folder.join(format!("{name}.pem")),
            key: folder.join(format!("{name}.key")),
            crl: Some(folder.join("ca.crl")),
        }
    }

    pub fn read(&self) -> io::Result<Pems> {
        let crl = match self.crl.as_deref().map(read) {
            Some(Err(error)) if error.kind() == ErrorKind::NotFound => None,
            crl => crl.transpose()?,
        };
        if let (Some(path), Some("")) = (&self.crl, crl.as_deref()) {
            return Err(invalid(format!(
                "{} is empty; copy it again, or remove it if nothing has been revoked",
                path.display()
            )));
        }
        let (ca, cert, key) = (read(&self.ca)?, read(&self.cert)?, read(&self.key)?);
        Ok(Pems { ca, cert, key, crl: crl.unwrap_or_default() })
    }
}

fn read(path: &Path) -> io::Result<String> {
    std::fs::read_to_string(path).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
    })
}
