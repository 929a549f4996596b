//! A second name for the file that a database is ingesting.
//!
//! If the MANIFEST's write or sync fails, RocksDB deletes the new file, though the record that adds it
//! may be there to be read. So the file keeps this name until the ingestion has succeeded, or the
//! database has been opened again. Either outcome is sound, since a file is one whole write.

use std::fs::{self, File};
use std::path::Path;

use rocksdb::{DB, IngestExternalFileOptions, Options};

use crate::StoreError;

/// In the database's folder, which RocksDB syncs before it writes the record.
pub(super) const PENDING: &str = "pending";

/// After a failure, the database must be opened again before it takes another file.
pub(super) fn ingest(db: &DB, file: &Path) -> Result<(), StoreError> {
    let pending = db.path().join(PENDING);
    fs::hard_link(file, &pending)?;
    let mut moving = IngestExternalFileOptions::default();
    moving.set_move_files(true);
    db.ingest_external_file_opts(&moving, vec![file])?;
    Ok(fs::remove_file(pending)?)
}

/// Opens a database, and gives it the pending file if it lacks one. RocksDB compares each file's
/// unique ID with the MANIFEST's, so this one cannot pass for another that is missing.
pub(super) fn open(options: &Options, folder: &Path) -> Result<DB, StoreError> {
    let (pending, opened) = (folder.join(PENDING), DB::open(options, folder));
    if !pending.try_exists()? {
        return Ok(opened?);
    }
    let db = match opened {
        Ok(db) => db,
        Err(error) => match sorted_file_named_in(error.as_ref()).map(|name| folder.join(name)) {
            Some(missing) if !missing.try_exists()? => {
                fs::hard_link(&pending, &missing)?;
                DB::open(options, folder).inspect_err(|_| _ = fs::remove_file(missing))?
            }
            _ => return Err(error.into()),
        },
    };
    File::open(folder)?.sync_all()?;
    fs::remove_file(pending)?;
    Ok(db)
}

/// RocksDB has no call that lists the files of a database that will not open.
fn sorted_file_named_in(message: &str) -> Option<&str> {
    message.split(['/', ':', ' ']).rfind(|word| word.ends_with(".sst"))
}
