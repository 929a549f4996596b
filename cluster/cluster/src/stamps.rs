//! The stamps of the data folder and of its stores. The log's files and the MetaStore's hold their
//! own. Each is one line: the cluster, the node, the format, and a checksum.
//!
//! A store's also lists the rebuildings of the MetaStore that its node knew of when the store was made.
//! Two that knew nothing of each other may give one ID to different shards, or to different tables.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use stratum_host::{Disk, Host};
use stratum_store::{Direction, END_OF_KEYS, Store, StoreError};
use stratum_types::{ClusterId, DataOwner, DataStamp, History, LogId};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Node, Settings, Stores};

const FOLDER_STAMP: &str = "stamp";
/// Of all that is stamped. It is raised only for a change that values cannot show by themselves, such
/// as a new encoding. Stamps of the first format do not name it.
const FORMAT: u32 = 2;
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// What one stamp is on, and where it is kept.
struct Stamped {
    path: PathBuf,
    /// "data" for the folder, and the shard for a store.
    subject: String,
    /// The IDs of the rebuildings that this node knows of. The folder's stamp has none.
    rebuildings: Vec<String>,
}

enum Found {
    Missing,
    /// It is written again, since to be both damaged and foreign takes two accidents. An
    /// operator empties a stamp to vouch for a store.
    Damaged,
    Sound,
}

impl Stamped {
    fn folder() -> Self {
        Self { path: FOLDER_STAMP.into(), subject: "data".into(), rebuildings: Vec::new() }
    }

    fn store(stores: &dyn Stores, shard: LogId, history: &History) -> Self {
        let rebuildings =
            history.rebuildings().iter().map(|it| format!("{:016x}", it.id)).collect();
        Self { path: stores.stamp_path(shard), subject: shard.to_string(), rebuildings }
    }

    fn check(&self, disk: &dyn Disk, owner: &DataOwner) -> io::Result<Found> {
        let Some(bytes) = disk.read_whole(&self.path)? else { return Ok(Found::Missing) };
        let (line, path) = (String::from_utf8_lossy(&bytes), self.path.display().to_string());
        let Some(words) = verify(&line) else { return Ok(Found::Damaged) };
        let format = words.split_once(" format ").and_then(|(_, rest)| rest.split(' ').next());
        let format = format.unwrap_or("1");
        if format != FORMAT.to_string() {
            return Err(io::Error::other(format!(
                "`{path}` in the data folder says that it is in format {format}, and this program \
                 reads format {FORMAT}; run the release that wrote it, or see docs/formats.md"
            )));
        }
        let Some((subject, stamp)) = parse(words) else { return Ok(Found::Damaged) };
        owner.check(&path, stamp)?;
        if subject != self.subject {
            return Err(misplaced(&self.path, &format!("is that of {subject}")));
        }
        let listed = words.split(" after ").skip(1);
        if listed.zip(&self.rebuildings).any(|(listed, known)| listed != known) {
            return Err(misplaced(&self.path, "is from another recovery than this cluster's"));
        }
        Ok(Found::Sound)
    }

    fn write(&self, disk: &dyn Disk, owner: &DataOwner) -> io::Result<()> {
        let stamp = owner.stamp().expect("only a node that has joined hears the map");
        disk.replace_whole(&self.path, line(&self.subject, stamp, &self.rebuildings).as_bytes())
    }
}

fn line(subject: &str, DataStamp { cluster, node }: DataStamp, rebuildings: &[String]) -> String {
    let mut words = format!("{subject} of {node} in cluster {cluster} format {FORMAT}");
    words.extend(rebuildings.iter().flat_map(|id| [" after ", id]));
    format!("{words} checksum {:016x}\n", xxh3_64(words.as_bytes()))
}

/// What a line says, if its checksum is right. Every format must keep this much.
fn verify(line: &str) -> Option<&str> {
    let (words, checksum) = line.rsplit_once(" checksum ")?;
    (checksum == format!("{:016x}\n", xxh3_64(words.as_bytes()))).then_some(words)
}

fn parse(text: &str) -> Option<(&str, DataStamp)> {
    let [subject, _, node, _, _, cluster, ..] = Vec::from_iter(text.split(' '))[..] else {
        return None;
    };
    let cluster = ClusterId(u64::from_str_radix(cluster, 16).ok()?);
    Some((subject, DataStamp { cluster, node: node.parse().ok()? }))
}

fn misplaced(stamp: &Path, flaw: &str) -> io::Error {
    io::Error::other(format!(
        "the stamp `{}` in the data folder {flaw}, so that store may not be this shard's; move the \
         store away, and it will be copied from another replica",
        stamp.display()
    ))
}

/// Learns from the stamps which cluster this node is in, and refuses any that is not its own. It
/// also refuses another build's formats, and comes first, since opening the log writes to it.
pub(crate) async fn check_all(host: &Host, settings: &Settings) -> io::Result<DataOwner> {
    let (disk, stores, owner) =
        (host.disk(), settings.stores.clone(), DataOwner::blank(settings.id));
    let meta = settings.meta.clone();
    let checking = move || {
        Stamped::folder().check(&*disk, &owner)?;
        for shard in stores.list().map_err(io::Error::other)? {
            Stamped::store(&*stores, shard, &History::default()).check(&*disk, &owner)?;
        }
        stratum_meta::check_format(&*disk)?;
        stratum_meta::check_growth(&*disk, &meta, &owner)?;
        Ok(owner)
    };
    host.unblock(checking).await
}

impl Node {
    /// It waits for the map, since a founding that is cut short may yet leave this node blank.
    pub(crate) async fn stamp_folder(&self) {
        self.until_map(|map| map.cluster.is_some()).await;
        loop {
            let (disk, owner) = (self.host().disk(), self.peers().owner().clone());
            let stamping = move || match Stamped::folder().check(&*disk, &owner)? {
                Found::Sound => Ok(()),
                Found::Missing | Found::Damaged => Stamped::folder().write(&*disk, &owner),
            };
            if self.host().unblock(stamping).await.is_ok() {
                return;
            }
            self.host().sleep(RETRY_PAUSE).await;
        }
    }

    /// It may block.
    pub(crate) fn open_own_store(&self, shard: LogId) -> Result<Arc<dyn Store>, StoreError> {
        let store = self.settings().stores.open(shard)?;
        self.started().send_modify(|_| ());
        self.claim_store(shard, &*store).map(|()| store)
    }

    /// Refuses a store that has just been opened unless it is this node's, and stamps a new one.
    /// It may block.
    fn claim_store(&self, shard: LogId, store: &dyn Store) -> Result<(), StoreError> {
        let (disk, owner) = (self.host().disk(), self.peers().owner());
        let stamped = Stamped::store(&*self.settings().stores, shard, &self.peers().history());
        let is_empty =
            || store.snapshot().range(&[], END_OF_KEYS, Direction::Forward).next().is_none();
        Ok(match stamped.check(&*disk, owner)? {
            Found::Sound => Ok(()),
            Found::Missing if !is_empty() => Err(misplaced(&stamped.path, "is missing")),
            Found::Missing | Found::Damaged => stamped.write(&*disk, owner),
        }?)
    }
}
