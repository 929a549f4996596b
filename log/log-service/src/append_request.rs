//! The one message that is decoded by hand, so that decoding can stop at a limit: an empty entry
//! takes two bytes to send, and many times that to hold.

use bytes::{Buf, BufMut, Bytes};
use prost::encoding::{self, DecodeContext, WireType};
use prost::{DecodeError, Message};

pub const BATCH_ENTRIES_MAX: usize = 4096;

const LOG: u32 = 1;
const ENTRIES: u32 = 2;

/// See `log.proto`. Decoding keeps one entry more than the limit, to show that it was passed.
#[derive(Clone, Debug, Default)]
pub struct AppendRequest {
    pub log: String,
    pub entries: Vec<Bytes>,
}

impl Message for AppendRequest {
    fn encode_raw(&self, out: &mut impl BufMut) {
        encoding::string::encode(LOG, &self.log, out);
        encoding::bytes::encode_repeated(ENTRIES, &self.entries, out);
    }

    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        from: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        match tag {
            LOG => encoding::string::merge(wire_type, &mut self.log, from, context),
            ENTRIES if self.entries.len() <= BATCH_ENTRIES_MAX => {
                encoding::bytes::merge_repeated(wire_type, &mut self.entries, from, context)
            }
            _ => encoding::skip_field(wire_type, tag, from, context),
        }
    }

    fn encoded_len(&self) -> usize {
        encoding::string::encoded_len(LOG, &self.log)
            + encoding::bytes::encoded_len_repeated(ENTRIES, &self.entries)
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}
