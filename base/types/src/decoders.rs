//! Finds every type that some work decodes, with real examples, so that neither the fuzzer nor the
//! golden files need a list of them that could fall out of date. Until it is first used, it costs a
//! decode one branch.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::de::DeserializeOwned;

use crate::shape::{self, Shape};

const SAMPLES_MAX: usize = 256;
const SAMPLE_BYTES_MAX: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    /// It is only ever on its way between running nodes.
    Sent,
    /// It outlives the process that wrote it.
    Stored,
    /// It is stored, as JSON.
    StoredAsJson,
}

/// The length of the value that the bytes begin with, if they begin with one of the type.
pub type Measure = fn(&[u8]) -> Option<usize>;

pub struct Decoder {
    pub length: Measure,
    pub shape: fn() -> Shape,
    pub samples: BTreeSet<Vec<u8>>,
}

/// By the name of the type.
pub type Decoders = BTreeMap<(Use, &'static str), Decoder>;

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

/// Every decoder calls this.
#[inline]
pub fn note<T: DeserializeOwned>(used: Use, bytes: &[u8], length: Measure) {
    if IS_IN_USE.load(Relaxed) {
        let decoder = Decoder { length, shape: shape::of::<T>, samples: BTreeSet::new() };
        keep((used, std::any::type_name::<T>()), decoder, bytes);
    }
}

#[cold]
fn keep(key: (Use, &'static str), decoder: Decoder, bytes: &[u8]) {
    FOUND.with_borrow_mut(|found| {
        let Some(found) = found else { return };
        let samples = &mut found.entry(key).or_insert(decoder).samples;
        // One of each length, since those of a length are mostly of a kind.
        let bytes = &bytes[..bytes.len().min(SAMPLE_BYTES_MAX)];
        if samples.len() < SAMPLES_MAX && samples.iter().all(|it| it.len() != bytes.len()) {
            samples.insert(bytes.into());
        }
    });
}
