//! The log of an idle shard is trimmed to the archive's very end, so a new leader has no entry by
//! which to tell that the archive has this log. Each replica therefore notes the log's time there
//! before it lets that entry go. The note is a file, since all may restart before the next shipment.
//!
//! A note does not name its history. It is kept only with the store that it speaks of, and believed
//! only once that store is confirmed to be of the shard's history. Digests may be lacking for that,
//! so it also takes as many notes as a quorum has disks: fewer can have missed a loss.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_net::{CallError, Handler, Message, Request};
use stratum_stack::{Format, Members, Position, WallTime};
use stratum_types::wire;
use tokio::sync::watch;

use super::{Backup, Job, Reach, TICK};

const ANSWER_WAIT: Duration = Duration::from_secs(5);
/// After a restart of all, the others may be long in opening their stores.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(60);
const NEWCOMER_TRIES: u32 = 8;
/// How late a round may be, with a leader that was at work until just now.
const ROUND_DELAY_MAX: Duration = Duration::from_secs(3);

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

/// Where this replica last saw that all was shipped, under any job.
#[derive(Default)]
pub(super) struct IdleFile {
    note: Mutex<Option<IdleNote>>,
    /// Counts the store's rewinds. What was found before one is not written after it.
    rewinds: watch::Sender<u64>,
    /// The store has been empty, or was replaced, since this replica started.
    is_newcomer: AtomicBool,
    /// Held while the disk is used, and so never by the control thread.
    busy: Mutex<()>,
}

impl Backup {
    /// Loads the note, or deletes it if the store may now come to other entries before its position.
    pub(super) fn rewind_idle_note(&self, position: Position) -> io::Result<()> {
        let (disk, path) = (self.context.host().disk(), self.idle_note_path());
        let _busy = self.idle.busy.lock();
        self.idle.rewinds.send_modify(|count| *count += 1);
        self.idle.is_newcomer.fetch_or(position == Position::ZERO, Relaxed);
        let read = disk.read_whole(&path);
        let note = read.iter().flatten().find_map(|it| wire::decode::<IdleNote>(it).ok());
        let note = note.filter(|note| note.position <= position);
        *self.idle.note.lock() = note;
        if note.is_some() || matches!(read, Ok(None)) {
            return Ok(());
        }
        match disk.remove(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| disk.sync_dir(Path::new(""))),
        }
    }

    pub(super) fn has_noted_idle_at(&self, position: Position) -> bool {
        self.idle.note.lock().is_some_and(|note| note.position == position)
    }

    /// Only if this replica stands at `position`. If the write fails, nothing is noted.
    pub(super) async fn note_idle_at(&self, job: &Job, position: Position) {
        let rewinds = *self.idle.rewinds.borrow();
        if self.context.view().is_ok_and(|view| view.position() == position) {
            let note = IdleNote { position, time: (job.latest_before)(position) };
            self.keep_idle_note(note, rewinds).await;
        }
    }

    /// A newcomer's store may be past the trim point, and those who noted that may all be about to
    /// leave. They are still there when it first plays.
    pub(super) async fn keep_inheriting_idle_notes(&self, job: &Job) {
        let mut rewound = self.idle.rewinds.subscribe();
        loop {
            let _ = self.context.condition().wait_for(|now| now.view().is_ok()).await;
            let rewinds = *rewound.borrow_and_update();
            let inheriting = async {
                self.inherit_idle_note(job, rewinds).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = rewound.changed() => {}
                () = inheriting => {}
            }
        }
    }

    async fn inherit_idle_note(&self, job: &Job, rewinds: u64) {
        let trimmed = self.context.log().trimmed();
        if trimmed == Position::ZERO || self.has_noted_idle_at(trimmed) {
            return;
        }
        // The first release took no notes.
        self.note_idle_at(job, trimmed).await;
        let is_past = self.context.view().is_ok_and(|view| view.position() >= trimmed);
        if is_past {
            self.note_head_of_first_release(job, trimmed).await;
        }
        if self.has_noted_idle_at(trimmed) || !is_past {
            return;
        }
        let is_wanted = |note: IdleNote| note.position == trimmed;
        let note = match self.idle.is_newcomer.load(Relaxed) {
            true => self.any_idle_note(is_wanted).await,
            false => self.agreed_idle_note(None, is_wanted).await,
        };
        if let Some(note) = note {
            self.keep_idle_note(note, rewinds).await;
        }
    }

    /// In an upgrade, the shard may have been written to before this replica could take a note. The
    /// first release's word then does, while that release is still at work: it has shipped within the
    /// last round, and would go on from there in the next, whatever the history.
    async fn note_head_of_first_release(&self, job: &Job, position: Position) {
        let rewinds = *self.idle.rewinds.borrow();
        if self.context.format() == Format::First
            && !self.has_noted_idle_at(position)
            && let Ok(Some(Reach { until, time })) = Reach::latest(&job.vault, job.shard).await
            && until == position
            && (time..=time + job.schedule.ship_every + ROUND_DELAY_MAX)
                .contains(&self.now(job).await)
        {
            self.keep_idle_note(IdleNote { position, time }, rewinds).await;
        }
    }

    /// In a move, those who have the note may leave before they have answered. A later try finds it
    /// with the newcomers that were quicker.
    async fn any_idle_note(&self, is_wanted: impl Fn(IdleNote) -> bool) -> Option<IdleNote> {
        for _ in 0..NEWCOMER_TRIES {
            if let Some(note) = self.gather_idle_notes(None, 1, &is_wanted).await.0.pop() {
                return Some(note);
            }
            self.context.host().sleep(TICK).await;
        }
        None
    }

    async fn keep_idle_note(&self, note: IdleNote, rewinds: u64) {
        let (disk, path) = (self.context.host().disk(), self.idle_note_path());
        let idle = self.idle.clone();
        let writing = move || {
            let _busy = idle.busy.lock();
            let is_newer = idle.note.lock().is_none_or(|own| own.position < note.position);
            let is_same_store = *idle.rewinds.borrow() == rewinds;
            if is_newer && is_same_store && disk.replace_whole(&path, &wire::encode(&note)).is_ok()
            {
                *idle.note.lock() = Some(note);
            }
        };
        self.context.host().unblock(writing).await;
    }

    pub(super) fn serve_idle_note(self: Arc<Self>) -> Handler {
        self.context.peers().clone().serve(move |_, AskIdleNote, responder| {
            let backup = self.clone();
            let replying = async move {
                let trimmed = backup.context.log().trimmed();
                let is_wanted = backup.idle.note.lock().is_some_and(|it| it.position >= trimmed);
                let is_true = is_wanted && backup.is_history_confirmed(ANSWER_WAIT).await;
                responder.reply(&backup.idle.note.lock().filter(|_| is_true));
            };
            self.context.host().spawn(replying).detach();
        })
    }

    /// Whether enough replicas know that no entry before `position` is later than `time`.
    /// This one may have been away while the shard was idle.
    pub(super) async fn is_older_than(
        &self,
        job: &Job,
        position: Position,
        time: WallTime,
    ) -> bool {
        self.note_head_of_first_release(job, position).await;
        let shows_it = |note: IdleNote| note.position == position && note.time <= time;
        let knows_it =
            || (job.latest_before)(position) <= time || self.idle.note.lock().is_some_and(shows_it);
        // The store may be replaced meanwhile, or play on.
        let (knew_it, rewinds) = (knows_it(), *self.idle.rewinds.borrow());
        let is_confirmed = self.is_history_confirmed(CONFIRMATION_WAIT).await;
        let is_known = knows_it() || knew_it && *self.idle.rewinds.borrow() == rewinds;
        let own = (is_confirmed && is_known).then_some(IdleNote { position, time });
        self.agreed_idle_note(own, shows_it).await.is_some()
    }

    async fn is_history_confirmed(&self, wait: Duration) -> bool {
        self.context.host().timeout(wait, self.context.until_history_is_confirmed()).await.is_ok()
    }

    /// The latest of enough such notes. If there are some, it waits for more, since replicas may be
    /// starting.
    async fn agreed_idle_note(
        &self,
        own: Option<IdleNote>,
        is_wanted: impl Fn(IdleNote) -> bool,
    ) -> Option<IdleNote> {
        let host = self.context.host();
        let give_up = host.now() + CONFIRMATION_WAIT;
        loop {
            let Members { replicas, quorum, .. } = self.context.log().members();
            let needed = quorum.min(replicas.len() / 2 + 1);
            let (notes, are_enough) = self.gather_idle_notes(own, needed, &is_wanted).await;
            let latest = notes.into_iter().max_by_key(|note| note.time)?;
            if are_enough || host.now() >= give_up {
                return are_enough.then_some(latest);
            }
            host.sleep(TICK).await;
        }
    }

    /// A replica of the first release cannot say. It counts as agreeing, unless any other disagrees.
    async fn gather_idle_notes(
        &self,
        own: Option<IdleNote>,
        needed: usize,
        is_wanted: impl Fn(IdleNote) -> bool,
    ) -> (Vec<IdleNote>, bool) {
        let replicas = self.context.log().members().replicas;
        let ask = |node| self.context.peers().call(node, &AskIdleNote, ANSWER_WAIT);
        let others = replicas.into_iter().filter(|&node| node != self.context.me());
        let mut answers = FuturesUnordered::from_iter(others.map(ask));
        let (mut notes, mut unable, mut is_disputed) = (Vec::from_iter(own), 0, false);
        while notes.len() < needed
            && let Some(answer) = answers.next().await
        {
            match answer {
                Ok(Some(note)) if is_wanted(note) => notes.push(note),
                Ok(_) => is_disputed = true,
                Err(CallError::Unhandled(_)) => unable += 1,
                Err(_) => {}
            }
        }
        let are_enough = notes.len() + if is_disputed { 0 } else { unable } >= needed;
        (notes, are_enough)
    }

    fn idle_note_path(&self) -> PathBuf {
        format!("idle-{}", self.context.shard()).into()
    }
}
