//! Stops reading a connection briefly after the node has shed one of its reads.
//!
//! Most of a refusal's cost is its system calls. With HTTP/2, the requests of a pause share those, and
//! with HTTP/1.1 the pause bounds the connection's rate (journal/edge-overload.md).

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use axum::response::Response;
use bursa_api::ShedRead;
use tokio::time::{Sleep, sleep};

/// It delays the client's next requests, payments too, so it is a small part of their deadlines.
const PAUSE_DURATION: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct ReadPause {
    is_due: bool,
    timer: Option<Pin<Box<Sleep>>>,
}

impl ReadPause {
    pub fn record_response(&mut self, response: &Response) {
        self.is_due |= response.extensions().get::<ShedRead>().is_some();
    }

    /// Call it when the connection has no further input.
    pub fn start_if_due(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.is_due) {
            self.timer.get_or_insert_with(|| Box::pin(sleep(PAUSE_DURATION)));
            self.is_active(context);
        }
    }

    /// If it is, the task is woken at its end.
    pub fn is_active(&mut self, context: &mut Context) -> bool {
        self.timer.take_if(|timer| timer.as_mut().poll(context).is_ready());
        self.timer.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Poll;

    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_shed_read_causes_a_pause() {
        let mut pause = ReadPause::default();
        for (is_shed, expected) in [(true, PAUSE_DURATION), (false, Duration::ZERO)] {
            let (mut response, start) = (Response::default(), Instant::now());
            if is_shed {
                response.extensions_mut().insert(ShedRead);
            }
            pause.record_response(&response);
            poll_fn(|context| {
                pause.start_if_due(context);
                if pause.is_active(context) { Poll::Pending } else { Poll::Ready(()) }
            })
            .await;
            assert_eq!(start.elapsed(), expected);
        }
    }
}
