//! The memo, `refund_of` and leg of a record, as statements, events and traces show them.

use bursa_protocol::{Details, Reference};
use serde::Serialize;
use utoipa::ToSchema;
use uuid::Uuid;

// For `#[serde(flatten)]`. A doc comment would appear in the OpenAPI document.
#[derive(Clone, Copy, Serialize, ToSchema)]
pub struct DetailsView {
    /// The sender's text. Escape it wherever it is shown.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference: Option<Reference>,
    /// The sender's category.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub code: Option<u16>,
    /// For a refund, the id of the transfer from `to` to `from` that it pays back.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refund_of: Option<Uuid>,
    /// For a posting of a transaction, or a leg of a split or a capture, its index from 0. All share
    /// one id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leg_index: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leg_count: Option<u8>,
    /// The account that `id` is scoped to, if that is not `from`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_payer: Option<u64>,
    /// Present if a later source has paid the rest of the posting.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub is_partial: bool,
    /// Present if an admin has taken the money.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub is_seizure: bool,
}

impl From<Details> for DetailsView {
    fn from(
        Details { reference, refund_of, leg, code, first_payer, is_partial, is_seizure, .. }: Details,
    ) -> Self {
        Self {
            reference,
            code,
            refund_of,
            first_payer,
            is_partial,
            is_seizure,
            leg_index: leg.map(|leg| leg.index),
            leg_count: leg.map(|leg| leg.count),
        }
    }
}
