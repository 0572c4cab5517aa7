//! The reading of request bodies within the size, memory and time limits.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use curlew_api::{JSON, MAX_BODY_BYTES, ProblemKind, XML};
use http_body_util::{BodyExt, Limited};
use mime::Mime;
use tokio::sync::OwnedSemaphorePermit;

use crate::Limits;
use crate::error::ApiError;
use crate::quota::Quota;

/// The highest result of [`estimate_parsed_bytes`] for one body.
const MAX_PARSED_BYTES: usize = 8 * MAX_BODY_BYTES;
/// A unit of the quota is this much memory. A byte of a body is one unit, since its parsed copy takes another byte.
const BYTES_PER_UNIT: usize = 2;
/// So much memory of parsed values is bounded by the number of requests.
const UNCOUNTED_PARSED_BYTES: usize = 4 << 10;

type ReservedBytes = (Vec<u8>, OwnedSemaphorePermit);

pub(crate) struct BodyReader {
    memory: Quota,
    timeout: Duration,
}

/// A complete request body, which counts toward the memory limit until it is dropped.
pub(crate) struct JsonBody {
    pub text: String,
    _permit: OwnedSemaphorePermit,
}

/// A body that is ISO 20022 messages in any encoding. It counts toward the same limit.
pub(crate) struct XmlBody {
    pub bytes: Vec<u8>,
    /// The `charset` parameter of the content type.
    pub charset: Option<String>,
    _permit: OwnedSemaphorePermit,
}

/// The body of a request that takes payments.
pub(crate) enum PaymentBody {
    Json(JsonBody),
    Xml(XmlBody),
}

impl BodyReader {
    pub fn new(limits: &Limits) -> Self {
        let memory = Quota::new("bytes of request bodies", limits.buffered_body_bytes);
        Self { memory, timeout: limits.body_timeout }
    }

    pub async fn read_json(&self, request: Request) -> Result<JsonBody, ApiError> {
        if !has_content_type(&request, JSON) {
            let detail = format!("expected `Content-Type: {JSON}`");
            return Err(ApiError::new(ProblemKind::UnsupportedMediaType, detail));
        }
        let (bytes, mut _permit) = self.read_frames(request.into_body()).await?;
        let parsed_bytes = estimate_parsed_bytes(&bytes);
        if parsed_bytes > MAX_PARSED_BYTES {
            let detail = "the body has too many JSON values, expected fewer or smaller items";
            return Err(ApiError::new(ProblemKind::TooLarge, detail));
        }
        let parsed_units = parsed_bytes.saturating_sub(UNCOUNTED_PARSED_BYTES) / BYTES_PER_UNIT;
        self.memory.grow_reservation(&mut _permit, bytes.len() + parsed_units)?;
        let text = String::from_utf8(bytes).map_err(|error| {
            ApiError::new(ProblemKind::MalformedRequest, format!("the body is not UTF-8: {error}"))
        })?;
        Ok(JsonBody { text, _permit })
    }

    pub async fn read_payments(&self, request: Request) -> Result<PaymentBody, ApiError> {
        if has_content_type(&request, JSON) {
            return self.read_json(request).await.map(PaymentBody::Json);
        } else if ![XML, "text/xml"].into_iter().any(|it| has_content_type(&request, it)) {
            let detail = format!("expected `Content-Type: {JSON}`, or `{XML}` for ISO 20022");
            return Err(ApiError::new(ProblemKind::UnsupportedMediaType, detail));
        }
        let charset = parse_charset(&request);
        let (bytes, _permit) = self.read_frames(request.into_body()).await?;
        Ok(PaymentBody::Xml(XmlBody { bytes, charset: charset?, _permit }))
    }

    /// Counts `byte_count` bytes that a request derives from its body toward the same limit.
    pub fn reserve_derived_bytes(
        &self,
        byte_count: usize,
    ) -> Result<OwnedSemaphorePermit, ApiError> {
        self.memory.reserve_with_headroom(byte_count / BYTES_PER_UNIT)
    }

    /// Discards the body of `request` in the background, within the size and time limits. An unread body
    /// would close an HTTP/1.1 connection, and reset the client's upload with HTTP/2.
    pub fn discard_body(&self, request: Request) {
        let mut body = Limited::new(request.into_body(), MAX_BODY_BYTES);
        let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
        tokio::spawn(tokio::time::timeout(self.timeout, discard));
    }

    async fn read_frames(&self, mut body: Body) -> Result<ReservedBytes, ApiError> {
        let expected_length = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut permit = self.memory.reserve_units(0)?;
        self.reserve_memory(&mut permit, expected_length)?;
        let mut bytes = Vec::with_capacity(expected_length);
        let create_timeout_error = |_| {
            let detail = format!("no byte of the body has arrived for {:?}", self.timeout);
            ApiError::new(ProblemKind::RequestTimeout, detail)
        };
        while let Some(frame) =
            tokio::time::timeout(self.timeout, body.frame()).await.map_err(create_timeout_error)?
        {
            let frame = frame.map_err(|error| {
                ApiError::new(ProblemKind::MalformedRequest, format!("unreadable body: {error}"))
            })?;
            let chunk = frame.into_data().unwrap_or_default();
            self.reserve_memory(&mut permit, bytes.len() + chunk.len())?;
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes, permit))
    }

    fn reserve_memory(
        &self,
        permit: &mut OwnedSemaphorePermit,
        length: usize,
    ) -> Result<(), ApiError> {
        if length > MAX_BODY_BYTES {
            let detail = format!("the body exceeds {MAX_BODY_BYTES} bytes");
            return Err(ApiError::new(ProblemKind::TooLarge, detail));
        }
        self.memory.grow_reservation(permit, length)
    }
}

impl JsonBody {
    /// Frees the text, and returns the reservation for the values that were parsed from it.
    pub fn into_permit(self) -> OwnedSemaphorePermit {
        self._permit
    }
}

impl PaymentBody {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Json(body) => body.text.len(),
            Self::Xml(body) => body.bytes.len(),
        }
    }
}

/// Estimates the memory of the values of `json`, without their text. An empty string takes 8 times its 3 bytes,
/// and an object in a certificate up to 80 times its own.
fn estimate_parsed_bytes(json: &[u8]) -> usize {
    let get_cost = |byte: &u8| {
        32 * u32::from(*byte == b',')
            + 128 * u32::from(*byte == b'[')
            + 640 * u32::from(*byte == b'{')
    };
    json.chunks(1 << 16).map(|chunk| chunk.iter().map(get_cost).sum::<u32>() as usize).sum()
}

fn parse_charset(request: &Request) -> Result<Option<String>, ApiError> {
    let value = request.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let media_type = value.unwrap_or_default().parse::<Mime>().map_err(|error| {
        ApiError::new(ProblemKind::UnsupportedMediaType, format!("Content-Type: {error}"))
    })?;
    Ok(media_type.get_param(mime::CHARSET).map(|charset| charset.to_string()))
}

fn has_content_type(request: &Request, media_type: &str) -> bool {
    let value = request.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    value.is_some_and(|value| is_media_type(value, media_type))
}

/// Whether `header_value` names `media_type`, with any parameters.
pub(crate) fn is_media_type(header_value: &str, media_type: &str) -> bool {
    header_value.split(';').next().is_some_and(|name| name.trim().eq_ignore_ascii_case(media_type))
}
