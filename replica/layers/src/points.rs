//! Lets a backup cut the log where a power cut at one instant could have ended it.
//!
//! While a restore point is being taken, each node asks whoever takes it before it sends entries, and
//! stamps them with the answer. So an entry that is stamped as before was made before the instant, and
//! one that is stamped as after was committed after it. At any other time, entries get no header.
//! `testing/models/src/points` checks these rules.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_stack::{
    Context, Failure, FailureKind, Feature, Layer, Mark, Passage, Position, Roles, Trimmed,
};

const READ_BYTES_MAX: usize = 256 << 10;

/// It is drawn at random for each point, so no stamp is taken for another point's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PointId(pub [u8; 8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stamp {
    Before(PointId),
    After(PointId),
}

/// Gives the stamp for entries that were made before the call, if a point is being taken.
pub type Stamper = Arc<dyn Fn() -> Option<BoxFuture<'static, Option<Stamp>>> + Send + Sync>;

/// Where a point ends one shard's log. Every entry before the mark was made before the instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub mark: Mark,
    /// Some entry after the mark may have been committed before the instant.
    pub is_behind: bool,
}

/// It must be the lowest layer: every entry then passes it, and none is rewritten afterwards.
pub struct Points {
    context: Context<Self>,
    stamper: Mutex<Option<Stamper>>,
}

impl Points {
    pub fn new(context: Context<Self>) -> Self {
        Self { context, stamper: Mutex::default() }
    }

    /// Without one, the layer does nothing.
    pub fn set_stamper(&self, stamper: Option<Stamper>) {
        *self.stamper.lock() = stamper;
    }

    /// Waits for the entries that this replica sent before it began to stamp. A cut would stop at them.
    pub async fn until_unstamped_are_applied(&self) {
        if self.context.log().check().is_ok() {
            self.context.until_sent_are_answered().await;
        }
    }

    /// It must be called after the instant, with a `low` that some replica had applied before it. It
    /// reads only the log, so it works before a child shard has its store.
    pub async fn cut(&self, point: PointId, low: Mark) -> Result<Cut, Failure> {
        let (log, mut mark) = (self.context.log(), low);
        let left = || FailureKind::Unavailable.because("the log no longer goes on from that mark");
        let high = log.barrier().await?;
        if high < low.position || log.mark_at(low.position) != Some(low) {
            return Err(left());
        }
        while mark.position < high {
            let read =
                log.read_marked(mark.position, READ_BYTES_MAX).await.map_err(|Trimmed| left())?;
            if read.start != mark {
                return Err(left());
            }
            for (position, entry) in (mark.position.0..high.0).zip(&read.payloads) {
                match self.context.header_in(entry) {
                    Passage::Wrapped(stamp) if stamp == Stamp::Before(point) => {}
                    // Such an entry changes no rows.
                    Passage::Missed => {}
                    Passage::Wrapped(stamp) => {
                        return Ok(Cut { mark, is_behind: stamp != Stamp::After(point) });
                    }
                    Passage::Bare => return Ok(Cut { mark, is_behind: true }),
                }
                mark = Mark { position: Position(position + 1), segment: read.segment };
            }
        }
        Ok(Cut { mark, is_behind: false })
    }

    fn ask(&self) -> Option<BoxFuture<'static, Option<Stamp>>> {
        let stamper = self.stamper.lock().clone()?;
        stamper().filter(|_| self.context.format().has(Feature::RestorePoints))
    }
}

impl Layer for Points {
    const NAME: &'static str = "points";
    type Header = Stamp;

    fn roles(roles: &mut Roles<Self>) {
        roles.stamps(Self::ask);
    }
}
