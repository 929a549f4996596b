//! A layer that is told whose a command is, sees what it wrote, and rejects it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_layers::fencing::Fence;
use stratum_layers::sessions::{InOrder, SessionId, WriteId};
use stratum_layers::time::Timer;
use stratum_stack::FailureKind::{self, Denied, Invalid, Superseded};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{
    Abort, Addressed, Applied, Attachments, Database, DatasetId, Entry, Layer, LayerTxn, Place,
    Proposal, Proposing, Read, Sharded, Sharding, Txn,
};
use stratum_types::wire;

use crate::{LAYERS, standard};

/// Denies every command that writes the value "secret", and notes what it knew of each proposal.
struct Censor(Arc<Mutex<Vec<String>>>);

impl Layer for Censor {
    const NAME: &'static str = "censor";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        for it in proposals {
            let known = (it.sender(), it.database(), it.dataset(), it.command::<Notes>());
            self.0.lock().push(format!("{known:?}"));
            it.wrap::<Self>(&());
        }
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        rest.review::<Self>(txn, &(), |effect| match effect.writes().last() {
            Some((b"note", Some(value))) if value == b"secret" => {
                Err(Denied.because(effect.database))
            }
            _ => Ok(()),
        })
    }
}

/// Keeps the latest note, tells its feed, and for a secret one sets a timer.
struct Notes;

impl Database for Notes {
    const NAME: &'static str = "notes";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    type Command = String;
    type Reply = ();
    type Rejection = ();
    type Event = String;

    fn apply(
        &self,
        txn: &mut Txn,
        note: String,
        events: &mut Vec<String>,
    ) -> Result<(), Abort<()>> {
        if note == "secret" {
            let command = Addressed::to::<Self>(&"leaked".into());
            txn.ask(Timer::Set { key: "leak".into(), at: txn.now(), command });
        }
        txn.put(b"note", note.clone());
        events.push(note);
        Ok(())
    }
}

impl Sharded for Notes {
    fn place_of(_: &String) -> Option<Place> {
        Some(Place { dataset: DatasetId(7), hash: 0 })
    }

    fn hash_in_key(_: &[u8]) -> Option<(DatasetId, usize)> {
        None
    }
}

/// The censor goes just above the layer of this name.
fn with_censor(below: &'static str, test: impl AsyncFn(&Sim, &TestShard, &Mutex<Vec<String>>)) {
    let (sim, seen) = (Sim::new(0), Arc::<Mutex<_>>::default());
    let notes = seen.clone();
    let stack = move |parts| {
        standard(parts).layer_above(below, |_| Censor(notes.clone())).serve(Notes).serve(Counters)
    };
    sim.run(async {
        let shard = TestShard::start(&sim, 2, stack).await;
        test(&sim, &shard, &seen).await;
        shard.assert_same_contents(1, 2).await;
    });
}

/// Sends at once, whether or not the result is awaited.
fn send(proposing: Proposing<Notes>) -> impl Future<Output = Result<(), FailureKind>> + use<> {
    let sent = proposing.into_future();
    async { sent.await.map(Result::unwrap).map_err(|failure| failure.kind) }
}

#[test]
fn a_layer_knows_the_sender_the_database_the_dataset_and_the_command() {
    with_censor("sessions", async |sim, shard, seen| {
        let notes = shard.database::<Notes>(1);
        let session = SessionId::issue(&sim.host(), b"secret");
        let id = WriteId { session, request: 1, settled_below: 0 };
        let fenced = notes.propose(&"hello".into()).with(Fence { lock: "l".into(), token: 1 });
        send(fenced.sent_by("ada").with(id)).await.unwrap();
        let add = Add { counter: 0, amount: 1 };
        shard.database::<Counters>(1).propose(&add).await.unwrap().unwrap();
        let expected = [
            r#"("ada", Some("notes"), Some(DatasetId(7)), Some("hello"))"#,
            r#"("", Some("counters"), None, None)"#,
        ];
        assert_eq!(*seen.lock(), expected);
    });
}

#[test]
fn a_rejected_command_leaves_no_row_event_or_timer_and_spares_its_batch() {
    for below in LAYERS {
        with_censor(below, async |sim, shard, _| {
            let notes = shard.database::<Notes>(1);
            let feed = notes.feed();
            let [first, second] = ["plain", "secret"].map(|it| send(notes.propose(&it.into())));
            assert_eq!((first.await, second.await), (Ok(()), Err(Denied)), "above {below}");
            sim.sleep(Duration::from_secs(1)).await;
            let events = std::iter::from_fn(|| feed.try_next()).flat_map(|it| it.events.to_vec());
            assert_eq!(Vec::from_iter(events), ["plain"]);
            assert_eq!(notes.read().await.unwrap().get(b"note"), Ok(Some("plain".into())));
        });
    }
}

#[test]
fn a_connections_writes_go_on_after_one_is_rejected() {
    with_censor("fencing", async |_, shard, _| {
        let notes = shard.database::<Notes>(1);
        let write = |sequence, note: &str| {
            send(notes.propose(&note.into()).with(InOrder { session: 1, epoch: 1, sequence }))
        };
        let (first, second) = (write(0, "secret"), write(1, "plain"));
        assert_eq!((first.await, second.await), (Err(Denied), Ok(())));
    });
}

#[test]
fn attachments_mean_the_same_after_they_have_travelled() {
    with_censor("fencing", async |sim, shard, seen| {
        let (notes, session) =
            (shard.database::<Notes>(1), SessionId::issue(&sim.host(), b"secret"));
        let encoded = |request, token| {
            let attached = Attachments::sent_by("ada").with(Fence { lock: "l".into(), token });
            wire::encode(&attached.with(WriteId { session, request, settled_below: 0 }))
        };
        let write = |note: &str, encoded: &[u8]| {
            send(notes.propose(&note.into()).with_all(&wire::decode(encoded).unwrap()))
        };
        assert_eq!(write("first", &encoded(1, 5)).await, Ok(()));
        assert_eq!(write("first", &encoded(1, 5)).await, Ok(()));
        assert_eq!(write("under the same ID", &encoded(1, 5)).await, Err(Invalid));
        assert_eq!(write("too late", &encoded(2, 4)).await, Err(Superseded));
        assert_eq!(notes.read().await.unwrap().get(b"note"), Ok(Some("first".into())));
        assert!(seen.lock().iter().all(|known| known.contains("ada")));

        let cut_short = wire::encode(&("ada", &[1u8, 2, 3][..]));
        assert_eq!(write("garbled", &cut_short).await, Err(Invalid));
    });
}
