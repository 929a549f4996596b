//! A layer that rewrites every entry, tried at every height of the standard stack.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_host::sim::Sim;
use stratum_layers::fencing::Fence;
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_layers::split::{Fork, Split};
use stratum_layers::time::Timer;
use stratum_stack::FailureKind::{self, Moved, OutcomeUnknown, OverBudget, Superseded};
use stratum_stack::testing::TestShard;
use stratum_stack::{
    Abort, Addressed, Applied, Database, DatasetId, Entry, Layer, LayerTxn, Place, Position,
    Proposal, Read, Sharded, Sharding, Slice, Txn,
};
use stratum_types::LogId;

use crate::{LAYERS, standard};

const SECOND: Duration = Duration::from_secs(1);

/// Inverts every byte, and leaves out the zeros that the entry ends with.
struct Scramble;

impl Layer for Scramble {
    const NAME: &'static str = "scramble";
    /// The entry's length.
    type Header = usize;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        for proposal in proposals {
            let length = proposal.bytes().len();
            let kept = proposal.bytes().iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1);
            let body = Vec::from_iter(proposal.bytes()[..kept].iter().map(|byte| !byte));
            proposal.rewrite::<Self>(&length, &body);
        }
    }

    fn apply(&self, txn: &mut LayerTxn, length: usize, rest: Entry) -> Applied {
        let mut original = Vec::from_iter(rest.bytes().iter().map(|byte| !byte));
        original.resize(length, 0);
        rest.restored_to(&original).apply(txn)
    }
}

/// Each command answers how many have taken effect.
struct Rows;

#[derive(Serialize, Deserialize)]
enum Command {
    At(u64),
    Put(u32),
    Keep(Bytes),
    Later,
    Panic,
}

impl Database for Rows {
    const NAME: &'static str = "rows";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    type Command = Command;
    type Reply = u64;
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, command: Command, _: &mut Vec<()>) -> Result<u64, Abort<()>> {
        let count = txn.get_value(b"count")?.unwrap_or(0) + 1;
        txn.put_value(b"count", &count);
        match command {
            Command::At(_) => {}
            Command::Put(rows) => (0..rows).for_each(|row| txn.put(&row.to_be_bytes(), "")),
            Command::Keep(value) => txn.put(b"kept", value),
            Command::Later => {
                let command = Addressed::to::<Self>(&Command::At(0));
                txn.ask(Timer::Set { key: "later".into(), at: txn.now(), command });
            }
            Command::Panic => panic!("the bug"),
        }
        Ok(count)
    }
}

impl Sharded for Rows {
    fn place_of(command: &Command) -> Option<Place> {
        let &Command::At(hash) = command else { return None };
        Some(Place { dataset: DatasetId(1), hash })
    }

    fn hash_in_key(_: &[u8]) -> Option<(DatasetId, usize)> {
        None
    }
}

/// Ends by having one of two replicas play the whole log again.
fn at_every_height(test: impl AsyncFn(&Sim, &TestShard)) {
    for height in 0..=LAYERS.len() {
        println!("with the layer below {:?}", LAYERS.get(height));
        let sim = Sim::new(height as u64);
        sim.contain_panics();
        let stack = move |parts| match LAYERS.get(height) {
            Some(above) => standard(parts).layer_below(above, |_| Scramble).serve(Rows),
            None => standard(parts).layer(|_| Scramble).serve(Rows),
        };
        sim.run(async {
            let mut shard = TestShard::start(&sim, 2, stack).await;
            sim.sleep(SECOND).await;
            test(&sim, &shard).await;
            // A replica that restarted would wait at the fork, which no test here makes.
            if !is_divided(&shard) {
                shard.restart(2).await;
                shard.assert_same_contents(1, 2).await;
            }
        });
    }
}

fn is_divided(shard: &TestShard) -> bool {
    !shard.database::<Rows>(1).read_stale().unwrap().ownership().is_undivided()
}

/// Sends at once, whether or not the result is awaited.
fn send(
    shard: &TestShard,
    command: Command,
) -> impl Future<Output = Result<u64, FailureKind>> + use<> {
    let sent = shard.database::<Rows>(1).propose(&command).into_future();
    async { sent.await.map(Result::unwrap).map_err(|failure| failure.kind) }
}

#[test]
fn batches_retries_and_timers_work_as_before() {
    at_every_height(async |sim, shard| {
        let session = SessionId::issue(&sim.host(), b"secret");
        let once = |node| {
            let id = WriteId { session, request: 1, settled_below: 0 };
            shard.database::<Rows>(node).propose(&Command::At(0)).with(id).into_future()
        };
        let (tail, batch) = (shard.log.tail(), (once(1), send(shard, Command::Later)));
        assert_eq!((batch.0.await, batch.1.await), (Ok(Ok(1)), Ok(2)));
        assert_eq!(shard.log.tail(), tail + 1, "the two were not batched");
        sim.sleep(SECOND).await;
        assert_eq!((once(2).await, send(shard, Command::At(0)).await), (Ok(Ok(1)), Ok(4)));
    });
}

#[test]
fn the_meter_goes_by_what_a_command_was_before_it_was_rewritten() {
    at_every_height(async |sim, shard| {
        let postponed = || sim.marked("stack.postponed");
        assert_eq!(send(shard, Command::Keep(vec![0; 1 << 20].into())).await, Ok(1));
        assert_eq!(postponed(), 0, "it had only the allowance of its rewritten size");
        assert_eq!((send(shard, Command::Put(4000)).await, postponed()), (Ok(2), 1));
        assert_eq!(send(shard, Command::Put(100_000)).await, Err(OverBudget));
    });
}

#[test]
fn one_command_of_a_rewritten_entry_can_be_skipped() {
    at_every_height(async |sim, shard| {
        let batch = [Command::At(0), Command::Panic, Command::At(0)].map(|it| send(shard, it));
        for sent in batch {
            assert_eq!(sent.await, Err(OutcomeUnknown));
        }
        sim.sleep(SECOND).await;
        let stuck = shard.replica(1).stuck_entry().unwrap();
        assert_eq!((stuck.skip.command, &stuck.level[..]), (Some(1), "rows"));
        assert!(shard.log.skip(stuck.skip));
        sim.sleep(SECOND).await;
        assert_eq!(send(shard, Command::At(0)).await, Ok(3));
    });
}

/// Fencing rejects a command without being able to read it, and must still leave it to its owner.
#[test]
fn a_split_takes_its_commands_away_even_from_a_layer_that_would_reject_them() {
    at_every_height(async |_, shard| {
        let split = shard.replica(1).layer::<Split>().unwrap();
        let slices = vec![Slice { dataset: DatasetId(1), first_hash: 5, last_hash: u64::MAX }];
        split
            .fork(Fork { child: LogId(2), start: Position(1 << 40), slices, first_segment: None })
            .await
            .unwrap();
        split.go_on(split.until_forking().await.1);
        let rows = shard.database::<Rows>(1);
        let write = async |hash, token| {
            let proposing =
                rows.propose(&Command::At(hash)).with(Fence { lock: "l".into(), token });
            proposing.await.map_err(|failure| failure.kind)
        };
        assert_eq!(write(4, 6).await, Ok(Ok(1)));
        assert_eq!((write(4, 5).await, write(5, 5).await), (Err(Superseded), Err(Moved)));
    });
}
