//! Keeps a node's files from the machine's other users. They hold every stored value.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::Mode;

/// Covers all that the process makes from now on, in its data folder or in a backup's, also by way
/// of a library.
pub(super) fn make_new_files_private() {
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
}

/// For one that an earlier build made, or an operator. A folder that is opened only to its group is
/// taken to be meant so. One with the sticky bit, as `/tmp` has, is others' too.
pub(super) fn close_folder(folder: &Path) {
    let close = || {
        let mode = Mode::from_raw_mode(fs::metadata(folder)?.permissions().mode());
        if !mode.intersects(Mode::RWXO) || mode.contains(Mode::SVTX) {
            return Ok(());
        }
        let closed = mode - Mode::RWXG - Mode::RWXO;
        fs::set_permissions(folder, fs::Permissions::from_mode(closed.as_raw_mode()))
    };
    if let Err(error) = close() {
        tracing::warn!(
            "cannot close {} to other users ({error}); chmod it to 700",
            folder.display()
        );
    }
}
