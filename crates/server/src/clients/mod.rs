//! Serves clients: HTTP, the binary protocol, and the gateway that forwards HTTP requests.

mod gateway;
mod http;
mod session;

pub use gateway::start_gateway;
pub use http::HttpServer;
pub use session::{Principal, Sessions};
