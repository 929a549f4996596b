//! A node that is cut off from a log lets its clients go, since other hosts may serve them.

use std::time::Duration;

use stratum_host::Host;
use stratum_log::VirtualLog;
use tonic::Status;

const CHECK_PAUSE: Duration = Duration::from_secs(1);
/// A stream's end costs its writer some outcomes, so a brief outage is waited out.
const CHECKS_MIN: u32 = 3;

pub(super) async fn until_lasting(host: Host, log: VirtualLog) -> Status {
    let mut checks = 0;
    loop {
        host.sleep(CHECK_PAUSE).await;
        checks += 1;
        match log.outage() {
            Some(why) if checks >= CHECKS_MIN => return Status::unavailable(why.0),
            Some(_) => {}
            None => checks = 0,
        }
    }
}
