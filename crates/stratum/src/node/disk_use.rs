//! How full the disk is, for the metrics and for `stratum status`.

use std::path::PathBuf;
use std::time::Duration;

use stratum_cluster::Node;

const PAUSE: Duration = Duration::from_secs(10);

pub(super) async fn keep_measuring(node: Node, data: PathBuf) {
    let (host, metrics) = (node.host(), node.host().metrics());
    let free_bytes = metrics.gauge("disk_free_bytes", "Room for the data folder to grow");
    let size_bytes = metrics.gauge("disk_size_bytes", "That, and what its file system holds");
    loop {
        let data = data.clone();
        if let Ok(disk) = host.unblock(move || rustix::fs::statvfs(data)).await {
            // As `df` counts, leaving out what is reserved for root.
            let (used, free) = (disk.f_blocks.saturating_sub(disk.f_bfree), disk.f_bavail);
            free_bytes.set(free.saturating_mul(disk.f_frsize) as i64);
            size_bytes.set((used + free).saturating_mul(disk.f_frsize) as i64);
            node.note_disk_use((100.0 * used as f64 / (used + free) as f64) as u8);
        }
        host.sleep(PAUSE).await;
    }
}
