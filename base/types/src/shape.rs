//! The shape of a type, as its decoder sees it. Bytes alone cannot show that two fields of one type
//! have changed places, nor that a variant is gone of which nobody kept an example.
//!
//! The type is decoded from made-up values, once for each variant of each enum within it.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

/// A line for each plain value within a type: the way to it, and its kind, as in
/// `0=Write 2.mutations [] 1.if_version ? u64`. A type that has only grown has all its old lines.
pub type Shape = BTreeSet<String>;

/// A decoder that refuses empty bytes is offered longer ones, up to this.
const BYTES_MAX: usize = 64;
/// A variant that holds such an enum is never stored, and so has no lines.
const NO_VARIANTS: &str = "an enum has no variants";

pub fn of<T: DeserializeOwned>() -> Shape {
    let mut tracer = Tracer { plans: vec![Plan::new()], ..Tracer::default() };
    while let Some(plan) = tracer.plans.pop() {
        tracer.plan = plan;
        while let Err(why) = T::deserialize(&mut tracer) {
            if why.to_string() == NO_VARIANTS {
                break;
            }
            let length = tracer.lengths.entry(tracer.last_bytes.clone()).or_default();
            *length += 1;
            assert!(*length <= BYTES_MAX, "cannot make up a {}: {why}", type_name::<T>());
        }
    }
    tracer.lines
}

/// Which variant to take, by the way to its enum. It is the first unless this says otherwise.
type Plan = BTreeMap<String, usize>;

#[derive(Default)]
struct Tracer {
    lines: Shape,
    plan: Plan,
    plans: Vec<Plan>,
    enums_met: BTreeSet<String>,
    /// The way to the current value.
    path: String,
    /// The types of the options, sequences, maps and enums on that way.
    enclosing: Vec<&'static str>,
    /// How many bytes to make up, by the way to them, and the last such way that was taken.
    lengths: BTreeMap<String, usize>,
    last_bytes: String,
}

impl Tracer {
    fn plain(&mut self, kind: &str) {
        self.lines.insert(format!("{}{kind}", self.path));
    }

    fn step<R>(&mut self, step: &str, then: impl FnOnce(&mut Self) -> R) -> R {
        let length = self.path.len();
        self.path.extend([step, " "]);
        let result = then(self);
        self.path.truncate(length);
        result
    }

    /// `then` is told whether this `T` is within another, and so must be as small as it can be.
    fn enclose<T, R>(&mut self, then: impl FnOnce(&mut Self, bool) -> R) -> R {
        let is_recursive = self.enclosing.contains(&type_name::<T>());
        self.enclosing.push(type_name::<T>());
        let result = then(self, is_recursive);
        self.enclosing.pop();
        result
    }

    fn parts(&mut self, steps: impl IntoIterator<Item = String>) -> Parts<'_> {
        Parts { steps: Vec::from_iter(steps).into_iter(), tracer: self }
    }
}

type Traced<'de, V> = Result<<V as Visitor<'de>>::Value, Error>;

macro_rules! plain {
    ($($method:ident => $visit:ident($($value:expr)?) $kind:literal),* $(,)?) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
            self.plain($kind);
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Tracer {
    type Error = Error;

    plain! {
        deserialize_bool => visit_bool(true) "bool", deserialize_char => visit_char('a') "char",
        deserialize_u8 => visit_u8(1) "u8", deserialize_i8 => visit_i8(1) "i8",
        deserialize_u16 => visit_u16(1) "u16", deserialize_i16 => visit_i16(1) "i16",
        deserialize_u32 => visit_u32(1) "u32", deserialize_i32 => visit_i32(1) "i32",
        deserialize_u64 => visit_u64(1) "u64", deserialize_i64 => visit_i64(1) "i64",
        deserialize_u128 => visit_u128(1) "u128", deserialize_i128 => visit_i128(1) "i128",
        deserialize_f32 => visit_f32(1.0) "f32", deserialize_f64 => visit_f64(1.0) "f64",
        deserialize_str => visit_borrowed_str("") "text", deserialize_unit => visit_unit() "()",
        deserialize_string => visit_borrowed_str("") "text", deserialize_any => visit_unit() "any",
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.plain("bytes");
        self.last_bytes = self.path.clone();
        let length = self.lengths.get(&self.path).copied().unwrap_or(0);
        visitor.visit_borrowed_bytes(&[0; BYTES_MAX][..length])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.enclose::<V::Value, _>(|tracer, is_recursive| match is_recursive {
            true => visitor.visit_none(),
            false => tracer.step("?", |tracer| visitor.visit_some(tracer)),
        })
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Traced<'de, V> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Traced<'de, V> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.enclose::<V::Value, _>(|tracer, is_recursive| {
            visitor.visit_seq(tracer.parts((!is_recursive).then(|| "[]".into())))
        })
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.enclose::<V::Value, _>(|tracer, is_recursive| {
            visitor.visit_map(tracer.parts((!is_recursive).then(|| "{key}".into())))
        })
    }

    /// A tuple cannot grow, so its length is in each of its lines.
    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Traced<'de, V> {
        let is_array = type_name::<V::Value>().starts_with('[');
        let step =
            |index| if is_array { format!("[{length}]") } else { format!("{index}/{length}") };
        visitor.visit_seq(self.parts((0..length).map(step)))
    }

    fn deserialize_tuple_struct<V>(self, _: &str, count: usize, visitor: V) -> Traced<'de, V>
    where
        V: Visitor<'de>,
    {
        visitor.visit_seq(self.parts((0..count).map(|index| format!("{index}."))))
    }

    fn deserialize_struct<V>(self, _: &str, names: &[&str], visitor: V) -> Traced<'de, V>
    where
        V: Visitor<'de>,
    {
        visitor.visit_seq(self.parts(names.iter().enumerate().map(|(at, it)| format!("{at}.{it}"))))
    }

    fn deserialize_enum<V>(self, _: &str, names: &[&str], visitor: V) -> Traced<'de, V>
    where
        V: Visitor<'de>,
    {
        self.enclose::<V::Value, _>(|tracer, is_recursive| {
            if !is_recursive && tracer.enums_met.insert(tracer.path.clone()) {
                for index in 1..names.len() {
                    let mut plan = tracer.plan.clone();
                    plan.insert(tracer.path.clone(), index);
                    tracer.plans.push(plan);
                }
            }
            let index = tracer.plan.get(&tracer.path).copied().unwrap_or(0);
            let Some(name) = names.get(index) else { return Err(de::Error::custom(NO_VARIANTS)) };
            tracer.step(&format!("{index}={name}"), |it| visitor.visit_enum(Variant(it, index)))
        })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Parts<'a> {
    tracer: &'a mut Tracer,
    steps: std::vec::IntoIter<String>,
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<T>(&mut self, seed: T) -> Result<Option<T::Value>, Error>
    where
        T: DeserializeSeed<'de>,
    {
        let step = self.steps.next();
        step.map(|step| self.tracer.step(&step, |tracer| seed.deserialize(tracer))).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, to: T) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, to)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        self.tracer.step("{value}", |tracer| seed.deserialize(tracer))
    }
}

struct Variant<'a>(&'a mut Tracer, usize);

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.1 as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.0.plain("()");
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Traced<'de, V> {
        de::Deserializer::deserialize_tuple_struct(self.0, "", count, visitor)
    }

    fn struct_variant<V>(self, names: &'static [&'static str], visitor: V) -> Traced<'de, V>
    where
        V: Visitor<'de>,
    {
        de::Deserializer::deserialize_struct(self.0, "", names, visitor)
    }
}
