use bursa_protocol::{
    AccountId, NodeId, Record, RequestError, ShardId, TransferId, UnknownReason, format_account,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The configuration is unreadable or malformed.
    #[error("{0}")]
    Config(String),
    /// No endpoint of the configuration answered.
    #[error("cannot reach the cluster: {0}")]
    ClusterUnreachable(String),
    #[error("cannot reach node {node}: {detail}")]
    NodeUnreachable { node: NodeId, detail: String },
    /// The operation may or may not have taken effect. `refusal` is the node's explanation if the
    /// last attempts were refused as unavailable, as by a shard that a recovery has closed.
    #[error("{}", describe_timeout(*shard, *reason, refusal.as_deref()))]
    Timeout { shard: ShardId, reason: UnknownReason, refusal: Option<String> },
    /// The request was refused. Bad arguments are reported as `RequestError::Invalid`.
    #[error(transparent)]
    Request(#[from] RequestError),
    /// A request was refused after the call had sent a write, which may have taken effect.
    #[error("the outcome is unknown: an earlier attempt may have taken effect, and then {0}")]
    OutcomeUnknown(RequestError),
    /// A cancel named the payee of this transfer or open hold, which it has not changed.
    #[error(
        "account {payee} will never pay {id}, but is the payee of {payment}; its payer is account \
         {payer}",
        payment = describe_payment(.0),
        id = .0.id,
        payer = format_account(.0.from),
        payee = format_account(.0.to)
    )]
    NotPayer(Record),
    /// A cancel named a later payer of a transaction, which it has not changed.
    #[error("{}", RequestError::NotFirstPayer { account: *account, first_payer: *first_payer, id: *id })]
    NotFirstPayer { account: AccountId, first_payer: AccountId, id: TransferId },
    /// Like `NotPayer`, for a `mint` token, which may not read the burn.
    #[error(
        "account issuer will never pay {0}, but is the payee of a burn with that id, which stays \
         paid; a cancel with an admin token names its payer"
    )]
    IssuerIsPayee(TransferId),
    /// A cancel has rejected `id` for `account`, which may still be the payee of a transfer with
    /// that id. A retry with the same client continues the search.
    #[error(
        "account {name} will never pay {id}, but the search for a payment to it with that id is \
         incomplete: {cause}. Retry the cancel, or cancel as the payer if account {name} is the payer",
        name = format_account(*.account)
    )]
    PayeeCheckIncomplete { account: AccountId, id: TransferId, cause: Box<ClientError> },
    /// The key at `index` of the call has `account` already.
    #[error("the key has account {account} already, which is of another asset")]
    AssetConflict { index: usize, account: AccountId },
    /// A node's response breaks the protocol.
    #[error("protocol violation: {0}")]
    Protocol(String),
}

fn describe_timeout(shard: ShardId, reason: UnknownReason, refusal: Option<&str>) -> String {
    match refusal {
        Some(refusal) => format!("shard {shard} was still unavailable at the timeout: {refusal}"),
        None => format!("shard {shard} gave no answer before the timeout ({})", reason.get_name()),
    }
}

fn describe_payment(record: &Record) -> &'static str {
    match record.kind.is_hold() {
        true => "a hold with that id, which stays open",
        false => "a transfer with that id, which stays paid",
    }
}

impl ClientError {
    /// For an error that follows a write. The other variants promise nothing about its effect.
    pub(crate) fn into_unknown_outcome(self) -> Self {
        match self {
            Self::Request(error) => Self::OutcomeUnknown(error),
            error => error,
        }
    }

    pub(crate) fn from_invalid_argument(message: String) -> Self {
        Self::Request(RequestError::Invalid(message))
    }
}

/// Extracts a value from the expected variant of a `Response`.
macro_rules! match_response {
    ($response:expr, $pattern:pat $(if $guard:expr)? => $value:expr) => {
        match $response {
            $pattern $(if $guard)? => Ok($value),
            _ => Err($crate::ClientError::Protocol(
                concat!("expected ", stringify!($pattern $(if $guard)?)).into(),
            )),
        }
    };
}
pub(crate) use match_response;
