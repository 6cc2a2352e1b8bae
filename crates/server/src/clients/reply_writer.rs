//! Writes a connection's replies. A large one is encoded on another thread and sent in fragments,
//! which the small ones overtake.

use std::io;

use bursa_budget::Encoders;
use bursa_protocol::wire::{self, ResponseFrame};
use tokio::io::AsyncWrite;
use tokio::sync::{Mutex, mpsc};

use crate::driver::{Reply, measure_page};
use crate::frames::{WRITE_BYTES_TARGET, WRITE_TIMEOUT, write_buffer};

/// A page of this size in memory takes about 0.1 ms to encode.
const LARGE_PAGE_BYTES: usize = 256 << 10;

const FRAGMENT_BYTES: usize = 64 << 10;

/// Returns once `replies` is closed and empty. A reply's memory is released after its write.
pub async fn write_replies(
    writer: impl AsyncWrite + Unpin,
    mut replies: mpsc::UnboundedReceiver<Reply>,
    encoders: &Encoders,
    complete_frame: impl Fn(&mut ResponseFrame),
) -> io::Result<()> {
    // The lock is fair, so batches of small replies alternate with fragments.
    let writer = &Mutex::new(writer);
    let (large_sender, large_replies) = mpsc::unbounded_channel();
    let write_small_replies = async move {
        while let Some(first) = replies.recv().await {
            let (mut buffer, mut permits, mut next) = (Vec::new(), Vec::new(), Some(first));
            while let Some(mut reply) = next {
                complete_frame(&mut reply.frame);
                if measure_page(&reply.frame.response) >= LARGE_PAGE_BYTES {
                    large_sender.send(reply).map_err(|_| io::ErrorKind::BrokenPipe)?;
                } else {
                    wire::encode_frame(&reply.frame, &mut buffer);
                    permits.push(reply.permit);
                }
                next =
                    (buffer.len() < WRITE_BYTES_TARGET).then(|| replies.try_recv().ok()).flatten();
            }
            write_buffer(&mut *writer.lock().await, &buffer, WRITE_TIMEOUT).await?;
        }
        Ok(())
    };
    tokio::try_join!(write_small_replies, write_large_replies(writer, large_replies, encoders))
        .map(drop)
}

async fn write_large_replies(
    writer: &Mutex<impl AsyncWrite + Unpin>,
    mut replies: mpsc::UnboundedReceiver<Reply>,
    encoders: &Encoders,
) -> io::Result<()> {
    while let Some(Reply { frame, mut permit }) = replies.recv().await {
        let encode = move || {
            let mut payload = Vec::new();
            wire::encode_value(&frame, &mut payload);
            permit.reservation.resize(payload.capacity());
            (payload, permit)
        };
        let (payload, _permit) = encoders.run_job(encode).await;
        let mut fragments = payload.chunks(FRAGMENT_BYTES).peekable();
        while let Some(fragment) = fragments.next() {
            let mut buffer = Vec::new();
            wire::encode_fragment(fragment, fragments.peek().is_none(), &mut buffer);
            write_buffer(&mut *writer.lock().await, &buffer, WRITE_TIMEOUT).await?;
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}
