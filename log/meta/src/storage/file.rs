//! The file `meta/log`: one frame with the format's version and all the [`Contents`], then one
//! frame of [`Change`]s for each sync since.
//!
//! ```text
//! frame = length: u64, checksum of the body: u64, checksum of those two: u64, body
//! ```
//!
//! The first frame arrives by rename, and each later one is synced before the next is written. So
//! only the last can be torn, and a bad frame with a good one after it is corruption.
//!
//! After each sync the machine's [`Watermark`] is set to the file's salt plus its length. So a file
//! that reaches the watermark, or that replaced one which did, has lost nothing on this machine.
//!
//! One that does not may only have been on another machine. So a second watermark holds the
//! contents' [reach](Contents::reach), and a file that is short of that too did go back.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use serde::Serialize;
use stratum_host::{Disk, File, Watermark, is_out_of_room};
use stratum_types::wire::{self, Malformed};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Change, Contents};
use crate::registers::Registers;

const FOLDER: &str = "meta";
const PATH: &str = "meta/log";
/// Where a corrupt file is kept, for people to look at.
const CORRUPT_PATH: &str = "meta/log.corrupt";
const VERSION: u8 = 2;
const HEAD_BYTES: usize = 24;

pub enum Loaded {
    Missing,
    /// The file has been moved aside.
    Corrupt,
    Found {
        contents: Box<Contents>,
        torn_tail: bool,
        /// It holds all that was synced on this boot of this machine.
        is_intact: bool,
    },
}

pub fn load(disk: &dyn Disk) -> io::Result<Loaded> {
    let (watermark, bytes) = (disk.watermark(FOLDER), disk.read_whole(Path::new(PATH))?);
    let mut loaded = bytes.map_or(Ok(Loaded::Missing), |bytes| parse(&bytes, watermark.get()))?;
    if let Loaded::Found { contents, is_intact: false, .. } = &mut loaded
        && reach_watermark(disk, contents).get() > Some(contents.reach())
    {
        (contents.is_rolled_back, contents.was_put_back) = (true, true);
    }
    if !matches!(loaded, Loaded::Found { is_intact: true, .. }) {
        watermark.clear();
    }
    if matches!(loaded, Loaded::Corrupt) {
        disk.rename(Path::new(PATH), Path::new(CORRUPT_PATH))?;
        disk.sync_dir(Path::new(FOLDER))?;
    }
    Ok(loaded)
}

fn reach_watermark(disk: &dyn Disk, contents: &Contents) -> Watermark {
    disk.watermark_of(contents.file_id().0)
}

/// Refuses a file that this build cannot read, and changes nothing. Other trouble is left to [`load`].
pub fn check_format(disk: &dyn Disk) -> io::Result<()> {
    if let Ok(Some(bytes)) = disk.read_whole(Path::new(PATH))
        && let Loaded::Found { contents, .. } = parse(&bytes, None)?
        && let Some(snapshot) = contents.snapshot
    {
        wire::decode::<Registers>(&snapshot.registers).map_err(foreign)?;
    }
    Ok(())
}

fn foreign(why: Malformed) -> io::Error {
    why.in_file(Path::new(PATH))
}

fn parse(bytes: &[u8], watermark: Option<u64>) -> io::Result<Loaded> {
    let Some((first, mut rest)) = split_frame(bytes, 0) else { return Ok(Loaded::Corrupt) };
    let (version, first) = wire::decode_prefix::<u8>(first).map_err(foreign)?;
    if version != VERSION {
        return Err(io::Error::other(format!(
            "{PATH} has format {version}, and this program reads {VERSION}; run the release \
             that wrote it"
        )));
    }
    let (salt, replaced, mut contents): (u64, Option<u64>, Box<Contents>) =
        wire::decode(first).map_err(foreign)?;
    while let Some((body, after)) = split_frame(rest, salt) {
        let changes: Vec<Change> = wire::decode(body).map_err(foreign)?;
        changes.into_iter().for_each(|change| contents.apply(change));
        rest = after;
    }
    if (1..rest.len()).any(|skipped| split_frame(&rest[skipped..], salt).is_some()) {
        return Ok(Loaded::Corrupt);
    }
    let length = (bytes.len() - rest.len()) as u64;
    let is_intact =
        watermark.is_some_and(|it| Some(it) == replaced || it.wrapping_sub(salt) <= length);
    Ok(Loaded::Found { contents, torn_tail: !rest.is_empty(), is_intact })
}

/// The body of the frame that `bytes` begin with, if it is sound, and what follows it.
fn split_frame(bytes: &[u8], salt: u64) -> Option<(&[u8], &[u8])> {
    let (mut head, rest) = bytes.split_at_checked(HEAD_BYTES)?;
    let head_sum = xxh3_64_with_seed(&head[..16], salt);
    let (length, body_sum) = (head.get_u64_le(), head.get_u64_le());
    if head.get_u64_le() != head_sum {
        return None;
    }
    let (body, rest) = rest.split_at_checked(length.try_into().ok()?)?;
    (xxh3_64_with_seed(body, salt) == body_sum).then_some((body, rest))
}

fn frame(body: &impl Serialize, salt: u64) -> Vec<u8> {
    let mut frame = vec![0; HEAD_BYTES];
    wire::encode_into(body, &mut frame);
    let (mut head, body) = frame.split_at_mut(HEAD_BYTES);
    head.put_u64_le(body.len() as u64);
    head.put_u64_le(xxh3_64_with_seed(body, salt));
    let head_sum = xxh3_64_with_seed(&frame[..16], salt);
    (&mut frame[16..]).put_u64_le(head_sum);
    frame
}

/// Each write takes the file, and gives it back only if it succeeded.
pub struct LogFile {
    disk: Arc<dyn Disk>,
    /// Seeds the checksums of later frames, so that no register's value can pass for a frame.
    /// Each file has its own.
    salt: u64,
    watermark: Watermark,
    reach: Watermark,
    /// The file and its length, once it has been written.
    open: Option<(Arc<dyn File>, u64)>,
}

impl LogFile {
    pub fn new(disk: Arc<dyn Disk>, salt: u64) -> Self {
        Self {
            disk,
            salt,
            watermark: Watermark::default(),
            reach: Watermark::default(),
            open: None,
        }
    }

    pub fn replace(mut self, contents: &Contents) -> io::Result<Self> {
        if self.open.is_none() {
            self.watermark = self.disk.watermark(FOLDER);
            self.reach = reach_watermark(&*self.disk, contents);
        }
        self.salt = xxh3_64_with_seed(&[], self.salt);
        let first = frame(&(VERSION, self.salt, self.watermark.get(), contents), 0);
        let replacing = || {
            self.disk.create_dir(Path::new(FOLDER))?;
            self.disk.replace_whole(Path::new(PATH), &first)?;
            self.disk.open(Path::new(PATH))
        };
        let replaced = replacing();
        self.finish(replaced, first.len() as u64)
    }

    pub fn append(mut self, changes: &[Change]) -> io::Result<Self> {
        if changes.is_empty() {
            return Ok(self);
        }
        let (file, length) = self.open.take().expect("the first write replaces the file");
        let frame = frame(&changes, self.salt);
        let synced = file.append_durably(length, &frame);
        self.finish(synced.map(|()| file), length + frame.len() as u64)
    }

    pub fn note_reach(&self, reach: u64) {
        self.reach.set(reach);
    }

    /// What a failing disk shows later proves nothing, so a failure clears the watermark. A disk
    /// that is only full has harmed nothing that was synced.
    fn finish(mut self, synced: io::Result<Arc<dyn File>>, length: u64) -> io::Result<Self> {
        if synced.as_ref().is_err_and(|error| !is_out_of_room(error)) {
            self.watermark.clear();
        }
        self.open = Some((synced?, length));
        self.watermark.set(self.salt.wrapping_add(length));
        Ok(self)
    }
}
