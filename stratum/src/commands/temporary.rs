//! A command's own folder under `TMPDIR`.

use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::TempDir;

use crate::node::until_told_to_stop;

/// Only its owner may enter it, since it will have users' data.
pub fn private_folder(prefix: &str) -> io::Result<TempDir> {
    tempfile::Builder::new().prefix(prefix).permissions(Permissions::from_mode(0o700)).tempdir()
}

/// Has SIGINT and SIGTERM remove the folder, before they end the program.
pub fn remove_when_interrupted(folder: &Path, advice: &'static str) -> io::Result<()> {
    let (folder, runtime) = (folder.to_owned(), super::runtime()?);
    std::thread::spawn(move || {
        if let Ok(signal) = runtime.block_on(until_told_to_stop()) {
            eprintln!("stratum: interrupted; {advice}");
            let _ = std::fs::remove_dir_all(folder);
            signal_hook::low_level::exit(128 + signal.as_raw_value());
        }
    });
    Ok(())
}
