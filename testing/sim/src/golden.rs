//! Golden files: the shape of every stored type, and bytes of it that must always be read.
//!
//! ```text
//! # Option<queue::Job>
//! ? 0.id u64
//! ? 1.payload text
//! = 010207026869
//! ```
//!
//! A type may gain lines, and may never lose one. `docs/formats.md` says what to do about each
//! complaint. An outside database gets a file of its own with
//! `golden::check("golden.txt", "my_crate::", |seed| ...)`, around a simulation on this thread.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use stratum_types::decoders::{self, Decoder, Use};

/// With this variable set, what is new is added to the file. Nothing is ever taken out.
const ADD: &str = "ADD_GOLDEN";
/// More seeds than the first few are run only while some type of the file has not been met.
const SEEDS_MIN: u64 = 15;
const SEEDS_MAX: u64 = 200;
const SAMPLES_MAX: usize = 6;
const SAMPLE_BYTES_MAX: usize = 160;
const JSON_BYTES_MAX: usize = 1024;
const SAMPLE: &str = "= ";
const JSON: &str = "JSON of ";

/// The lines under each heading.
type Golden = BTreeMap<String, BTreeSet<String>>;
type Stored = BTreeMap<String, Decoder>;

/// Holds the stored types that `work` decodes on this thread against the file at `path`, if their
/// names contain `part_of_name`. `work` is called with one seed after another.
#[track_caller]
pub fn check(path: impl AsRef<Path>, part_of_name: &str, work: impl Fn(u64)) {
    let mut golden = parse(&fs::read_to_string(&path).unwrap_or_default());
    let mut stored = Stored::new();
    for seed in 0..SEEDS_MAX {
        if seed >= SEEDS_MIN && golden.keys().all(|name| stored.contains_key(name)) {
            break;
        }
        gather(&mut stored, || work(seed));
    }
    // The simulator's own records end with the run.
    stored.retain(|name, _| name.contains(part_of_name) && !name.contains("stratum_sim::"));
    let mut complaints = breaks(&golden, &stored);
    let grown = grow(&mut golden, &stored);
    if std::env::var_os(ADD).is_none() {
        let complain = |name| format!("{name} is new, or has grown; run this again with {ADD}=1");
        complaints.extend(grown.iter().map(complain));
    } else if complaints.is_empty() {
        fs::write(&path, print(&golden)).expect("the golden file must be writable");
    }
    let path = path.as_ref().display();
    assert!(
        complaints.is_empty(),
        "{path} differs (see docs/formats.md):\n{}",
        complaints.join("\n")
    );
}

fn gather(stored: &mut Stored, work: impl FnOnce()) {
    for ((used, name), decoder) in decoders::used_by(work) {
        if used != Use::Sent {
            let kind = if used == Use::StoredAsJson { JSON } else { "" };
            let samples = decoder.samples.clone();
            let heading = format!("{kind}{}", without_library_paths(name));
            stored.entry(heading).or_insert(decoder).samples.extend(samples);
        }
    }
}

/// Where a library keeps its types may change with its version.
fn without_library_paths(name: &str) -> String {
    let is_library = |word: &str| {
        ["alloc::", "core::", "std::", "bytes::"].iter().any(|it| word.starts_with(it))
    };
    let words = name.split_inclusive(['<', '(', '[', ' ', '&']);
    let shorten = |word| if is_library(word) { str::rsplit(word, "::").next() } else { Some(word) };
    words.filter_map(shorten).collect()
}

/// Each way in which what was once stored would no longer be read as it was meant.
fn breaks(golden: &Golden, stored: &Stored) -> Vec<String> {
    let mut complaints = Vec::new();
    for (name, lines) in golden {
        let Some(decoder) = stored.get(name) else {
            complaints
                .push(format!("{name} is no longer read; if it was renamed, edit its heading"));
            continue;
        };
        let shape = (decoder.shape)();
        for line in lines {
            let holds = line.strip_prefix(SAMPLE).map_or(shape.contains(line), |text| {
                let bytes = match name.starts_with(JSON) {
                    true => text.into(),
                    false => hex::decode(text).expect("golden bytes are in hexadecimal"),
                };
                (decoder.length)(&bytes) == Some(bytes.len())
            });
            if !holds {
                complaints.push(format!("{name} has changed, and no longer reads `{line}`"));
            }
        }
    }
    complaints
}

/// Adds the types that are new or have grown, and names them.
fn grow(golden: &mut Golden, stored: &Stored) -> Vec<String> {
    let mut grown = Vec::new();
    for (name, decoder) in stored {
        let shape = (decoder.shape)();
        if golden.get(name).is_none_or(|lines| !lines.is_superset(&shape)) {
            let samples = samples(decoder, name.starts_with(JSON));
            golden.entry(name.clone()).or_default().extend(shape.into_iter().chain(samples));
            grown.push(name.clone());
        }
    }
    grown
}

/// The longest that is not too long for each first byte, which often tells the variant. The zero
/// value stands in for a type that was only declared.
fn samples(decoder: &Decoder, is_json: bool) -> Vec<String> {
    let bytes_max = if is_json { JSON_BYTES_MAX } else { SAMPLE_BYTES_MAX };
    let zeros = vec![0; SAMPLE_BYTES_MAX];
    let whole = decoder.samples.iter().chain([&zeros]);
    let mut values = Vec::from_iter(whole.filter_map(|it| it.get(..(decoder.length)(it)?)));
    values.retain(|value| (1..=bytes_max).contains(&value.len()));
    values.sort_by_key(|value| value.len());
    let longest = BTreeMap::from_iter(values.into_iter().map(|value| (value[0], value)));
    let text =
        |it: &[u8]| if is_json { String::from_utf8_lossy(it).into() } else { hex::encode(it) };
    longest.into_values().take(SAMPLES_MAX).map(|it| format!("{SAMPLE}{}", text(it))).collect()
}

fn parse(text: &str) -> Golden {
    let section = |section: &str| {
        let mut lines = section.lines().filter(|line| !line.is_empty()).map(String::from);
        Some((lines.next()?, lines.collect()))
    };
    format!("\n{text}").split("\n# ").filter_map(section).collect()
}

fn print(golden: &Golden) -> String {
    let section = |(name, lines): (&String, &BTreeSet<String>)| {
        format!("# {name}\n{}", String::from_iter(lines.iter().map(|line| format!("{line}\n"))))
    };
    Vec::from_iter(golden.iter().map(section)).join("\n")
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};
    use stratum_types::wire::{self, Wire};

    use super::*;

    /// Declares one build's idea of a row, and gives the types that this build stores.
    macro_rules! build {
        ({ $($field:ident: $type:ty),* }, { $($variant:ident),* }) => {{
            #[derive(Default, Serialize, Deserialize)]
            struct Row { states: Vec<Option<State>>, $($field: $type),* }
            #[derive(Serialize, Deserialize)]
            enum State { $($variant),* }
            stored::<Row>()
        }};
    }

    fn stored<T: Wire + Default>() -> Stored {
        let mut stored = Stored::new();
        gather(&mut stored, || drop(wire::decode::<T>(&wire::encode(&T::default()))));
        stored.into_values().map(|decoder| ("Row".into(), decoder)).collect()
    }

    #[test]
    fn a_type_may_only_grow_at_its_end_and_must_then_be_added() {
        let mut golden = Golden::new();
        assert_eq!(grow(&mut golden, &build!({ a: u64, b: u64 }, { On, Off })), ["Row"]);
        let golden = parse(&print(&golden));
        let judge =
            |stored| (breaks(&golden, &stored).len(), grow(&mut golden.clone(), &stored).len());
        assert_eq!(judge(build!({ a: u64, b: u64 }, { On, Off })), (0, 0));
        assert_eq!(judge(build!({ a: u64, b: u64, c: String }, { On, Off })), (0, 1));
        assert_eq!(judge(build!({ a: u64, b: u64 }, { On, Off, Lost })), (0, 1));
        assert_eq!(judge(build!({ b: u64, a: u64 }, { On, Off })).0, 2);
        assert_eq!(judge(build!({ a: u64, b: i64 }, { On, Off })).0, 1);
        assert_eq!(judge(build!({ a: u64 }, { On, Off })).0, 1);
        assert_eq!(judge(build!({ a: u64, b: u64 }, { On, Lost, Off })).0, 1);
        assert_eq!(judge(Stored::new()).0, 1);
    }
}
