//! Charges request and response bodies to their connection, for as long as they are in memory.

use std::sync::Arc;

use axum::body::Body;
use axum::http::{Extensions, Method};
use axum::response::{IntoResponse, Response};
use bursa_budget::{ConnectionMemory, Encoders, MemoryClass, Reservation};
use bursa_client::Client;
use bursa_protocol::{Event, RecordKind, Reference};
use bytes::Bytes;
use http_body::Body as _;
use serde::Serialize;

use crate::Problem;
use crate::json::create_json_response;

/// A smaller response counts as one of the connection's fixed buffers. Over HTTP/2, the server charges it.
pub const CHARGED_RESPONSE_BYTES_MIN: usize = 16 << 10;

/// The most that one record of a page takes without details: decoded, and as up to two JSON objects.
const RECORD_BYTES: usize = 608;

/// What details add to a JSON object, besides the text of the reference.
const DETAIL_FIELD_BYTES: usize = 112;

/// JSON writes a control character as `\u0001`.
const ESCAPE_BYTES: usize = 5;

/// A longer page reserves its memory only once it is known to have more records than this. Readers
/// that are caught up, or whose shard has no leader, then hold little.
const SHORT_PAGE_LENGTH: u32 = 1024;

/// Such a page does not wait for the encoders.
const TINY_PAGE_BYTES_MAX: usize = 128 * RECORD_BYTES;

/// The records of a page, with the memory that they and their encoding may take.
pub(crate) struct ReservedPage<T> {
    content: T,
    reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct PageSize {
    record_count: usize,
    bytes: usize,
}

/// Marks a response whose body holds its own reservation.
#[derive(Clone)]
struct Charged;

pub(crate) struct ChargedBytes<T> {
    bytes: T,
    reservation: Reservation,
}

impl<T: AsRef<[u8]> + Send + 'static> ChargedBytes<T> {
    pub fn wrap(bytes: T, reservation: Reservation) -> Bytes {
        reservation.get_connection().download.add_message();
        Bytes::from_owner(Self { bytes, reservation })
    }
}

impl<T> Drop for ChargedBytes<T> {
    fn drop(&mut self) {
        self.reservation.get_connection().download.remove_message();
    }
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for ChargedBytes<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

pub(crate) fn get_memory(extensions: &Extensions) -> Arc<ConnectionMemory> {
    Arc::clone(extensions.get().expect("serve_request adds the connection's memory"))
}

pub(crate) async fn reserve_memory(
    memory: &Arc<ConnectionMemory>,
    class: MemoryClass,
    bytes: usize,
) -> Result<Reservation, Problem> {
    memory.reserve(class, bytes).await.ok_or_else(create_shortage_problem)
}

pub(crate) fn create_shortage_problem() -> Problem {
    Problem::unavailable("the node has no memory free for a request of this size")
}

pub(crate) fn measure_events<'a>(events: impl IntoIterator<Item = &'a Event>) -> PageSize {
    let mut size = PageSize::default();
    for Event { record, details, .. } in events {
        size.record_count += 1;
        size.bytes += RECORD_BYTES;
        if !details.is_empty() {
            let text = details.reference.as_ref().map_or("", Reference::as_str);
            let is_escaped = |&byte: &u8| byte < b' ' || byte == b'"' || byte == b'\\';
            let text_bytes = text.len() + ESCAPE_BYTES * text.bytes().filter(is_escaped).count();
            let object_count = if record.kind == RecordKind::Local { 2 } else { 1 };
            size.bytes += object_count * (DETAIL_FIELD_BYTES + text_bytes);
        }
    }
    size
}

/// Returns the client for the reads of [`read_page`], which charges their memory to a stalled shard.
pub(crate) fn create_page_client(client: &Client, limit: u32) -> Client {
    create_planned_page_client(client, limit.min(SHORT_PAGE_LENGTH))
}

/// The same for [`read_planned_page`].
pub(crate) fn create_planned_page_client(client: &Client, length: u32) -> Client {
    client.with_held_memory(MemoryClass::Page, length as usize * RECORD_BYTES)
}

/// The same for a request whose body has `reservation`.
pub(crate) fn create_body_client(client: &Client, reservation: &Reservation) -> Client {
    client.with_held_memory(MemoryClass::Request, reservation.get_bytes())
}

/// Calls `read` with a limit of at most `limit`.
pub(crate) async fn read_page<T, Read: Future<Output = Result<T, Problem>>>(
    memory: &Arc<ConnectionMemory>,
    limit: u32,
    read: impl Fn(u32) -> Read,
    measure_page: impl Fn(&T) -> PageSize,
) -> Result<ReservedPage<T>, Problem> {
    let mut length = limit.min(SHORT_PAGE_LENGTH);
    loop {
        let page = read_planned_page(memory, length, || read(length), &measure_page).await?;
        if length == limit || measure_page(&page.content).record_count < length as usize {
            return Ok(page);
        }
        length = limit;
    }
}

/// Calls `read`, which returns at most `length` records. If their details need more memory than is
/// free, it reads them again later, since pages that waited with memory could block each other.
pub(crate) async fn read_planned_page<T, Read: Future<Output = Result<T, Problem>>>(
    memory: &Arc<ConnectionMemory>,
    length: u32,
    read: impl Fn() -> Read,
    measure_page: impl Fn(&T) -> PageSize,
) -> Result<ReservedPage<T>, Problem> {
    let mut bytes = length as usize * RECORD_BYTES;
    loop {
        let mut reservation = reserve_memory(memory, MemoryClass::Page, bytes).await?;
        let content = read().await?;
        bytes = measure_page(&content).bytes;
        if let Some(added_bytes @ 1..) = bytes.checked_sub(reservation.get_bytes()) {
            let Some(added) = memory.try_reserve(MemoryClass::Page, added_bytes) else { continue };
            reservation.merge(added);
        }
        reservation.resize(bytes);
        return Ok(ReservedPage { content, reservation });
    }
}

impl<T: Send + 'static> ReservedPage<T> {
    pub fn get_content(&self) -> &T {
        &self.content
    }

    /// Returns bytes that hold their reservation until they are sent.
    pub async fn encode_bytes(
        self,
        encoders: &Encoders,
        encode: impl FnOnce(T, &mut Vec<u8>) + Send + 'static,
    ) -> Bytes {
        let (bytes, reservation) = self.encode_content(encoders, encode).await;
        wrap_page(bytes, reservation)
    }

    async fn encode_content(
        self,
        encoders: &Encoders,
        encode: impl FnOnce(T, &mut Vec<u8>) + Send + 'static,
    ) -> (Vec<u8>, Reservation) {
        let Self { content, reservation } = self;
        let is_tiny = reservation.get_bytes() <= TINY_PAGE_BYTES_MAX;
        // Most pages take under half of their reservation, and to shrink by more would copy them.
        let capacity = reservation.get_bytes() >> u32::from(is_tiny);
        let job = move || {
            let mut bytes = Vec::with_capacity(capacity);
            encode(content, &mut bytes);
            bytes.shrink_to_fit();
            (bytes, reservation)
        };
        if is_tiny { job() } else { Box::pin(encoders.run_job(job)).await }
    }

    pub async fn encode_json<View: Serialize>(
        self,
        encoders: &Encoders,
        create_view: impl FnOnce(T) -> View + Send + 'static,
    ) -> Response {
        let encode = |content, output: &mut Vec<u8>| {
            serde_json::to_writer(output, &create_view(content))
                .expect("writing to a Vec cannot fail");
        };
        self.write_json(encoders, encode).await
    }

    pub async fn write_json(
        self,
        encoders: &Encoders,
        encode: impl FnOnce(T, &mut Vec<u8>) + Send + 'static,
    ) -> Response {
        let (bytes, reservation) = self.encode_content(encoders, encode).await;
        if bytes.len() < CHARGED_RESPONSE_BYTES_MIN {
            return create_json_response(bytes);
        }
        let mut response = create_json_response(wrap_page(bytes, reservation));
        response.extensions_mut().insert(Charged);
        response
    }
}

fn wrap_page(bytes: Vec<u8>, mut reservation: Reservation) -> Bytes {
    reservation.resize(bytes.capacity());
    ChargedBytes::wrap(bytes, reservation)
}

/// Charges a complete body until it is sent. Only the answer to a `GET` can be refused instead,
/// since any other has changed something, and had its memory reserved with the request.
pub(crate) async fn charge_response(
    response: Response,
    method: Method,
    memory: &Arc<ConnectionMemory>,
) -> Response {
    let length = response.body().size_hint().exact().unwrap_or(0) as usize;
    if length < CHARGED_RESPONSE_BYTES_MIN || response.extensions().get::<Charged>().is_some() {
        return response;
    }
    let reservation = match method {
        Method::GET => memory.try_reserve(MemoryClass::Page, length),
        _ => Some(memory.force_reserve(length)),
    };
    let Some(reservation) = reservation else { return create_shortage_problem().into_response() };
    let (parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, length).await.expect("the body is in memory");
    Response::from_parts(parts, Body::from(ChargedBytes::wrap(bytes, reservation)))
}

#[cfg(test)]
mod tests {
    use bursa_budget::MemoryBudget;
    use bursa_protocol::{Details, Record, SHARD_COUNT_MAX, Stamp};

    use super::*;
    use crate::routes::events::create_views;

    #[tokio::test]
    async fn the_reservation_of_a_page_covers_its_escaped_references() {
        let details = Details {
            reference: "\u{1}".repeat(64).parse().ok(),
            refund_of: Some(uuid::Uuid::max()),
            ..Details::NONE
        };
        let record = Record::new(RecordKind::Local, 1, 2);
        let events = vec![Event { index: 0, stamp: Stamp::default(), record, details }; 2000];
        let memory = MemoryBudget::new(256 << 20).add_connection();
        let read = async |limit| Ok(events[..events.len().min(limit as usize)].to_vec());
        let page = read_page(&memory, 4000, read, |page: &Vec<_>| measure_events(page)).await;
        let views = Vec::from_iter(
            page.as_ref()
                .ok()
                .unwrap()
                .content
                .iter()
                .copied()
                .flat_map(|it| create_views(SHARD_COUNT_MAX - 1, it)),
        );
        assert_eq!(views.len(), 4000);
        let json_bytes = serde_json::to_vec(&views).unwrap().len();
        assert!(memory.get_held_bytes() >= json_bytes, "the JSON has {json_bytes} bytes");
    }
}
