//! A shortfall is a debt to the recovery account. The debtor cannot spend that much of its balance,
//! and each seal repays what the balance covers.

mod apply;
pub mod decide;
mod state;

pub use self::state::Debts;
