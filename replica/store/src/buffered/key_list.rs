//! Many keys in one allocation.

use bytes::BufMut;

use crate::Key;

/// Each key follows its length.
#[derive(Clone, Default)]
pub(super) struct KeyList(Vec<u8>);

impl KeyList {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    pub fn push(&mut self, key: &[u8]) {
        self.0.put_u32_le(u32::try_from(key.len()).expect("no entry is that long"));
        self.0.put_slice(key);
    }

    /// It ends early if a length has changed in memory.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (length, key);
            (length, rest) = rest.split_first_chunk()?;
            (key, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            Some(key)
        })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// The first key after `key`.
pub(super) fn successor(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}

#[cfg(test)]
impl KeyList {
    /// Flips a bit of the last key.
    pub fn spoil(&mut self) {
        self.0.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    }
}
