//! The operations of a shard. Each is defined once, in the module of its feature.
//!
//! A definition gives a struct that implements [`Operation`], and a variant of the enums that carry
//! any operation: [`crate::Operation`], [`LedgerOperation`] and [`HistoryQuery`]. The encoding, the
//! access checks and the server's budgets all follow from it.

#[macro_use]
mod define;

pub mod accounts;
pub mod admin;
mod cost;
pub mod groups;
pub mod history;
pub mod holds;
pub mod limits;
pub mod payroll;
pub mod transfers;
pub(crate) mod variants;

pub use self::cost::*;
use crate::{ClusterVersion, RequestError, Response, TokenInfo};
#[cfg(doc)]
use crate::{HistoryQuery, LedgerOperation};

/// The tags below belong to [`ClusterVersion::FIRST`].
const FIRST_LATER_TAG: u32 = 64;

/// `since` has the version that the operation's definition states, if any.
const fn get_required_version(tag: u32, since: &[u8]) -> ClusterVersion {
    match (tag >= FIRST_LATER_TAG, since) {
        (false, []) => ClusterVersion::FIRST,
        (true, &[version]) if version > ClusterVersion::FIRST.0 => ClusterVersion(version),
        _ => {
            panic!("a new operation needs a tag of at least 64, and `since` with a version above 7")
        }
    }
}

/// One kind of request to a shard. No item has a default, so a new kind is never taken for a read:
///
/// ```compile_fail,E0046
/// # use bursa_protocol::{RequestError, Response, TokenInfo, ops};
/// # struct Burn;
/// # impl From<Burn> for bursa_protocol::Operation {
/// #     fn from(_: Burn) -> Self { Self::GetShardStatus }
/// # }
/// impl ops::Operation for Burn {
///     type Response = ();
///     const TAG: u32 = 1000;
///     fn authorize(&self, _: &TokenInfo) -> Result<(), RequestError> { Ok(()) }
///     fn estimate_cost(&self) -> ops::RequestCost { ops::RequestCost::for_status() }
///     fn parse_response(_: Response) -> Option<()> { None }
/// }
/// ```
///
/// The same compiles with `IS_WRITE`:
///
/// ```
/// # use bursa_protocol::{RequestError, Response, TokenInfo, ops};
/// # struct Burn;
/// # impl From<Burn> for bursa_protocol::Operation {
/// #     fn from(_: Burn) -> Self { Self::GetShardStatus }
/// # }
/// impl ops::Operation for Burn {
///     const IS_WRITE: bool = true;
/// #   type Response = ();
/// #   const TAG: u32 = 1000;
/// #   fn authorize(&self, _: &TokenInfo) -> Result<(), RequestError> { Ok(()) }
/// #   fn estimate_cost(&self) -> ops::RequestCost { ops::RequestCost::for_status() }
/// #   fn parse_response(_: Response) -> Option<()> { None }
/// }
/// ```
pub trait Operation: Into<crate::Operation> {
    type Response;

    /// Precedes the fields in the binary protocol. Never reused.
    const TAG: u32;

    /// Whether it can change what a client reads. Each such operation has an id or a precondition.
    const IS_WRITE: bool;

    /// Fails unless `token` may send the operation.
    fn authorize(&self, token: &TokenInfo) -> Result<(), RequestError>;

    fn estimate_cost(&self) -> RequestCost;

    /// Returns `None` if `response` belongs to another kind of operation.
    fn parse_response(response: Response) -> Option<Self::Response>;
}
