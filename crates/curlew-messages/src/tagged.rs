//! Enums whose binary encoding has explicit tags in place of the indices of their variants.
//!
//! A variant can thus be moved, deleted or compiled conditionally without changing the encoding of
//! another. JSON has the names of the variants. See [`curlew_derive::Tagged`].

use std::fmt;

use serde::de::value::U32Deserializer;
use serde::de::{DeserializeSeed, EnumAccess, Error, Unexpected, Visitor};
use serde::ser::Impossible;
use serde::{Deserializer, Serialize, Serializer};

use crate::{ProtocolVersion, codec};

/// The tag of one variant.
pub(crate) struct Tag {
    pub(crate) number: u32,
    /// Inside [`codec::with_fields_of`] an earlier version, the variant does not decode.
    pub(crate) first_version: ProtocolVersion,
}

/// Translates between indices and tags for the derived code of one enum. `inner` is a serializer, a
/// deserializer, a visitor or an enum access. The fields of a variant bypass the adapter.
pub(crate) struct TagAdapter<T> {
    inner: T,
    /// By the index of the variant.
    tags: &'static [Tag],
}

impl<T> TagAdapter<T> {
    pub(crate) fn new(inner: T, tags: &'static [Tag]) -> Self {
        Self { inner, tags }
    }
}

macro_rules! translate_variants {
    ($($method:ident $(<$generic:ident>)? ($($argument:ident: $type:ty)?) -> $output:ident;)+) => {$(
        fn $method $(<$generic: Serialize + ?Sized>)? (
            self,
            name: &'static str,
            index: u32,
            variant: &'static str,
            $($argument: $type)?
        ) -> Result<S::$output, S::Error> {
            self.inner.$method(name, self.tags[index as usize].number, variant, $($argument)?)
        }
    )+};
}

macro_rules! reject_other_types {
    ($($output:ident: $($method:ident $(<$generic:ident>)? ($($type:ty),*))+;)+) => {$($(
        fn $method $(<$generic: Serialize + ?Sized>)? (
            self,
            $(_: $type),*
        ) -> Result<Self::$output, S::Error> {
            unreachable!("the derived code of an enum serializes only a variant")
        }
    )+)+};
}

impl<S: Serializer> Serializer for TagAdapter<S> {
    type Ok = S::Ok;
    type Error = S::Error;
    type SerializeTupleVariant = S::SerializeTupleVariant;
    type SerializeStructVariant = S::SerializeStructVariant;
    type SerializeSeq = Impossible<S::Ok, S::Error>;
    type SerializeTuple = Impossible<S::Ok, S::Error>;
    type SerializeTupleStruct = Impossible<S::Ok, S::Error>;
    type SerializeMap = Impossible<S::Ok, S::Error>;
    type SerializeStruct = Impossible<S::Ok, S::Error>;

    translate_variants! {
        serialize_unit_variant() -> Ok;
        serialize_newtype_variant<T>(value: &T) -> Ok;
        serialize_tuple_variant(length: usize) -> SerializeTupleVariant;
        serialize_struct_variant(length: usize) -> SerializeStructVariant;
    }

    reject_other_types! {
        Ok: serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8])
            serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64)
            serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64)
            serialize_f32(f32) serialize_f64(f64) serialize_none() serialize_some<T>(&T)
            serialize_unit() serialize_unit_struct(&'static str)
            serialize_newtype_struct<T>(&'static str, &T);
        SerializeSeq: serialize_seq(Option<usize>);
        SerializeTuple: serialize_tuple(usize);
        SerializeTupleStruct: serialize_tuple_struct(&'static str, usize);
        SerializeMap: serialize_map(Option<usize>);
        SerializeStruct: serialize_struct(&'static str, usize);
    }
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for TagAdapter<D> {
    type Error = D::Error;

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        match self.inner.is_human_readable() {
            true => self.inner.deserialize_enum(name, variants, visitor),
            false => {
                self.inner.deserialize_enum(name, variants, TagAdapter::new(visitor, self.tags))
            }
        }
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, D::Error> {
        unreachable!("the derived code of an enum deserializes only an enum")
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct identifier ignored_any
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for TagAdapter<V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    fn visit_enum<A: EnumAccess<'de>>(self, access: A) -> Result<V::Value, A::Error> {
        self.inner.visit_enum(TagAdapter::new(access, self.tags))
    }
}

impl<'de, A: EnumAccess<'de>> EnumAccess<'de> for TagAdapter<A> {
    type Error = A::Error;
    type Variant = A::Variant;

    fn variant_seed<V: DeserializeSeed<'de>>(
        self,
        seed: V,
    ) -> Result<(V::Value, A::Variant), A::Error> {
        let (number, content) = self.inner.variant::<u32>()?;
        let index = (self.tags.iter().position(|tag| tag.number == number))
            .filter(|&index| self.tags[index].first_version <= codec::get_field_version())
            .ok_or_else(|| {
                A::Error::invalid_value(Unexpected::Unsigned(number.into()), &"a known tag")
            })?;
        Ok((seed.deserialize(U32Deserializer::new(index as u32))?, content))
    }
}

#[cfg(test)]
mod tests {
    use curlew_derive::Tagged;
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize, Tagged)]
    #[serde(remote = "Self")]
    enum Sample {
        #[tag(7)]
        Unit,
        #[tag(0)]
        Newtype(Option<u8>),
        #[tag(200)]
        Tuple(u8, u8),
        #[tag(2, V4)]
        Struct { field: u8 },
    }

    #[test]
    fn encoding_has_the_tag_and_json_the_name() {
        for (value, bytes, json) in [
            (Sample::Unit, &[7][..], r#""Unit""#),
            (Sample::Newtype(Some(5)), &[0, 1, 5], r#"{"Newtype":5}"#),
            (Sample::Tuple(5, 6), &[200, 1, 5, 6], r#"{"Tuple":[5,6]}"#),
            (Sample::Struct { field: 5 }, &[2, 5], r#"{"Struct":{"field":5}}"#),
        ] {
            assert_eq!(codec::encode(&value), bytes);
            assert_eq!(serde_json::to_string(&value).unwrap(), json);
            assert_eq!(serde_json::from_str::<Sample>(json).unwrap(), value);
            assert_eq!(codec::decode(bytes), Ok(value));
        }
    }

    #[test]
    fn unused_tag_and_variant_of_a_later_version_do_not_decode() {
        assert!(codec::decode::<Sample>(&[1, 0]).is_err());
        let decode = || codec::decode::<Sample>(&[2, 5]);
        assert!(codec::with_fields_of(ProtocolVersion::V3, decode).is_err());
        assert!(codec::with_fields_of(ProtocolVersion::V4, decode).is_ok());
    }
}
