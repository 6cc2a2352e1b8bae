//! Directories and S3 buckets behind the blocking [`ObjectStore`] trait.

mod blocking;
mod directory;
mod error;
mod location;

use std::io;
use std::sync::Arc;

use bursa_storage::ObjectStore;

use self::blocking::BlockingStore;
pub use self::location::{Credentials, StoreLocation};

/// Opens the store at `url`, with the S3 credentials in the environment. It does not contact the
/// store, so it succeeds while that is down.
pub fn open_store(url: &str) -> io::Result<Arc<dyn ObjectStore>> {
    open_store_with(&url.parse()?, Credentials::from_environment())
}

pub fn open_store_with(
    location: &StoreLocation,
    credentials: Option<Credentials>,
) -> io::Result<Arc<dyn ObjectStore>> {
    Ok(Arc::new(BlockingStore::new(location.build_backend(credentials)?)?))
}
