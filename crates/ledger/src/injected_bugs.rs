//! Deliberate bugs that the simulator's checker must detect. Without the `injected-bugs` feature,
//! every hook compiles to nothing.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InjectedBug {
    /// A receipt is credited a second time, as if it had been re-emitted.
    ReceiptCreditedTwice,
    /// `next_expected` passes a receipt that leaves no credit and no record.
    SkippedReceipt,
    /// `next_expected` advances and the credit is recorded, but the balance does not change.
    CounterWithoutCredit,
    DuplicateIdAccepted,
    Overdraft,
    /// A spending limit counts only the entries that are applied.
    UnappliedSpendingIgnored,
    FeeAboveMax,
    WindowIgnored,
    /// A resend of a waiting transfer enters the auction as a bid of its own.
    ResendSetsPrice,
    /// An auction compares each bid with its payer's spending limit, but not their sum.
    BidBeyondLimitSetsPrice,
    /// An auction takes its price from a bid that stays for the next one.
    WaitingBidSetsPrice,
    /// A hold that is due can be captured until the next seal.
    ExpiryIgnored,
    /// A capture that is resent pays a second time, as a transfer.
    CaptureRepeated,
    /// Each refund is compared with its original, but not with the earlier refunds.
    RefundsNotSummed,
    /// A split is reported as saved without its last leg.
    PartialSplit,
    /// A transaction is reported as saved without the last posting, which has another payer.
    HalfAppliedTransaction,
    /// A source confirms the closure of an account, and keeps paying it.
    ClosureIgnoredBySource,
    /// A freeze or an unfreeze takes effect whatever its version, so a delayed copy does too.
    FreezeVersionIgnored,
    /// A payroll batch pays a payee again under another reference.
    PayeeClaimIgnored,
    /// A payroll run completes whichever file its batch was last opened with.
    CompletionOfAnyFile,
    /// A debit may spend what a payroll run has reserved.
    ReservationIgnored,
    /// A recovered shard pays pending payroll rows without a release.
    ReleaseNotRequired,
    /// A recovered shard serves at once, from the state that survived.
    RecoveryWithoutReconciliation,
    /// A halted pair resumes without a comparison, which skips or repeats receipts.
    ResumeWithoutComparison,
    /// A recovered shard continues with the next account id that any shard knows to be unused.
    AccountIdReissued,
    /// A replica gives its peers a segment only if the whole file is intact.
    RepairByFile,
    /// A node that finds damage in its WAL starts a new one.
    DeleteDamagedWal,
    /// A majority of stale replicas continues the shard without an operator.
    StaleMajorityTrusted,
    /// A recovery reports its whole log as intact, uncommitted entries included.
    ReportAtLogEnd,
    /// A recovery reports its commits as intact, although its replica missed an earlier recovery.
    MissedRecoveryIgnored,
    /// A retained history gets no links to its segments.
    SegmentsNotRetained,
    /// A replica's state is discarded although its successor lacks its last event.
    HistoryNotRetained,
    /// A follower does not tell a recovery command that it has a leader.
    FollowerHidesLeader,
    /// A replica stays verified through a reboot.
    RebootedDiskTrusted,
    /// A verified replica votes for logs below the best one that its peers have reported.
    VoteFloorIgnored,
    /// A verified replica may vote again in a term in which an earlier process has voted.
    VoteNotSpent,
    /// Raft receives the messages of a process whose replica has been verified again since.
    EarlierIncarnationAdmitted,
    /// Shard 0 commits a cluster version that a member has not stored as its fence.
    FencesIgnored,
    /// A replica answers a read although no quorum has confirmed its term.
    ReadWithoutQuorum,
    /// A replica answers a read before it has applied the read index.
    ReadIndexNotAwaited,
    /// A follower says `saved` of a transfer that its leader may have reported as credited.
    EarlyCreditIgnoredByFollower,
    /// A new leader says `saved` of a transfer that its predecessor may have reported as credited.
    InheritedCreditIgnored,
    /// A seal does not record which credits an earlier leader may have reported.
    UncertainCreditNotLogged,
}

#[cfg(feature = "injected-bugs")]
impl InjectedBug {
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

#[cfg(feature = "injected-bugs")]
thread_local! {
    static INJECTED_BUG: std::cell::Cell<Option<InjectedBug>> = const { std::cell::Cell::new(None) };
}

/// Selects the bug for every ledger on the calling thread.
#[cfg(feature = "injected-bugs")]
pub fn set_injected_bug(bug: Option<InjectedBug>) {
    INJECTED_BUG.set(bug);
}

#[cfg(feature = "injected-bugs")]
pub fn is_injected(bug: InjectedBug) -> bool {
    INJECTED_BUG.get() == Some(bug)
}

#[cfg(not(feature = "injected-bugs"))]
pub const fn is_injected(_: InjectedBug) -> bool {
    false
}
