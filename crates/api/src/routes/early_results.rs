//! Streams the first results of a slow batch, for a client that has merged unrelated calls into it.
//! Otherwise each of them would wait for the slowest shard. See journal/client-failover.md.

use std::sync::Arc;
use std::time::Duration;

use axum::BoxError;
use axum::body::Body;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName};
use axum::response::{IntoResponse, Response};
use bursa_budget::ConnectionMemory;
use bursa_client::{ClientError, TransferOutcomes};
use bursa_protocol::{HoldAction, TransferResult};
use futures::future::{BoxFuture, Either};
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinError;
use uuid::Uuid;

use super::transfers::{ResultView, encode_results};
use crate::budget::ChargedBytes;

const MEDIA_TYPE: &str = "application/x-ndjson";

/// A faster batch gets the ordinary response, which has each result only once. This exceeds the
/// overload timeout, so that the batch gate sees a batch that is shed.
const STREAM_DELAY: Duration = Duration::from_millis(250);

type Outcomes = Result<TransferOutcomes, ClientError>;

pub(super) struct OpenBatch {
    pub submission: BoxFuture<'static, Outcomes>,
    /// From the client of `submission`.
    pub early_results: UnboundedReceiver<(u32, TransferResult)>,
}

/// Clients recognize the line by its first field.
#[derive(Serialize)]
struct EarlyLine {
    indexes: Vec<u32>,
    results: Vec<ResultView>,
}

pub(super) fn is_requested(headers: &HeaderMap) -> bool {
    headers.get(ACCEPT).and_then(|it| it.to_str().ok()).is_some_and(|it| it.contains(MEDIA_TYPE))
}

impl OpenBatch {
    /// Returns the outcomes, unless the batch is slow and has a result before them. Its response
    /// then has lines of early results, and the ordinary body last. A batch that has a result can
    /// no longer be refused.
    pub async fn wait_or_stream(
        mut self,
        ids: &[Uuid],
        action: Option<HoldAction>,
        memory: &Arc<ConnectionMemory>,
    ) -> Either<Outcomes, Response> {
        let wait_for_result = async {
            tokio::time::sleep(STREAM_DELAY).await;
            self.early_results.recv().await
        };
        let first_result = tokio::select! {
            biased;
            outcomes = &mut self.submission => return Either::Left(outcomes),
            Some(result) = wait_for_result => result,
        };
        // A client that does not read must not stall the gateway's calls.
        let submission = tokio::spawn(self.submission);
        let (ids, memory) = (Arc::<[Uuid]>::from(ids), Arc::clone(memory));
        let later_results = stream::poll_fn(move |context| self.early_results.poll_recv(context));
        let chunks = stream::iter([first_result]).chain(later_results).ready_chunks(ids.len());
        let lines = stream::unfold(Some((chunks, submission)), move |state| {
            let (ids, memory) = (Arc::clone(&ids), Arc::clone(&memory));
            async move {
                let (mut chunks, mut submission) = state?;
                let (line, state) = tokio::select! {
                    biased;
                    outcomes = &mut submission => (encode_last_line(&ids, action, outcomes), None),
                    Some(results) = chunks.next() => {
                        (Ok(encode_early_line(&ids, action, results)), Some((chunks, submission)))
                    }
                };
                let charge_line = |line: Vec<u8>| {
                    let reservation = memory.force_reserve(line.len());
                    ChargedBytes::wrap(line, reservation)
                };
                Some((line.map(charge_line), state))
            }
        });
        // nginx would hold the lines until the last one.
        let headers =
            [(CONTENT_TYPE, MEDIA_TYPE), (HeaderName::from_static("x-accel-buffering"), "no")];
        Either::Right((headers, Body::from_stream(lines)).into_response())
    }
}

fn encode_early_line(
    ids: &[Uuid],
    action: Option<HoldAction>,
    results: Vec<(u32, TransferResult)>,
) -> Vec<u8> {
    let (indexes, results): (Vec<_>, _) = results.into_iter().unzip();
    let outcomes = TransferOutcomes { results, retry_after_ms: 0 };
    let results = (indexes.iter().enumerate())
        .map(|(row, &index)| {
            ResultView::from_row_outcomes(ids[index as usize], action, &outcomes, row)
        })
        .collect();
    let mut line = serde_json::to_vec(&EarlyLine { indexes, results }).expect("keys are strings");
    line.push(b'\n');
    line
}

/// An error aborts the response, which leaves the other outcomes unknown.
fn encode_last_line(
    ids: &[Uuid],
    action: Option<HoldAction>,
    outcomes: Result<Outcomes, JoinError>,
) -> Result<Vec<u8>, BoxError> {
    let mut line = encode_results(ids, action, &outcomes??);
    line.push(b'\n');
    Ok(line)
}
