//! The reference, `refund_of` and leg of a record, as statements, events and traces show them.

use bursa_protocol::{Details, Reference};
use serde::Serialize;
use utoipa::ToSchema;
use uuid::Uuid;

/// For `#[serde(flatten)]`.
#[derive(Clone, Copy, Serialize, ToSchema)]
pub struct DetailsView {
    /// The sender's text. Escape it wherever it is shown.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference: Option<Reference>,
    /// For a refund, the id of the transfer from `to` to `from` that it pays back.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refund_of: Option<Uuid>,
    /// For a leg of a split, its index from 0. The legs share the split's id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leg_index: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leg_count: Option<u8>,
}

impl From<Details> for DetailsView {
    fn from(Details { reference, refund_of, leg, .. }: Details) -> Self {
        Self {
            reference,
            refund_of,
            leg_index: leg.map(|leg| leg.index),
            leg_count: leg.map(|leg| leg.count),
        }
    }
}
