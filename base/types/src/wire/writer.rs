//! From values to bytes. A value is zero exactly if all of its bytes are.

use serde::ser::{self, Serialize};

use super::sink::{Growing, Sink};
use super::unordered::has_random_order;
use super::{APPENDED, ZEROS};

/// The type is at fault, and not the value, so this is a bug in the program.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Unfit(Box<str>);

impl ser::Error for Unfit {
    #[cold]
    fn custom<T: std::fmt::Display>(why: T) -> Self {
        Self(why.to_string().into())
    }
}

type Written = Result<(), Unfit>;

#[inline]
pub(super) fn write<T: Serialize + ?Sized, S: Sink>(value: &T, sink: S) -> S {
    let mut writer = Writer { sink, bits: 0 };
    if let Err(why) = value.serialize(&mut writer) {
        panic!("cannot encode {}: {why}", std::any::type_name::<T>());
    }
    writer.sink
}

struct Writer<S> {
    sink: S,
    /// Zero if all is zero that was written since the current field began.
    bits: u64,
}

impl<S: Sink> Writer<S> {
    #[inline]
    fn byte(&mut self, byte: u8) -> Written {
        self.bits |= u64::from(byte);
        self.sink.push(byte);
        Ok(())
    }

    #[inline]
    fn unsigned(&mut self, number: u64) -> Written {
        self.bits |= number;
        self.sink.varint(number);
        Ok(())
    }

    #[inline]
    fn signed(&mut self, number: i64) -> Written {
        self.unsigned(((number << 1) ^ (number >> 63)) as u64)
    }

    #[inline]
    fn counted(&mut self, length: Option<usize>) -> Result<&mut Self, Unfit> {
        let unknown = || ser::Error::custom("a sequence or a map must know its length");
        self.unsigned(length.ok_or_else(unknown)? as u64).map(|()| self)
    }

    /// Writes a sequence, or a map as a sequence of pairs.
    #[inline]
    fn collection<I: IntoIterator<Item: Serialize>>(&mut self, items: I) -> Written {
        let mut items = items.into_iter();
        let (least, most) = items.size_hint();
        self.counted(most.filter(|&most| most == least))?;
        if !has_random_order::<I>() {
            return items.try_for_each(|item| item.serialize(&mut *self));
        }
        let mut encoded = Vec::from_iter(items.map(|item| {
            let mut bytes = Vec::new();
            write(&item, Growing::new(&mut bytes)).finish();
            bytes
        }));
        encoded.sort_unstable();
        encoded.iter().for_each(|bytes| self.sink.extend(bytes));
        Ok(())
    }

    /// Writes a value, and says whether it is needed: whether it could not be left out.
    #[inline]
    fn field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<bool, Unfit> {
        let (before, start) = (std::mem::take(&mut self.bits), self.sink.length());
        value.serialize(&mut *self)?;
        let is_needed = self.bits != 0 || self.sink.length() - start > ZEROS.len();
        self.bits = before | u64::from(is_needed);
        Ok(is_needed)
    }

    #[inline]
    fn fields(&mut self, count: usize) -> Result<Fields<'_, S>, Unfit> {
        if count > u8::MAX.into() {
            return Err(ser::Error::custom("a struct may have 255 fields"));
        }
        let start = self.sink.length();
        self.sink.push(0);
        Ok(Fields { writer: self, start, seen: 0, needed: 0, end: start + 1 })
    }
}

macro_rules! write_as {
    ($($method:ident($type:ty) => $how:ident),* $(,)?) => {$(
        #[inline]
        fn $method(self, value: $type) -> Written {
            self.$how(value.into())
        }
    )*};
}

impl<'a, S: Sink> ser::Serializer for &'a mut Writer<S> {
    type Ok = ();
    type Error = Unfit;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeMap = Self;
    type SerializeStruct = Fields<'a, S>;
    type SerializeStructVariant = Fields<'a, S>;
    type SerializeTupleStruct = Fields<'a, S>;
    type SerializeTupleVariant = Fields<'a, S>;

    write_as! {
        serialize_bool(bool) => byte, serialize_u8(u8) => byte, serialize_char(char) => unsigned,
        serialize_u16(u16) => unsigned, serialize_u32(u32) => unsigned,
        serialize_u64(u64) => unsigned, serialize_i8(i8) => signed, serialize_i16(i16) => signed,
        serialize_i32(i32) => signed, serialize_i64(i64) => signed,
    }

    fn serialize_u128(self, value: u128) -> Written {
        (value as u64, (value >> 64) as u64).serialize(self)
    }

    fn serialize_i128(self, value: i128) -> Written {
        self.serialize_u128(((value << 1) ^ (value >> 127)) as u128)
    }

    fn serialize_f32(self, value: f32) -> Written {
        value.to_le_bytes().serialize(self)
    }

    fn serialize_f64(self, value: f64) -> Written {
        value.to_le_bytes().serialize(self)
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Written {
        self.serialize_bytes(text.as_bytes())
    }

    #[inline]
    fn serialize_bytes(self, bytes: &[u8]) -> Written {
        self.unsigned(bytes.len() as u64).map(|()| self.sink.extend(bytes))
    }

    #[inline]
    fn serialize_none(self) -> Written {
        self.byte(0)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Written {
        self.byte(1).and_then(|()| value.serialize(self))
    }

    fn serialize_unit(self) -> Written {
        Ok(())
    }

    /// As a struct with no fields yet.
    fn serialize_unit_struct(self, _: &str) -> Written {
        self.byte(0)
    }

    #[inline]
    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Written {
        self.unsigned(index.into())
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, value: &T) -> Written {
        if name != APPENDED {
            return value.serialize(self);
        }
        let start = self.sink.length();
        if !self.field(value)? {
            self.sink.truncate(start);
        }
        Ok(())
    }

    #[inline]
    fn serialize_newtype_variant<T>(self, _: &str, index: u32, _: &str, value: &T) -> Written
    where
        T: Serialize + ?Sized,
    {
        self.unsigned(index.into()).and_then(|()| value.serialize(self))
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Self, Unfit> {
        self.counted(length)
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Self, Unfit> {
        self.counted(length)
    }

    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Written {
        self.collection(items)
    }

    #[inline]
    fn collect_map<K, V, I>(self, pairs: I) -> Written
    where
        K: Serialize,
        V: Serialize,
        I: IntoIterator<Item = (K, V)>,
    {
        self.collection(pairs)
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Self, Unfit> {
        Ok(self)
    }

    #[inline]
    fn serialize_struct(self, _: &str, count: usize) -> Result<Fields<'a, S>, Unfit> {
        self.fields(count)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, count: usize) -> Result<Fields<'a, S>, Unfit> {
        self.fields(count)
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        _: &str,
        index: u32,
        _: &str,
        count: usize,
    ) -> Result<Fields<'a, S>, Unfit> {
        self.unsigned(index.into()).and_then(|()| self.fields(count))
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        _: &str,
        index: u32,
        _: &str,
        count: usize,
    ) -> Result<Fields<'a, S>, Unfit> {
        self.unsigned(index.into()).and_then(|()| self.fields(count))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! end_to_end {
    ($($trait:ident: $($method:ident),+;)*) => {$(
        impl<S: Sink> ser::$trait for &mut Writer<S> {
            type Ok = ();
            type Error = Unfit;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Written {
                value.serialize(&mut **self)
            })+

            #[inline]
            fn end(self) -> Written {
                Ok(())
            }
        }
    )*};
}

end_to_end! {
    SerializeSeq: serialize_element;
    SerializeTuple: serialize_element;
    SerializeMap: serialize_key, serialize_value;
}

/// A struct that is being written.
struct Fields<'a, S> {
    writer: &'a mut Writer<S>,
    /// Where its count goes.
    start: usize,
    seen: u8,
    /// How many fields there are up to the last that is not zero, and where that one ends.
    needed: u8,
    end: usize,
}

macro_rules! counted_fields {
    ($($trait:ident($($name:ty)?);)*) => {$(
        impl<S: Sink> ser::$trait for Fields<'_, S> {
            type Ok = ();
            type Error = Unfit;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Written {
                self.seen += 1;
                if self.writer.field(value)? {
                    (self.needed, self.end) = (self.seen, self.writer.sink.length());
                }
                Ok(())
            }

            $(fn skip_field(&mut self, name: $name) -> Written {
                let why = "fields have no names here, so remove `skip_serializing_if` from";
                Err(ser::Error::custom(format_args!("{why} `{name}`")))
            })?

            #[inline]
            fn end(self) -> Written {
                if self.needed < self.seen {
                    self.writer.sink.truncate(self.end);
                }
                if self.needed > 0 {
                    self.writer.sink.set(self.start, self.needed);
                }
                Ok(())
            }
        }
    )*};
}

counted_fields! {
    SerializeStruct(&'static str);
    SerializeStructVariant(&'static str);
    SerializeTupleStruct();
    SerializeTupleVariant();
}
