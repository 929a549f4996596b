//! The one way to write a small file outside a simulated disk: a config, a key or a note.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// The mode of a file that holds a secret.
pub const PRIVATE: u32 = 0o600;
/// The mode that a new file has by default. The umask narrows it.
pub const USUAL: u32 = 0o666;

/// Durably gives the file these contents. A reader or a loss of power finds the old or the new, never a mix.
pub fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let draft = path.with_added_extension("draft");
    // One that is left over may have another mode, or a sync that failed.
    let _ = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, &path)?;
    File::open(path.parent().ok_or(io::ErrorKind::NotFound)?)?.sync_all()
}
