//! What a gateway asks or tells the replica about clients that have no session yet.

use bytes::Bytes;
use stratum_access::Account;
use stratum_stack::{Abort, View};
use stratum_types::wire;

use super::Stream;
use crate::frontend::Frontend;
use crate::frontend::backend::Backend;
use crate::frontend::hangup::Hangup;
use crate::frontend::records::{Payer, Question, Remark, down};
use crate::model::{Code, ConnectionEpoch};
use crate::tree::Session;

impl Stream {
    pub(super) fn ask(&self, channel: u64, (payer, question): (Payer, Question)) {
        let (frontend, outbox) = (self.frontend.clone(), self.outbox.clone());
        let account = self.all.payers.open_account(&payer.name, payer.has_certificate);
        let same = account.clone();
        let answering = async move {
            let answer = frontend.answer(question, &same).await;
            let mut contents = outbox.lock();
            let write = |batch: &mut Vec<u8>| batch.extend_from_slice(&answer);
            stratum_serving::stream::put_record(&mut contents.batch, down::ANSWER, channel, write);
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

impl Frontend {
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
        let check = move |view: &View| match Session::check(view, epoch) {
            Ok(_) => Ok(Ok(())),
            Err(Abort::Rejected(Code::SessionExpired)) => Ok(Err(Hangup::SessionEnded)),
            Err(Abort::Rejected(_)) => Ok(Err(Hangup::SessionMoved)),
            Err(Abort::Fault(fault)) => Err(fault),
        };
        self.backend.pinned.read_stale(check).await?
    }
}
