//! Finds every type that some work decodes, with real examples, so that a fuzzer needs no list of
//! them that could fall out of date. Until it is first used, it costs a decode one branch.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::de::DeserializeOwned;

const SAMPLES_MAX: usize = 256;
const SAMPLE_BYTES_MAX: usize = 4096;

pub struct Decoder {
    /// Says whether the bytes begin with a value of the type.
    pub accepts: fn(&[u8]) -> bool,
    pub samples: BTreeSet<Vec<u8>>,
}

/// By the name of the type.
pub type Decoders = BTreeMap<&'static str, Decoder>;

static IS_IN_USE: AtomicBool = AtomicBool::new(false);

thread_local! {
    static FOUND: RefCell<Option<Decoders>> = const { RefCell::new(None) };
}

/// Only what `work` decodes on this thread is seen.
pub fn used_by(work: impl FnOnce()) -> Decoders {
    IS_IN_USE.store(true, Relaxed);
    FOUND.set(Some(Decoders::new()));
    work();
    FOUND.take().unwrap_or_default()
}

#[inline]
pub(crate) fn note<T: DeserializeOwned>(bytes: &[u8]) {
    if IS_IN_USE.load(Relaxed) {
        keep(std::any::type_name::<T>(), |it| postcard::take_from_bytes::<T>(it).is_ok(), bytes);
    }
}

#[cold]
fn keep(name: &'static str, accepts: fn(&[u8]) -> bool, bytes: &[u8]) {
    FOUND.with_borrow_mut(|found| {
        let Some(found) = found else { return };
        let samples =
            &mut found.entry(name).or_insert(Decoder { accepts, samples: [].into() }).samples;
        // One of each length, since those of a length are mostly of a kind.
        let bytes = &bytes[..bytes.len().min(SAMPLE_BYTES_MAX)];
        if samples.len() < SAMPLES_MAX && samples.iter().all(|it| it.len() != bytes.len()) {
            samples.insert(bytes.into());
        }
    });
}
