//! How far away each peer is. A wait is the work's time plus its round trips, and this measures those.
//!
//! A pong cannot be matched with its ping, so it only starts a *series* of echoes, each sent when the last
//! has returned. A quicker echo lowers the round trip at once. It rises only if a whole series agrees,
//! as distance makes it do, and pauses, bursts and a peer's overload do not. A near peer is sent no echo.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_types::NodeId;

use crate::frame::{Envelope, Route};
use crate::link::Link;
use crate::strand::Strand;
use crate::{Handler, Message, Peers};

/// Every wait has room for shorter round trips, so they count as none.
const FAR: Duration = Duration::from_millis(40);
/// A longer one is an outage.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);
const SERIES_ECHOES: u32 = 3;
/// From one echo to the start of the next series. An echo that has not returned by then is lost.
const SERIES_GAP: Duration = ROUND_TRIP_MAX;
/// Echoes agree if they differ by one part in so many at most.
const SPREAD_DIVISOR: u32 = 8;

/// A node of 0.8.0 ignores it, and so passes for near.
#[derive(Serialize, Deserialize)]
enum Echo {
    Out(u64),
    Back(u64),
}

impl Message for Echo {
    const NAME: &'static str = "net.echo";
}

/// Of one link. It does no I/O.
#[derive(Default)]
pub(crate) struct Distance {
    round_trip: Duration,
    /// The number of the last echo, and when it was sent.
    last_sent: Option<(u64, Instant)>,
    /// How many of this series have returned, and the least and the most that they took.
    series: Option<(u32, Duration, Duration)>,
}

/// The median of the links that are in use, in microseconds.
#[derive(Default)]
pub(crate) struct UsualRoundTrip(AtomicU32);

impl Distance {
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Something has taken so long. Gives an echo to send, if that casts doubt on the round trip.
    fn doubt(&mut self, took: Duration, now: Instant) -> Option<u64> {
        let is_plausible = match self.round_trip.is_zero() {
            true => took < FAR,
            false => agree(took, self.round_trip),
        };
        if is_plausible || self.last_sent.is_some_and(|(_, then)| now - then < SERIES_GAP) {
            return None;
        }
        self.series = None;
        Some(self.send(now))
    }

    fn send(&mut self, now: Instant) -> u64 {
        self.last_sent.insert((self.last_sent.map_or(0, |(it, _)| it + 1), now)).0
    }

    /// Gives the next echo to send, if the series goes on.
    fn hear(&mut self, number: u64, now: Instant) -> Option<u64> {
        let took = now - self.last_sent.filter(|&(it, _)| it == number)?.1;
        if took < FAR || took <= self.round_trip {
            self.round_trip = if took < FAR { Duration::ZERO } else { took };
            return None;
        }
        let (count, least, most) = self.series.unwrap_or((0, took, took));
        let (count, least, most) = (count + 1, least.min(took), most.max(took));
        if took > ROUND_TRIP_MAX || agree(took, self.round_trip) {
            return None;
        }
        // The first may have waited for a connection, so a quicker one begins the count again.
        let is_steady = agree(least, most);
        if !is_steady && took > least {
            return None;
        }
        if is_steady && count == SERIES_ECHOES {
            self.round_trip = least;
            return None;
        }
        self.series = Some(if is_steady { (count, least, most) } else { (1, took, took) });
        Some(self.send(now))
    }
}

fn agree(one: Duration, other: Duration) -> bool {
    one.abs_diff(other) <= one.min(other) / SPREAD_DIVISOR
}

impl Link {
    /// It is no use of the link, or a far one would never become dormant.
    fn post_echo(&self, echo: Option<Echo>) {
        if let Some(echo) = echo {
            self.post(Strand::CONTROL, Envelope::Message(Route::of::<Echo>(0)), &echo);
        }
    }
}

impl Peers {
    /// To `node`, as last measured. It is zero for one that is near, or has not been measured.
    pub fn round_trip(&self, node: NodeId) -> Duration {
        let link = self.existing_link(node);
        link.map_or(Duration::ZERO, |it| it.vitals.lock().distance.round_trip)
    }

    /// For work whose nodes are not known beforehand. At least half of the peers in use are so far away,
    /// so a few far ones lengthen no wait of a node among near ones.
    pub fn usual_round_trip(&self) -> Duration {
        Duration::from_micros(self.usual().0.load(Relaxed).into())
    }

    pub(crate) fn review_usual_round_trip(&self) {
        let links = self.active_links();
        let mut all = Vec::from_iter(links.iter().map(|it| it.vitals.lock().distance.round_trip));
        if !all.is_empty() {
            let median = *all.select_nth_unstable(links.len() / 2).1;
            self.usual().0.store(median.as_micros() as u32, Relaxed);
        }
    }

    /// A pong has taken so long, or a call has had no reply for so long.
    pub(crate) fn doubt_distance(&self, link: &Link, took: Duration) {
        if link.node != self.me() {
            let number = link.vitals.lock().distance.doubt(took, self.host().now());
            link.post_echo(number.map(Echo::Out));
        }
    }

    pub(crate) fn hear_echoes(&self) -> Handler {
        let peers = self.clone();
        self.on(move |from, echo| {
            let link = peers.link(from);
            link.post_echo(match echo {
                Echo::Out(number) => Some(Echo::Back(number)),
                Echo::Back(number) => {
                    link.vitals.lock().distance.hear(number, peers.host().now()).map(Echo::Out)
                }
            });
        })
    }
}
