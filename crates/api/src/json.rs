//! JSON representations that serde's defaults do not provide. None allocates per value.

use std::fmt;
use std::marker::PhantomData;

use axum::body::Body;
use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bursa_protocol::{BATCH_LENGTH_MAX, parse_digits};
use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

/// Covers an account or a result, so that the buffer does not grow.
const VIEW_BYTES_ESTIMATE: usize = 256;

/// For the views of frequent requests. `axum::Json` writes to a slower buffer, which must grow.
pub(crate) struct JsonResponse<View>(pub View);

impl<View: Serialize> IntoResponse for JsonResponse<View> {
    fn into_response(self) -> Response {
        let mut body = Vec::with_capacity(VIEW_BYTES_ESTIMATE);
        serde_json::to_writer(&mut body, &self.0).expect("writing to a Vec cannot fail");
        create_json_response(body)
    }
}

pub(crate) fn create_json_response(body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

/// An amount in minor units, as a decimal string. JSON numbers lose precision above 2^53 in many
/// parsers.
#[derive(Clone, Copy, Debug, Default, ToSchema)]
#[schema(as = Amount, value_type = String, pattern = "^-?[0-9]+$")]
pub struct Decimal(pub i128);

impl From<u64> for Decimal {
    fn from(amount: u64) -> Self {
        Self(amount.into())
    }
}

impl Serialize for Decimal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

/// For a field that may be absent, but not null.
pub fn deserialize_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// An amount in a request: a decimal string or an integer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AmountInput(pub u64);

impl<'de> Deserialize<'de> for AmountInput {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AmountVisitor).map(Self)
    }
}

struct AmountVisitor;

impl Visitor<'_> for AmountVisitor {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "minor units from 0 to {}, as an integer or a string of digits", u64::MAX)
    }

    fn visit_u64<E: Error>(self, amount: u64) -> Result<u64, E> {
        Ok(amount)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<u64, E> {
        parse_digits(text).ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }
}

/// Accepts only a JSON object. A derived struct would also accept an array of its fields.
pub(crate) struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ObjectVisitor(PhantomData)).map(Self)
    }
}

struct ObjectVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<T, A::Error> {
        T::deserialize(MapAccessDeserializer::new(map))
    }
}

/// An array that is refused as soon as it exceeds `LENGTH_MAX`.
#[derive(Serialize)]
#[serde(transparent)]
pub(crate) struct Batch<T, const LENGTH_MAX: usize = BATCH_LENGTH_MAX>(pub Vec<T>);

impl<'de, T: Deserialize<'de>, const LENGTH_MAX: usize> Deserialize<'de> for Batch<T, LENGTH_MAX> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(BatchVisitor::<T, LENGTH_MAX>(PhantomData)).map(Self)
    }
}

struct BatchVisitor<T, const LENGTH_MAX: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const LENGTH_MAX: usize> Visitor<'de>
    for BatchVisitor<T, LENGTH_MAX>
{
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "an array of at most {LENGTH_MAX} items")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = sequence.next_element()? {
            if items.len() == LENGTH_MAX {
                return Err(A::Error::custom(format_args!("more than {LENGTH_MAX} items")));
            }
            items.push(item);
        }
        Ok(items)
    }
}
