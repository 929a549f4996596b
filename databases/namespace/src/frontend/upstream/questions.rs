//! What a gateway asks or tells the replica about clients that have no session yet.

use bytes::Bytes;
use stratum_access::Account;
use stratum_serving::stream::put_record;
use stratum_stack::{Abort, Fault, View};
use stratum_types::wire;

use super::Stream;
use crate::frontend::Frontend;
use crate::frontend::backend::{Backend, Freshness, Standing};
use crate::frontend::connection::Disk;
use crate::frontend::hangup::Hangup;
use crate::frontend::records::{Payer, Question, Remark, down};
use crate::model::{Code, ConnectionEpoch};
use crate::tree::Session;

impl Stream {
    pub(super) fn ask(&self, channel: u64, (payer, question): (Payer, Question)) {
        if let Some(answer) = self.frontend.answer_at_once(&question) {
            return put_answer(&mut self.outbox.lock().batch, channel, &answer);
        }
        let (frontend, outbox) = (self.frontend.clone(), self.outbox.clone());
        let account = self.all.payers.open_account(&payer.name, payer.has_certificate);
        let same = account.clone();
        let answering = async move {
            let answer = frontend.answer(question, &same).await;
            let mut contents = outbox.lock();
            put_answer(&mut contents.batch, channel, &answer);
            let own_task = contents.questions.remove(&channel);
            drop(contents);
            outbox.notices.announce();
            drop(own_task);
        };
        let (host, mut contents) = (self.frontend.host(), self.outbox.lock());
        contents.questions.insert(channel, host.spawn(account.schedule(host, answering)));
    }

    pub(super) fn hear(&self, remark: Remark) {
        let backend = &self.frontend.backend;
        match remark {
            Remark::Hello { claimant, client, is_unanswered: true } => {
                backend.hear_unanswered(&claimant, &client)
            }
            Remark::Hello { claimant, client, .. } => _ = backend.renew_at_once(&claimant, &client),
            Remark::Backlog(client) => backend.note_backlog(client.as_deref()),
            Remark::Slice(topics) => self.outbox.take_slice(&self.frontend.hub, topics),
            Remark::Unwatch { watches_heard, topics } => {
                self.outbox.unwatch(&self.frontend.hub, watches_heard, topics)
            }
        }
    }
}

fn put_answer(batch: &mut Vec<u8>, channel: u64, answer: &[u8]) {
    put_record(batch, down::ANSWER, channel, |batch| batch.extend_from_slice(answer));
}

impl Frontend {
    /// Most need only a few rows that are in memory, and so no task of their own.
    fn answer_at_once(&self, question: &Question) -> Option<Bytes> {
        let read = |view: &View| match question {
            Question::Standing(claimant, Freshness::Stale) => {
                Standing::of(view, claimant).ok().map(|it| wire::encode(&Ok::<_, Hangup>(it)))
            }
            Question::IsHeld(epoch) => is_held(view, *epoch).ok().map(|it| wire::encode(&it)),
            _ => None,
        };
        Disk::Avoided.read(&self.backend.handle.read_stale().ok()?, read).ok()?
    }

    /// An encoded `Result`, whose error is a [`Hangup`].
    async fn answer(&self, question: Question, account: &Account) -> Bytes {
        let backend = &self.backend;
        match question {
            Question::Standing(claimant, freshness) => {
                wire::encode(&backend.standing(&claimant, account, freshness).await)
            }
            Question::Connect { command, is_urgent } => {
                wire::encode(&backend.connect(&command, account, is_urgent).await)
            }
            Question::IsHeld(epoch) => wire::encode(&self.check_held(epoch).await),
            Question::Totals => {
                let totals = backend.condition().await.map(|it| it.totals);
                wire::encode(&totals.ok_or(Hangup::Unavailable))
            }
            Question::DataBytes => {
                wire::encode(&backend.data_bytes().await.ok_or(Hangup::Unavailable))
            }
        }
    }

    async fn check_held(&self, epoch: ConnectionEpoch) -> Result<(), Hangup> {
        self.backend.pinned.read_stale(move |view| is_held(view, epoch)).await?
    }
}

fn is_held(view: &View, epoch: ConnectionEpoch) -> Result<Result<(), Hangup>, Fault> {
    match Session::check(view, epoch) {
        Ok(_) => Ok(Ok(())),
        Err(Abort::Rejected(Code::SessionExpired)) => Ok(Err(Hangup::SessionEnded)),
        Err(Abort::Rejected(_)) => Ok(Err(Hangup::SessionMoved)),
        Err(Abort::Fault(fault)) => Err(fault),
    }
}
