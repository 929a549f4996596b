//! The log of an idle shard is trimmed to the archive's very end, so a new leader has no entry by
//! which to tell that the archive has this log. Each replica therefore notes the log's time there
//! before it lets that entry go. The note is a file, since all may restart before the next shipment.

use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_net::{Message, Request};
use stratum_stack::{Position, WallTime};
use stratum_types::wire;

use super::{Backup, Job};

const ANSWER_WAIT: Duration = Duration::from_secs(5);

/// No entry before `position` has a later time than this.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct IdleNote {
    position: Position,
    time: WallTime,
}

#[derive(Serialize, Deserialize)]
pub(super) struct AskIdleNote;

impl Message for AskIdleNote {
    const NAME: &'static str = "backup.idle_note";
}

impl Request for AskIdleNote {
    type Reply = Option<IdleNote>;
}

impl Backup {
    pub(super) async fn load_idle_note(&self) {
        let (disk, path) = (self.context.host().disk(), self.idle_note_path());
        let read = self.context.host().unblock(move || disk.read_whole(&path)).await;
        *self.idle_note.lock() = read.ok().flatten().and_then(|it| wire::decode(&it).ok());
    }

    pub(super) fn has_noted_idle_at(&self, position: Position) -> bool {
        self.idle_note.lock().is_some_and(|note| note.position == position)
    }

    /// This replica must stand at `position`. If the write fails, nothing is noted.
    pub(super) async fn note_idle_at(&self, job: &Job, position: Position) {
        self.keep_idle_note(IdleNote { position, time: (job.latest_before)(position) }).await;
    }

    /// A newcomer's store may be past the trim point, and those who noted that may all be about to
    /// leave. They are still there when it first plays.
    pub(super) async fn find_idle_note(&self) -> Option<IdleNote> {
        let _ = self.context.condition().wait_for(|now| now.view().is_ok()).await;
        let trimmed = self.context.log().trimmed();
        if trimmed == Position::ZERO || self.has_noted_idle_at(trimmed) {
            return None;
        }
        self.others_idle_notes().await.find(|note| note.position == trimmed)
    }

    pub(super) async fn inherit_idle_note(&self, note: IdleNote) {
        if self.idle_note.lock().is_none_or(|own| own.position < note.position) {
            self.keep_idle_note(note).await;
        }
    }

    async fn keep_idle_note(&self, note: IdleNote) {
        let (disk, path) = (self.context.host().disk(), self.idle_note_path());
        let writing = move || disk.replace_whole(&path, &wire::encode(&note));
        if self.context.host().unblock(writing).await.is_ok() {
            *self.idle_note.lock() = Some(note);
        }
    }

    /// Whether this replica or another knows that no entry before `position` is later than `time`.
    /// This one may have been away while the shard was idle.
    pub(super) async fn is_older_than(
        &self,
        job: &Job,
        position: Position,
        time: WallTime,
    ) -> bool {
        let shows_it = |note: IdleNote| note.position == position && note.time <= time;
        if (job.latest_before)(position) <= time || self.idle_note.lock().is_some_and(shows_it) {
            return true;
        }
        self.others_idle_notes().await.any(shows_it)
    }

    async fn others_idle_notes(&self) -> impl Iterator<Item = IdleNote> + use<> {
        let others = self.context.log().members().replicas;
        let ask = |&node| self.context.peers().call(node, &AskIdleNote, ANSWER_WAIT);
        join_all(others.iter().map(ask)).await.into_iter().flatten().flatten()
    }

    fn idle_note_path(&self) -> PathBuf {
        format!("idle-{}", self.context.shard()).into()
    }
}
