//! HTTP/1 or HTTP/2 on one client connection, whichever its first bytes are.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::Request;
use axum::http::{StatusCode, Version};
use axum::response::IntoResponse;
use bursa_api::{Api, Problem, ShedRead};
use bursa_budget::{ConnectionMemory, MemoryClass, Reservation};
use bursa_protocol::wire::UPGRADE_PATH;
use futures::{FutureExt, future};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;

use super::request_body::{BodyHeaders, RequestBody};
use super::stream_budget::{StreamBudget, charge_response};
use super::stream_executor::StreamExecutor;
use crate::connection_table::Connection;
use crate::gated_future::GatedFuture;

/// Limits the size of a request's head. No budget covers it.
const HTTP_BUFFER_BYTES: usize = 32 << 10;

/// With more shards, a cursor of the event feed may need a head of twice that size.
const SHORT_CURSOR_SHARD_COUNT_MAX: u32 = 2048;

/// A connection is idle if no request begins in one such interval. hyper's own timeouts would cost
/// a timer per request, and cover neither the first bytes nor HTTP/2.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// A closing connection that transfers less in such an interval is dropped. The pings and
/// acknowledgements of an idle HTTP/2 client stay below it, at up to one per second.
const CLOSING_PROGRESS_BYTES_MIN: u64 = 8 << 10;

const STREAM_COUNT_MAX: u32 = 256;

/// With this many open, the client probably holds further requests back. The others are on their way.
const CROWDED_STREAM_COUNT_MIN: usize = STREAM_COUNT_MAX as usize * 3 / 4;

/// A longer head of a stream is charged, since a connection can have `STREAM_COUNT_MAX` of them.
const UNCHARGED_HEAD_BYTES_MAX: usize = 2 << 10;

/// The bytes of request bodies that no handler has read yet. No budget covers them.
const CONNECTION_WINDOW_BYTES: u32 = 512 << 10;
const STREAM_WINDOW_BYTES: u32 = 128 << 10;

pub async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: &Arc<Connection>,
    api: Api,
    mut shutdown: watch::Receiver<()>,
) -> anyhow::Result<()> {
    let has_long_cursors = api.get_shard_count() > SHORT_CURSOR_SHARD_COUNT_MAX;
    let head_bytes_max = HTTP_BUFFER_BYTES << u32::from(has_long_cursors);
    let executor = &StreamExecutor::default();
    let builder = create_builder(executor.clone(), head_bytes_max);
    let [has_request, has_recent_request] = &<[AtomicBool; 2]>::default();
    let memory = connection.get_memory();
    let stream_budget = &StreamBudget::new(Arc::clone(&memory));
    let service = service_fn(move |request: Request<_>| {
        has_request.store(true, Ordering::Relaxed);
        has_recent_request.store(true, Ordering::Relaxed);
        if request.version() < Version::HTTP_11 {
            connection.resets_unless_shut_down.store(true, Ordering::Relaxed);
        }
        let body_headers = BodyHeaders::new(&request);
        let budget = (request.version() == Version::HTTP_2).then(|| Arc::clone(stream_budget));
        memory.is_multiplexed.store(budget.is_some(), Ordering::Relaxed);
        let mut request = request.map(|body| RequestBody::wrap(body, connection, budget.as_ref()));
        if request.uri().path() == UPGRADE_PATH {
            request.extensions_mut().insert(Arc::clone(connection));
        }
        let response = match admit_head(&request, head_bytes_max, &memory) {
            Ok(_)
                if budget
                    .as_ref()
                    .is_some_and(|it| !it.admit_request(executor.get_task_count())) =>
            {
                memory.turns.record_refusal();
                let detail = "the node has no memory free for another open request of this token";
                future::ready(Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail).into_response())
                    .boxed()
            }
            Ok(None) => api.serve_request(request, &memory),
            Ok(reservation) => {
                api.serve_request(request, &memory).inspect(|_| drop(reservation)).boxed()
            }
            Err(problem) => future::ready(problem.into_response()).boxed(),
        };
        if memory.turns.take_refusal() {
            executor.finish_next_inline();
        }
        let connection = Arc::clone(connection);
        response.map(move |response| {
            if response.extensions().get::<ShedRead>().is_some() {
                connection.has_shed_read.store(true, Ordering::Relaxed);
            }
            charge_response(body_headers.mark_response(response), budget.as_ref())
        })
    });
    let wait_for_close = GatedFuture::new(async {
        tokio::select! {
            _ = shutdown.changed() => {}
            () = wait_for_interval(|| !has_recent_request.swap(false, Ordering::Relaxed)) => {}
        }
    });
    let mut serve = pin!(builder.serve_connection_with_upgrades(TokioIo::new(stream), service));
    let memory = connection.get_memory();
    let serve_and_count = poll_fn(|context| {
        let result = serve.as_mut().poll(context);
        stream_budget.release_requests(executor.get_task_count());
        if let Some(count) = executor.finish_poll() {
            let poll_count = memory.turns.long_poll_count.load(Ordering::Relaxed);
            // The streams of a proxy do not show which token has the queue.
            let is_crowded = count >= poll_count + CROWDED_STREAM_COUNT_MIN;
            memory.turns.set_crowded(is_crowded && !memory.has_several_clients());
        }
        result
    });
    tokio::select! {
        biased;
        result = serve_and_count => return result.map_err(anyhow::Error::from_boxed),
        () = wait_for_close => {}
    }
    serve.as_mut().graceful_shutdown();
    // hyper would wait for the rest of a first head, or for a client that ignores the shutdown.
    tokio::select! {
        result = serve => result.map_err(anyhow::Error::from_boxed),
        () = wait_for_abandonment(connection, has_request) => Ok(()),
    }
}

async fn wait_for_abandonment(connection: &Connection, has_request: &AtomicBool) {
    let mut total_bytes = connection.get_transferred_bytes();
    wait_for_interval(|| {
        let previous_bytes =
            std::mem::replace(&mut total_bytes, connection.get_transferred_bytes());
        total_bytes - previous_bytes < CLOSING_PROGRESS_BYTES_MIN
            || !has_request.load(Ordering::Relaxed)
    })
    .await;
}

/// Returns at the end of the first `IDLE_CHECK_INTERVAL` at which `condition` holds.
async fn wait_for_interval(mut condition: impl FnMut() -> bool) {
    loop {
        tokio::time::sleep(IDLE_CHECK_INTERVAL).await;
        if condition() {
            return;
        }
    }
}

/// The limit of HTTP/1's buffer applies only to a head that is incomplete after a read.
fn admit_head<B>(
    request: &Request<B>,
    bytes_max: usize,
    memory: &Arc<ConnectionMemory>,
) -> Result<Option<Reservation>, Problem> {
    let target_bytes = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    let lines = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + 4);
    let framing_bytes = request.method().as_str().len() + "  HTTP/1.1\r\n\r\n".len();
    let head_bytes = framing_bytes + target_bytes + lines.sum::<usize>();
    if head_bytes > bytes_max {
        let detail = format!("the request's head is longer than the limit of {bytes_max} bytes");
        return Err(Problem::new(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, detail));
    }
    if head_bytes <= UNCHARGED_HEAD_BYTES_MAX || request.version() < Version::HTTP_2 {
        return Ok(None);
    }
    memory.try_reserve(MemoryClass::Request, head_bytes).map(Some).ok_or_else(|| {
        let detail = format!("the node has no memory free for a head of {head_bytes} bytes");
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail)
    })
}

fn create_builder(executor: StreamExecutor, head_bytes_max: usize) -> Builder<StreamExecutor> {
    let mut builder = Builder::new(executor);
    builder
        .http1()
        .header_read_timeout(None)
        .max_buf_size(head_bytes_max)
        // Otherwise hyper may copy a body, and release its reservation before it is sent.
        .writev(true);
    builder
        .http2()
        .max_concurrent_streams(STREAM_COUNT_MAX)
        // After a stall, every stream may have timed out. More resets in one read end the connection.
        .max_pending_accept_reset_streams(STREAM_COUNT_MAX as usize)
        .max_header_list_size(head_bytes_max as u32)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES);
    builder
}

#[cfg(test)]
mod tests {
    use bursa_budget::MemoryBudget;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::connection_table::ConnectionTable;

    /// A ping and its acknowledgement, each in a TLS record.
    const PING_BYTES: usize = 2 * (17 + 22);

    #[tokio::test(start_paused = true)]
    async fn a_download_keeps_a_closing_connection_open_but_pings_do_not() {
        let memory = MemoryBudget::new(1 << 20).add_connection();
        let slot = ConnectionTable::new(1).admit_connection(memory).await;
        let (start, has_request) = (Instant::now(), AtomicBool::new(true));
        let transfer_bytes = async {
            while start.elapsed() < 10 * IDLE_CHECK_INTERVAL {
                let is_downloading = start.elapsed() < 2 * IDLE_CHECK_INTERVAL;
                slot.record_activity(if is_downloading { 1 << 10 } else { PING_BYTES });
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            () = wait_for_abandonment(&slot.connection, &has_request) => {}
            () = transfer_bytes => {}
        }
        assert_eq!(start.elapsed(), 3 * IDLE_CHECK_INTERVAL);
    }
}
