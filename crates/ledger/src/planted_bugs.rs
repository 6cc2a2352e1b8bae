//! Deliberate bugs that the simulator's checker must detect. Without the `planted-bugs` feature,
//! every hook compiles to nothing.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// A receipt is credited a second time, as if it had been re-emitted.
    ReceiptCreditedTwice,
    /// `next_expected` passes a receipt that leaves no credit and no record.
    SkippedReceipt,
    /// `next_expected` advances and the credit is recorded, but the balance does not change.
    CounterWithoutCredit,
    DuplicateIdAccepted,
    Overdraft,
    FeeAboveMax,
    WindowIgnored,
    /// A recovered shard serves at once, from the state that survived.
    RecoveryWithoutReconciliation,
    /// A halted pair resumes without a comparison, which skips or repeats receipts.
    ResumeWithoutComparison,
    /// A recovered shard continues with the next account id that any shard knows to be unused.
    AccountIdReissued,
    /// A replica gives its peers a segment only if the whole file is intact.
    RepairByFile,
}

#[cfg(feature = "planted-bugs")]
impl PlantedBug {
    pub const ALL: [Self; 7] = [
        Self::ReceiptCreditedTwice,
        Self::SkippedReceipt,
        Self::CounterWithoutCredit,
        Self::DuplicateIdAccepted,
        Self::Overdraft,
        Self::FeeAboveMax,
        Self::WindowIgnored,
    ];

    /// These show only after a shard has lost committed entries.
    pub const IN_RECOVERY: [Self; 3] = [
        Self::RecoveryWithoutReconciliation,
        Self::ResumeWithoutComparison,
        Self::AccountIdReissued,
    ];
}

#[cfg(feature = "planted-bugs")]
thread_local! {
    static PLANTED_BUG: std::cell::Cell<Option<PlantedBug>> = const { std::cell::Cell::new(None) };
}

/// Selects the bug for every ledger on the calling thread.
#[cfg(feature = "planted-bugs")]
pub fn set_planted_bug(bug: Option<PlantedBug>) {
    PLANTED_BUG.set(bug);
}

#[cfg(feature = "planted-bugs")]
pub fn is_planted(bug: PlantedBug) -> bool {
    PLANTED_BUG.get() == Some(bug)
}

#[cfg(not(feature = "planted-bugs"))]
pub const fn is_planted(_: PlantedBug) -> bool {
    false
}
