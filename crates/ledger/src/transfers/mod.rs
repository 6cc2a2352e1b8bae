//! Payments from one account to another. Their state is the balances and the pairs.

mod apply;
pub mod decide;
pub mod resend;
