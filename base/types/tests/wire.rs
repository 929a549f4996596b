//! What an old build and a new one make of each other's bytes.

use std::collections::BTreeMap;
use std::fmt::Debug;

use serde::{Deserialize, Serialize};
use stratum_types::wire::{self, Appended, Wire};

mod old {
    use super::*;

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub struct Job {
        pub id: u64,
        pub note: String,
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub enum Command {
        Add { jobs: Vec<Job>, urgent: bool },
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Job {
    id: u64,
    note: String,
    limits: Limits,
    owner: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Limits(i32, f64, [u8; 3]);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Command {
    Add { jobs: Vec<Job>, urgent: bool, after: Vec<u64> },
    Clear,
}

/// Every way to write it agrees, none takes more memory than was measured, and it is read back.
fn bytes_of<T: Wire + Debug + PartialEq>(value: &T) -> Vec<u8> {
    let size = wire::size(value);
    let (mut exact, mut grown, mut room) = (Vec::with_capacity(size), vec![9], vec![9; size]);
    wire::encode_into(value, &mut exact);
    wire::encode_into(value, &mut grown);
    wire::encode_at(value, &mut room);
    assert_eq!((exact.capacity(), &exact[..], &exact), (size, &grown[1..], &room));
    assert_eq!(wire::decode::<T>(&exact).as_ref(), Ok(value));
    exact
}

fn add(job: Job) -> Command {
    Command::Add { jobs: vec![job, Job::default()], urgent: true, after: vec![] }
}

#[test]
fn two_builds_write_the_same_bytes_until_a_new_field_is_used() {
    let jobs = vec![old::Job { id: 300, note: "a".into() }, old::Job { id: 0, note: "".into() }];
    let golden = [0, 2, 2, 2, 0xac, 2, 1, b'a', 0, 1];
    assert_eq!(bytes_of(&old::Command::Add { jobs, urgent: true }), golden);
    assert_eq!(bytes_of(&add(Job { id: 300, note: "a".into(), ..Job::default() })), golden);
    assert_eq!(bytes_of(&(7u64, Appended(Limits::default()))), bytes_of(&7u64));
}

#[test]
fn an_old_build_refuses_as_newer_whatever_it_would_misread() {
    for command in [
        add(Job { owner: Some(0), ..Job::default() }),
        add(Job { limits: Limits(0, -0.0, [0; 3]), ..Job::default() }),
        add(Job { limits: Limits(0, 0.0, [0, 1, 0]), ..Job::default() }),
        Command::Add { jobs: vec![], urgent: false, after: vec![0] },
        Command::Clear,
    ] {
        let bytes = bytes_of(&command);
        assert!(wire::decode_prefix::<old::Command>(&bytes).unwrap_err().is_newer(), "{command:?}");
        for length in 0..bytes.len() {
            assert!(!wire::decode::<Command>(&bytes[..length]).unwrap_err().is_newer());
        }
    }
    assert!(wire::decode::<u64>(&bytes_of(&(7u64, Appended(true)))).unwrap_err().is_newer());
}

#[test]
fn plain_values_are_as_postcard_has_them() {
    for number in (0..64).flat_map(|bit| [1u64 << bit, (1 << bit) - 1, !(1 << bit)]) {
        let numbers = (number, number as i64, number as u32, number as i16, number as u8);
        let map = BTreeMap::from([(number.to_string(), Ok::<_, ()>(Some(number as f32)))]);
        let value = (numbers, map, vec![number % 2 == 0; 3]);
        assert_eq!(bytes_of(&value), postcard::to_stdvec(&value).unwrap());
        bytes_of(&('é', number as i8, u128::from(number) << 40, -i128::from(number) << 40));
    }
    let too_large = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 2];
    assert!(wire::decode::<u64>(&too_large).is_err() && wire::decode::<bool>(&[2]).is_err());
    assert!(wire::decode::<u16>(&wire::encode(&(1u32 << 16))).is_err());
}

#[test]
fn a_zero_that_is_very_long_or_endless_does_no_harm() {
    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Long(u8, [[u8; 32]; 9]);
    #[derive(Debug, Serialize, Deserialize)]
    enum Endless {
        More { rest: Box<Endless> },
        End,
    }
    bytes_of(&(Long::default(), 1u8));
    assert!(wire::decode::<Endless>(&[0, 0]).is_err());
}

#[test]
fn equal_hash_maps_and_sets_are_equal_bytes() {
    use std::collections::{HashMap, HashSet};

    type Nested = HashMap<(u8, [u8; 2]), HashSet<Result<u32, String>>>;
    let make =
        || -> Nested { (0..20).map(|key| ((key, [0; 2]), (0..300).map(Ok).collect())).collect() };
    let (value, bytes) = (make(), wire::encode(&make()));
    assert_eq!(wire::encode(&value), bytes);
    assert_eq!(wire::decode::<Nested>(&bytes).unwrap(), value);
}

#[test]
fn a_collection_whose_order_is_not_random_keeps_it() {
    use std::collections::{BTreeMap, HashMap};
    use std::hash::{BuildHasherDefault, DefaultHasher};

    let pairs = || (0..300u32).map(|key| (key, key));
    assert_eq!(wire::encode(&BTreeMap::from_iter(pairs())), wire::encode(&Vec::from_iter(pairs())));
    let fixed = HashMap::<_, _, BuildHasherDefault<DefaultHasher>>::from_iter(pairs());
    assert_eq!(wire::encode(&fixed), wire::encode(&Vec::from_iter(&fixed)));
}
