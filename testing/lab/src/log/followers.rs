//! Readers that check the log as it grows, and the trimming of what they have all read.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stratum_log_service::client::Log;
use stratum_types::Position;

use super::failed;
use super::positions::Positions;
use stratum::commands::bench::tally::Miss;

const TRIM_PERIOD: Duration = Duration::from_millis(500);
/// At the end, how long the slowest reader may go without progress.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL_PAUSE: Duration = Duration::from_millis(5);

pub struct Followers {
    /// How far each has read and checked.
    checked: Vec<Mutex<Position>>,
    first_miss: Mutex<Option<Miss>>,
}

impl Followers {
    pub fn new(count: usize, from: Position) -> Self {
        Self {
            checked: (0..count).map(|_| Mutex::new(from)).collect(),
            first_miss: Mutex::default(),
        }
    }

    /// Ends only at a miss.
    pub async fn follow(&self, index: usize, log: Log, positions: &Positions) {
        let mut next = *self.checked[index].lock();
        let mut follower = log.follow(next..Position::MAX);
        let following = async {
            while let Some((first, entries)) = follower.next().await.map_err(failed)? {
                if first != next {
                    return Err(Miss::Wrong(format!("a reader at {next} was given {first}")));
                }
                positions.read(first, &entries)?;
                next += entries.len() as u64;
                *self.checked[index].lock() = next;
            }
            Ok(())
        };
        if let Err(miss) = following.await {
            self.first_miss.lock().get_or_insert(miss);
        }
    }

    pub async fn keep_trimming(&self, mut log: Log) {
        loop {
            tokio::time::sleep(TRIM_PERIOD).await;
            if let Err(failure) = log.trim(self.slowest()).await {
                eprintln!("cannot trim: {failure}");
            }
        }
    }

    /// Fails unless every one gets as far as `tail` with no miss.
    pub async fn reach(&self, tail: Position) -> Result<(), Miss> {
        let (mut slowest, mut moved) = (self.slowest(), Instant::now());
        while slowest < tail {
            tokio::time::sleep(POLL_PAUSE).await;
            if let Some(why) = self.first_miss.lock().take() {
                return Err(Miss::Wrong(format!("the log was not read back: {why}")));
            }
            if self.slowest() > slowest {
                (slowest, moved) = (self.slowest(), Instant::now());
            } else if moved.elapsed() > PATIENCE {
                return Err(Miss::Wrong(format!("a reader is stuck at {slowest}, of {tail}")));
            }
        }
        Ok(())
    }

    fn slowest(&self) -> Position {
        self.checked.iter().map(|checked| *checked.lock()).min().expect("there is a follower")
    }
}
