//! Which stacks are refused, and with what words.

use stratum_host::sim::Sim;
use stratum_layers::points::Points;
use stratum_services::backup::Backup;
use stratum_services::trim::Trim;
use stratum_stack::testing::{Counters, TestShard};
use stratum_stack::{Abort, Database, Layer, Stack, Txn};

use crate::{LAYERS, stack_of, standard};

fn problems(stack: Stack) -> String {
    stack.check().err().map(|wrong| wrong.0.join("\n")).unwrap_or_default()
}

/// Each line names a layer, and those that may not be below it. The standard order has no such pair.
#[test]
fn of_every_pair_of_layers_only_these_may_not_be_the_other_way_round() {
    assert_eq!(problems(standard(None)), "");
    let mut table = String::new();
    for (index, lower) in LAYERS.iter().enumerate() {
        let is_refused =
            |upper: &&str| problems(stack_of(None, &[upper, lower])).contains("move it");
        let refused = Vec::from_iter(LAYERS[index + 1..].iter().copied().filter(is_refused));
        if !refused.is_empty() {
            table += &format!("{lower}: {}\n", refused.join(" "));
        }
    }
    let expected = "checksum: time split liveness batching sessions quota\n\
                    disk_pressure: time liveness\n\
                    time: split liveness sessions quota\n\
                    split: quota\n\
                    liveness: quota\n\
                    batching: sessions quota fencing\n\
                    sessions: quota fencing\n";
    assert_eq!(table, expected);
}

#[test]
fn a_refusal_says_why_and_what_to_do() {
    assert_eq!(
        stack_of(None, &["sessions", "time"]).check().unwrap_err().to_string(),
        "this program's stack is wrong: the layer `sessions` must be above `time`, since a session \
         that is never told the time never expires, so move it with `Stack::layer_above`"
    );
}

struct Alarms;

impl Database for Alarms {
    const NAME: &'static str = "alarms";
    const NEEDS: &'static [&'static str] = &["time"];
    type Command = ();
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, _: &mut Txn, (): (), _: &mut Vec<()>) -> Result<(), Abort<()>> {
        Ok(())
    }
}

#[test]
fn a_stack_that_lacks_what_one_of_its_parts_needs_is_refused() {
    let bare = || Stack::over(None);
    for (stack, expected) in [
        (stack_of(None, &["time", "split"]), "the layer `split` needs `reclaim`"),
        (stack_of(None, &["sessions"]), "the layer `sessions` needs `time`"),
        (bare().service(Trim::with(Default::default())), "the service `trim` needs `snapshot`"),
        (bare().layer(Points::new).service(Backup::new), "the service `backup` needs `time`"),
        (stack_of(None, &["time"]).service(Backup::new), "the service `backup` needs `points`"),
        (bare().serve(Alarms), "the database `alarms` needs `time`"),
        (bare().layer_above("tme", |_| Named::<0>), "next to `tme`, which is no layer"),
    ] {
        let found = problems(stack);
        assert!(found.contains(expected) && !found.contains('\n'), "{found}");
    }
    assert_eq!(problems(stack_of(None, &["time"]).serve(Alarms)), "");
}

/// The last two have the same tag.
const NAMES: [&str; 5] = ["own", "counters", "player", "layer-37", "layer-102"];

struct Named<const N: usize>;

impl<const N: usize> Layer for Named<N> {
    const NAME: &'static str = NAMES[N];
    type Header = ();
}

#[test]
fn names_and_tags_are_not_shared() {
    let bare = || Stack::over(None);
    for (stack, expected) in [
        (stack_of(None, &["time", "time"]), "the name `time` is there twice"),
        (bare().layer(|_| Named::<1>).serve(Counters), "the name `counters` is there twice"),
        (bare().layer(|_| Named::<2>), "a tag that the stack uses itself"),
        (bare().layer(|_| Named::<3>).layer(|_| Named::<4>), "have the same tag"),
    ] {
        let found = problems(stack);
        assert!(found.contains(expected), "{found}");
    }
}

#[test]
fn a_layer_goes_where_it_is_told_to() {
    let sim = Sim::new(0);
    sim.run(async {
        let stack = |parts| {
            let stack = stack_of(parts, &["time", "batching"]).serve(Alarms).layer(|_| Named::<0>);
            stack.layer_below("time", |_| Named::<1>).layer_above("time", |_| Named::<3>)
        };
        let shard = TestShard::start(&sim, 1, stack).await;
        let names = Vec::from_iter(shard.replica(1).layer_names().map(|(name, _)| name));
        assert_eq!(
            names,
            ["switches", "configurations", NAMES[1], "time", NAMES[3], "batching", NAMES[0]]
        );
    });
}

#[test]
#[should_panic = "must be above `batching`"]
fn a_wrong_stack_that_nobody_checked_does_not_start() {
    let sim = Sim::new(0);
    let stack = |parts| stack_of(parts, &["time", "sessions", "batching"]);
    sim.run(async { drop(TestShard::start(&sim, 1, stack).await) });
}
