//! Keys in order, each without the start that it shares with the one before.
//!
//! ```text
//! bytes shared: 1 byte | bytes of the rest: 1 byte, or 255 and then 4 bytes | that rest
//! ```

use bytes::BufMut;

use crate::Key;

const LONG: u8 = u8::MAX;

#[derive(Clone, Default)]
pub(super) struct PackedKeys {
    bytes: Vec<u8>,
    len: usize,
}

/// It is at one key after another, and then at the end.
pub(super) struct Cursor<'a> {
    key: Key,
    /// `None` at the end.
    rest: Option<&'a [u8]>,
}

impl PackedKeys {
    /// `last` is the key before it, or empty if there is none.
    pub fn push(&mut self, last: &[u8], key: &[u8]) {
        let shared = last.iter().zip(key).take(u8::MAX.into()).take_while(|(a, b)| a == b).count();
        let rest = &key[shared..];
        self.bytes.put_slice(&[shared as u8, rest.len().min(LONG.into()) as u8]);
        if rest.len() >= LONG.into() {
            self.bytes.put_u32_le(u32::try_from(rest.len()).expect("no entry is that long"));
        }
        self.bytes.put_slice(rest);
        self.len += 1;
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// It is at the first key.
    pub fn cursor(&self) -> Cursor<'_> {
        let mut cursor = Cursor { key: Key::new(), rest: Some(&self.bytes) };
        cursor.advance();
        cursor
    }

    /// Moves the keys to a list with no room to spare.
    pub fn take(&mut self) -> Self {
        let taken = self.clone();
        self.bytes.clear();
        self.len = 0;
        taken
    }
}

impl<'a> Cursor<'a> {
    pub fn key(&self) -> Option<&[u8]> {
        self.rest.map(|_| &self.key[..])
    }

    /// It ends early if a length has changed in memory.
    pub fn advance(&mut self) {
        self.rest = self.rest.and_then(|rest| self.unpack(rest));
    }

    /// Passes the keys before `wanted`, and gives the one that it is then at.
    pub fn seek(&mut self, wanted: &[u8]) -> Option<&[u8]> {
        while self.key()? < wanted {
            self.advance();
        }
        self.key()
    }

    /// Returns what follows the key.
    fn unpack(&mut self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (&[shared, length], mut rest) = bytes.split_first_chunk()?;
        let length = match length {
            LONG => u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?) as usize,
            short => short.into(),
        };
        self.key.truncate(shared.into());
        match rest.split_off(..length)? {
            &[byte] => self.key.push(byte),
            several => self.key.extend_from_slice(several),
        }
        Some(rest)
    }
}

#[cfg(test)]
impl PackedKeys {
    /// Flips a bit of the last key.
    pub fn spoil(&mut self) {
        self.bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    }
}
