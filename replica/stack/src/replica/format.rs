//! The version of what a store holds, and of what applying an entry does to it.
//!
//! It is a row of the store, so it travels with snapshots, splits and backups. A store without that
//! row is in the first format. It is raised by an entry of the log, so every replica changes at one
//! position, one that cannot follow stops there, and earlier entries replay as they always did.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::switches::HasLayer;
use super::{Condition, Replica, Shared, Status};
use crate::entry::unreadable;
use crate::state::FORMAT;
use crate::{Fault, LayerTxn, Read, View};

/// Commands wait this long for the other replicas' answers, so a new shard has none in an old format.
const ANSWER_WAIT: Duration = Duration::from_millis(500);
/// A replica that is down must not keep a shard in an old format. If it returns with an old build,
/// it stops until it is upgraded.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const ASKING_PAUSE_MIN: Duration = Duration::from_millis(5);
const ASKING_PAUSE_MAX: Duration = Duration::from_secs(2);

/// Whatever changes the writes, the reply or the metered work of an entry that an earlier build
/// could have logged must do so only from a new format on. See `docs/formats.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    #[default]
    First,
    Second,
    Third,
}

impl Format {
    pub const NEWEST: Self = Self::Third;
    /// That of the oldest release that this one runs beside. A shard in an earlier format is raised
    /// to it by its next entry, so only code that applies entries has to know the earlier ones.
    pub const PREVIOUS: Self = Self::Second;
    pub const ALL: [Self; 3] = [Self::First, Self::Second, Self::Third];

    pub(crate) fn number(self) -> u32 {
        self as u32 + 1
    }

    /// What a node announces, and what replicas ask each other for as they do for a layer.
    pub fn name(self) -> String {
        format!("format {}", self.number())
    }
}

pub(crate) struct Formats {
    /// The newest that this build has.
    newest: Format,
    /// What the shard is in, or is raised to by this replica's next entry.
    agreed: Format,
    /// It has just started, and waits for the others' first answers.
    is_asking: bool,
}

impl Formats {
    pub fn up_to(newest: Format) -> Self {
        Self { newest, agreed: newest.min(Format::PREVIOUS), is_asking: true }
    }
}

impl Shared {
    /// An entry that is proposed after this call is applied in this format, or a later one.
    pub fn format(&self) -> Format {
        let agreed = self.formats.lock().agreed;
        self.shown_format().max(agreed)
    }

    fn shown_format(&self) -> Format {
        match self.status.borrow().condition() {
            Condition::Playing(view) => view.format(),
            _ => Format::First,
        }
    }
}

impl Replica {
    /// A command that is proposed after this call is applied in this format, or a later one.
    pub fn format(&self) -> Format {
        self.shared.format()
    }

    /// The names of the formats that this build has.
    pub(super) fn format_names(&self) -> impl Iterator<Item = String> {
        let newest = self.shared.formats.lock().newest;
        Format::ALL.into_iter().filter(move |&format| format <= newest).map(Format::name)
    }

    pub(super) fn stored_format(&self, player: &View) -> Result<Format, Fault> {
        let newest = self.shared.formats.lock().newest;
        let number = player.get_value(FORMAT)?.unwrap_or(Format::First.number());
        let format = Format::ALL.into_iter().find(|it| it.number() == number && *it <= newest);
        format.ok_or_else(|| {
            Fault::Fatal(format!(
                "its store is in format {number}, and this program reads up to {}; upgrade this node",
                newest.number()
            ))
        })
    }

    /// What the next entry raises the shard to. The first format raises nothing, and takes no bytes.
    pub(super) fn format_to_raise(&self) -> Format {
        let agreed = self.shared.formats.lock().agreed;
        if agreed > self.shared.shown_format() { agreed } else { Format::First }
    }

    pub(super) fn raise_format(&self, txn: &mut LayerTxn, format: Format) -> Result<(), Fault> {
        if format > txn.format() {
            if format > self.shared.formats.lock().newest {
                return Err(unreadable("it is in a newer format"));
            }
            txn.set_format(format);
        }
        Ok(())
    }

    pub(super) fn check_format_is_known(&self) -> Result<(), String> {
        match self.shared.formats.lock().is_asking {
            true => Err("this replica has just started; try another node".into()),
            false => Ok(()),
        }
    }

    pub(super) async fn agree_on_newest_format(self) {
        let (formats, mut status) = (&self.shared.formats, self.status());
        let newest = formats.lock().newest;
        let is_raised = |now: &Status| matches!(now.condition(), Condition::Playing(view) if view.format() >= newest);
        let holding_commands = async {
            self.shared.peers.host().sleep(ANSWER_WAIT).await;
            formats.lock().is_asking = false;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = status.wait_for(is_raised) => {}
            () = self.until_replicas_have(newest) => {}
            () = holding_commands => {}
        }
        *formats.lock() = Formats { newest, agreed: newest, is_asking: false };
    }

    /// All of them, or for a good while all that answer, if those are a majority.
    async fn until_replicas_have(&self, format: Format) {
        let (peers, question) = (&self.shared.peers, HasLayer(format.name()));
        let (mut pause, mut most_since) = (ASKING_PAUSE_MIN, None);
        loop {
            let ask = |node| peers.call(node, &question, ASKING_PAUSE_MAX);
            let answers = join_all(self.members().replicas.into_iter().map(ask)).await;
            let count =
                |answer| answers.iter().filter(|it| it.as_ref().ok() == Some(&answer)).count();
            let now = peers.host().now();
            if count(false) > 0 || count(true) <= answers.len() / 2 {
                most_since = None;
            } else if count(true) == answers.len()
                || now - *most_since.get_or_insert(now) >= SILENCE_MAX
            {
                return;
            }
            peers.host().sleep(pause).await;
            pause = (pause * 2).min(ASKING_PAUSE_MAX);
        }
    }
}
