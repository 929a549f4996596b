//! What a grant covers, and how permits follow grants.

use futures::FutureExt;
use stratum_access::{Gate, Grant, Keys, Resource, Right};
use stratum_types::Principal;

fn grant(right: Right, on: &str, name: Option<&str>, prefix: &str) -> Grant {
    Grant { right, on: on.into(), name: name.map(Into::into), prefix: prefix.into() }
}

#[test]
fn a_range_is_covered_only_if_every_key_in_it_has_the_prefix() {
    let mut keys = vec![Vec::new()];
    for length in 0..3 {
        let shorter = Vec::from_iter(keys.iter().filter(|key| key.len() == length).cloned());
        let longer =
            |key: Vec<u8>| [0, b'a', b'b', b'c', 0xff].map(|it| [&key[..], &[it]].concat());
        keys.extend(shorter.into_iter().flat_map(longer));
    }
    for prefix in ["a", "ab", "bb"] {
        let grant = grant(Right::Read, "kv", None, prefix);
        for (from, to) in keys.iter().flat_map(|from| keys.iter().map(move |to| (from, to))) {
            let range = Resource { keys: Keys::Range(from, Some(to)), ..Resource::all_of("kv") };
            let mut within = keys.iter().filter(|key| (from..to).contains(key));
            let is_inside = within.all(|key| key.starts_with(prefix.as_bytes()));
            let is_covered = grant.covers(Right::Read, range);
            assert!(from >= to || is_covered == is_inside, "{prefix} {from:?}..{to:?}");
        }
    }
}

#[test]
fn a_grant_reaches_no_further_than_it_says() {
    let row = |name, key| Resource { database: "table", name, keys: Keys::One(key) };
    let writer = grant(Right::Write, "table", Some("t"), "eu");
    assert!(writer.covers(Right::Read, row("t", b"eu1")));
    assert!(!writer.covers(Right::Admin, row("t", b"eu1")));
    assert!(!writer.covers(Right::Read, row("t2", b"eu1")));
    assert!(!writer.covers(Right::Read, row("t", b"e")));
    assert!(!writer.covers(Right::Read, Resource { keys: Keys::All, ..row("t", b"") }));
    assert!(!writer.covers(Right::Read, Resource { database: "log", ..row("t", b"eu1") }));
    assert!(!grant(Right::Admin, "table", None, "").covers(Right::Read, Resource::CLUSTER));
    assert!(!grant(Right::Write, "cluster", None, "").covers(Right::Read, row("t", b"eu1")));
    assert!(grant(Right::Admin, "cluster", None, "").covers(Right::Admin, row("t", b"eu1")));
}

#[test]
fn a_permit_waits_for_the_grants_and_then_follows_them() {
    let (gate, ada) = (Gate::default(), Principal::Client("ada".into()));
    assert!(gate.permit(&ada).now_or_never().is_none());
    assert!(gate.permit(&Principal::Client(Principal::ROOT.into())).now_or_never().is_some());
    gate.mark_filled();
    let permit = gate.permit(&ada).now_or_never().unwrap();
    let may_read = || permit.allows(Right::Read, Resource::all_of("kv"));
    assert!(!may_read() && permit.check_need(None).is_err());

    gate.set("ada", vec![grant(Right::Read, "kv", None, "")]);
    assert!(may_read() && permit.until_narrowed().now_or_never().is_none());
    gate.set("ada", Vec::new());
    assert!(!may_read() && permit.until_narrowed().now_or_never().is_some());
}
