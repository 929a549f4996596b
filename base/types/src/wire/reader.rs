//! From bytes to values.

use serde::Deserialize;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

use super::{APPENDED, ZEROS};

/// A type that contains itself may have no zero, and to look for one must come to an end.
const ZERO_DEPTH_MAX: u8 = 32;

/// It is a word wide, since a `Result` with a one-byte error is copied in pieces that straddle its
/// value's fields. That took 20 ns of each decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[repr(usize)]
pub(super) enum Flaw {
    #[error("it ends too soon")]
    Truncated,
    #[error("it holds a value that its type does not allow")]
    Invalid,
    #[error("it has a field that this build lacks")]
    UnknownField,
    #[error("it has a variant that this build lacks")]
    UnknownVariant,
    #[error("its type needs names in the bytes, as serde's `untagged`, `tag` and `flatten` do")]
    NeedsNames,
}

impl de::Error for Flaw {
    fn custom<T>(_: T) -> Self {
        Self::Invalid
    }

    fn unknown_field(_: &str, _: &[&str]) -> Self {
        Self::UnknownField
    }
}

pub(super) struct Reader<'de> {
    rest: &'de [u8],
    /// How many fields that were left out are being read, one within the other.
    zero_depth: u8,
}

impl<'de> Reader<'de> {
    #[inline]
    pub fn new(bytes: &'de [u8]) -> Self {
        Self { rest: bytes, zero_depth: 0 }
    }

    #[inline]
    pub fn rest(&self) -> &'de [u8] {
        self.rest
    }

    /// A reader for a value that was left out.
    #[inline]
    fn zeros(&self) -> Result<Self, Flaw> {
        let zeros = Self { rest: &ZEROS, zero_depth: self.zero_depth + 1 };
        if zeros.zero_depth > ZERO_DEPTH_MAX { Err(Flaw::Invalid) } else { Ok(zeros) }
    }

    #[inline]
    fn byte(&mut self) -> Result<u8, Flaw> {
        self.rest.split_off_first().copied().ok_or(Flaw::Truncated)
    }

    #[inline]
    fn flag(&mut self) -> Result<bool, Flaw> {
        self.byte().and_then(|byte| if byte > 1 { Err(Flaw::Invalid) } else { Ok(byte == 1) })
    }

    #[inline]
    fn unsigned<T: TryFrom<u64>>(&mut self) -> Result<T, Flaw> {
        let first = self.byte()?;
        let number = if first < 0x80 { first.into() } else { self.long_varint(first)? };
        number.try_into().map_err(|_| Flaw::Invalid)
    }

    #[inline]
    fn long_varint(&mut self, first: u8) -> Result<u64, Flaw> {
        let mut number = u64::from(first & 0x7f);
        for (index, &byte) in self.rest.iter().enumerate().take(9) {
            number |= u64::from(byte & 0x7f) << (7 * (index + 1));
            if byte < 0x80 {
                self.rest = &self.rest[index + 1..];
                return if index == 8 && byte > 1 { Err(Flaw::Invalid) } else { Ok(number) };
            }
        }
        Err(if self.rest.len() < 9 { Flaw::Truncated } else { Flaw::Invalid })
    }

    #[inline]
    fn signed<T: TryFrom<i64>>(&mut self) -> Result<T, Flaw> {
        let zigzag: u64 = self.unsigned()?;
        ((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)).try_into().map_err(|_| Flaw::Invalid)
    }

    fn wide_unsigned(&mut self) -> Result<u128, Flaw> {
        let (low, high): (u64, u64) = (self.unsigned()?, self.unsigned()?);
        Ok(u128::from(high) << 64 | u128::from(low))
    }

    fn wide_signed(&mut self) -> Result<i128, Flaw> {
        self.wide_unsigned().map(|zigzag| (zigzag >> 1) as i128 ^ -((zigzag & 1) as i128))
    }

    #[inline]
    fn bytes(&mut self) -> Result<&'de [u8], Flaw> {
        let length: usize = self.unsigned()?;
        self.rest.split_off(..length).ok_or(Flaw::Truncated)
    }

    #[inline]
    fn text(&mut self) -> Result<&'de str, Flaw> {
        str::from_utf8(self.bytes()?).map_err(|_| Flaw::Invalid)
    }

    #[inline]
    fn fields<V: Visitor<'de>>(&mut self, known: usize, visitor: V) -> Result<V::Value, Flaw> {
        let written = self.byte()?;
        if usize::from(written) > known {
            return Err(Flaw::UnknownField);
        }
        let mut fields = Fields { reader: self, written };
        let value = visitor.visit_seq(&mut fields)?;
        // Aliases count among the known names, so the check above may have let one too many pass.
        if fields.written > 0 { Err(Flaw::UnknownField) } else { Ok(value) }
    }
}

macro_rules! read_as {
    ($($method:ident => $visit:ident($how:ident)),* $(,)?) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
            visitor.$visit(self.$how()?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Reader<'de> {
    type Error = Flaw;

    read_as! {
        deserialize_bool => visit_bool(flag), deserialize_u8 => visit_u8(byte),
        deserialize_u16 => visit_u16(unsigned), deserialize_u32 => visit_u32(unsigned),
        deserialize_u64 => visit_u64(unsigned), deserialize_u128 => visit_u128(wide_unsigned),
        deserialize_i8 => visit_i8(signed), deserialize_i16 => visit_i16(signed),
        deserialize_i32 => visit_i32(signed), deserialize_i64 => visit_i64(signed),
        deserialize_i128 => visit_i128(wide_signed),
        deserialize_str => visit_borrowed_str(text), deserialize_string => visit_borrowed_str(text),
        deserialize_bytes => visit_borrowed_bytes(bytes),
        deserialize_byte_buf => visit_borrowed_bytes(bytes),
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Flaw> {
        Err(Flaw::NeedsNames)
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        visitor.visit_f32(f32::from_le_bytes(Deserialize::deserialize(self)?))
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        visitor.visit_f64(f64::from_le_bytes(Deserialize::deserialize(self)?))
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        visitor.visit_char(char::from_u32(self.unsigned()?).ok_or(Flaw::Invalid)?)
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        if self.flag()? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V>(self, _: &str, visitor: V) -> Result<V::Value, Flaw>
    where
        V: Visitor<'de>,
    {
        if self.byte()? == 0 { visitor.visit_unit() } else { Err(Flaw::UnknownField) }
    }

    #[inline]
    fn deserialize_newtype_struct<V>(self, name: &str, visitor: V) -> Result<V::Value, Flaw>
    where
        V: Visitor<'de>,
    {
        if name == APPENDED && self.rest.is_empty() {
            return visitor.visit_newtype_struct(&mut self.zeros()?);
        }
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        visitor.visit_seq(Items { left: self.unsigned()?, reader: self })
    }

    #[inline]
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        visitor.visit_map(Items { left: self.unsigned()?, reader: self })
    }

    #[inline]
    fn deserialize_tuple<V: Visitor<'de>>(self, left: usize, visitor: V) -> Result<V::Value, Flaw> {
        visitor.visit_seq(Items { left, reader: self })
    }

    #[inline]
    fn deserialize_tuple_struct<V>(self, _: &str, known: usize, to: V) -> Result<V::Value, Flaw>
    where
        V: Visitor<'de>,
    {
        self.fields(known, to)
    }

    #[inline]
    fn deserialize_struct<V>(self, _: &str, names: &[&str], visitor: V) -> Result<V::Value, Flaw>
    where
        V: Visitor<'de>,
    {
        self.fields(names.len(), visitor)
    }

    #[inline]
    fn deserialize_enum<V>(self, _: &str, names: &[&str], visitor: V) -> Result<V::Value, Flaw>
    where
        V: Visitor<'de>,
    {
        let index: u32 = self.unsigned()?;
        if index as usize >= names.len() {
            return Err(Flaw::UnknownVariant);
        }
        visitor.visit_enum(Variant { reader: self, index })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The fields of a struct: those that were written, and then as many zeros as are asked for.
struct Fields<'a, 'de> {
    reader: &'a mut Reader<'de>,
    written: u8,
}

impl<'de> de::SeqAccess<'de> for Fields<'_, 'de> {
    type Error = Flaw;

    #[inline]
    fn next_element_seed<T>(&mut self, seed: T) -> Result<Option<T::Value>, Flaw>
    where
        T: DeserializeSeed<'de>,
    {
        let Some(written) = self.written.checked_sub(1) else {
            return seed.deserialize(&mut self.reader.zeros()?).map(Some);
        };
        self.written = written;
        seed.deserialize(&mut *self.reader).map(Some)
    }
}

/// The items of a sequence, a tuple or a map.
struct Items<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Flaw;

    #[inline]
    fn next_element_seed<T>(&mut self, seed: T) -> Result<Option<T::Value>, Flaw>
    where
        T: DeserializeSeed<'de>,
    {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    /// A count that the bytes cannot bear out reserves no memory.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        (self.left <= self.reader.rest.len()).then_some(self.left)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Flaw;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, key: T) -> Result<Option<T::Value>, Flaw> {
        de::SeqAccess::next_element_seed(self, key)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, value: T) -> Result<T::Value, Flaw> {
        value.deserialize(&mut *self.reader)
    }
}

struct Variant<'a, 'de> {
    reader: &'a mut Reader<'de>,
    index: u32,
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Flaw;
    type Variant = Self;

    #[inline]
    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Flaw> {
        let known = seed.deserialize(self.index.into_deserializer());
        Ok((known.map_err(|_: Flaw| Flaw::UnknownVariant)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Flaw;

    #[inline]
    fn unit_variant(self) -> Result<(), Flaw> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Flaw> {
        seed.deserialize(self.reader)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, known: usize, visitor: V) -> Result<V::Value, Flaw> {
        self.reader.fields(known, visitor)
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(self, names: &[&str], to: V) -> Result<V::Value, Flaw> {
        self.reader.fields(names.len(), to)
    }
}
