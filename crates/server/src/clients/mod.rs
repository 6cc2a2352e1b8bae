//! Serves clients: HTTP, the binary protocol, and the gateway that forwards HTTP requests.

mod frame_header;
mod gateway;
mod handshake_queue;
mod http;
mod http_connection;
mod open_reads;
mod read_pause;
mod reply_writer;
mod request_body;
mod request_reader;
mod session;
mod socket;
mod stream_budget;
mod stream_executor;
mod threads;
mod turns;

pub use gateway::start_gateway;
pub use http::{ClientLimits, HttpServer};
pub use session::{Principal, Sessions};
pub use threads::{ClientThreads, get_default_thread_count};
