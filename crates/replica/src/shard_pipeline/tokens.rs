//! The shard's own check of each caller, and its commits of the tokens.
//!
//! A leader serves only after it has applied the earlier terms. Once the log holds a cluster map
//! that revokes a token, no leader of the shard can therefore accept it, whatever its node knows.

mod admin_log;
mod audit_limit;

use std::mem;
use std::time::Duration;

use bursa_ledger::{RequestId, TokenKey};
use bursa_protocol::{
    CLUSTER_MAP_SHARD, Caller, ClusterMap, HoldAction, LedgerOperation, Operation, RecoveryPhase,
    RequestError, Response, RunAction, Scope,
};

use self::audit_limit::AuditLimit;
use super::{PipelineContext, ShardPipeline, push_bounded};
use crate::map_entry::{MAP_DELTA_VERSION, encode_map_delta};
use crate::map_update::{is_allowed_on_old_state, is_allowed_while_copying};
use crate::stored_map::encode_map;

const HELD_REQUESTS_MAX: usize = 16_384;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Lives for one term of leadership.
#[derive(Default)]
pub struct TokenState {
    /// Requests that arrived before the leader knew the committed tokens.
    deferred: Vec<(RequestId, Caller, Operation)>,
    /// Who sent the ledger requests that may still be open.
    callers: Vec<(RequestId, Caller)>,
    confirmations: Vec<Confirmation>,
    /// The version of the last map that was proposed, and of the last whose tokens were compared.
    proposed_version: u64,
    compared_version: u64,
    audit_limit: AuditLimit,
    waiting_audits: Vec<(RequestId, Caller, Operation)>,
}

/// An `Operation::ConfirmRevocation` that waits for its answer.
struct Confirmation {
    request: RequestId,
    digest: [u8; 32],
    deadline: Duration,
}

impl TokenState {
    pub fn into_held_requests(self) -> impl Iterator<Item = RequestId> {
        let confirmations = self.confirmations.into_iter().map(|confirmation| confirmation.request);
        self.deferred.into_iter().chain(self.waiting_audits).map(|(id, ..)| id).chain(confirmations)
    }

    /// Returns the token of the request `id`, if its `operation` can create state that has a quota.
    pub fn find_charged_token(
        &self,
        id: RequestId,
        operation: &LedgerOperation,
    ) -> Option<TokenKey> {
        let has_quota =
            matches!(operation, LedgerOperation::Payroll(_) | LedgerOperation::PayrollRun(_))
                || operation.get_hold_action() == Some(HoldAction::Create);
        // It is the last one, unless it has waited for a prefetch.
        let (_, caller) = has_quota.then(|| self.callers.iter().rfind(|it| it.0 == id))??;
        Some(TokenKey::from_digest(&caller.token_digest))
    }

    pub fn add_confirmation(
        &mut self,
        request: RequestId,
        digest: [u8; 32],
        now: Duration,
    ) -> Result<(), RequestError> {
        let confirmation = Confirmation { request, digest, deadline: now + CONFIRMATION_TIMEOUT };
        push_bounded(&mut self.confirmations, confirmation, HELD_REQUESTS_MAX)
    }
}

impl ShardPipeline {
    pub fn submit_for_caller(
        &mut self,
        id: RequestId,
        caller: Caller,
        mut operation: Operation,
        context: &mut PipelineContext,
    ) {
        if self.leader.is_none() {
            let result =
                push_bounded(&mut self.tokens.deferred, (id, caller, operation), HELD_REQUESTS_MAX);
            return result.unwrap_or_else(|error| context.output.fail_request(id, error));
        }
        let scope = match self.authorize_caller(&caller, &operation, context) {
            Ok(scope) => scope,
            Err(error) => return context.output.fail_request(id, error),
        };
        if let Operation::Ledger(LedgerOperation::Audit { epoch }) = &mut operation
            && scope != Scope::Admin
        {
            let (current_epoch, now) =
                (context.machine.ledger.get_audit_epoch(), context.node.get_time());
            match self.tokens.audit_limit.limit_epoch(*epoch, current_epoch, now) {
                Some(allowed_epoch) => *epoch = allowed_epoch,
                None => {
                    let audits = &mut self.tokens.waiting_audits;
                    let result = push_bounded(audits, (id, caller, operation), HELD_REQUESTS_MAX);
                    return result.unwrap_or_else(|error| context.output.fail_request(id, error));
                }
            }
        }
        if let Operation::Ledger(LedgerOperation::PayrollRun(request)) = &mut operation
            && let RunAction::Start(start) = &mut request.action
        {
            let (start, token_digest) = (mem::take(start), caller.token_digest);
            request.action = RunAction::StartForToken { start, token_digest };
        }
        if let Operation::Ledger(_) = operation {
            self.tokens.callers.push((id, caller));
        }
        self.submit_operation(id, operation, context);
    }

    /// Returns the scope of the caller's token.
    fn authorize_caller(
        &self,
        caller: &Caller,
        operation: &Operation,
        context: &PipelineContext,
    ) -> Result<Scope, RequestError> {
        let (token, map) =
            (context.node.authenticate_caller(context.machine, caller)?, context.get_map());
        token.authorize_operation(operation).inspect_err(|error| {
            token.log_refusal(error, format_args!("a request to shard {}", self.shard))
        })?;
        if let Operation::UpdateClusterMap(update) = operation
            && self.shard == CLUSTER_MAP_SHARD
        {
            // An update for a later version could otherwise follow, and undo, its sender's revocation.
            if update.version != map.version + 1 {
                return Err(RequestError::VersionConflict);
            }
            // Until it has heard from every peer, a rewound shard may lack the revocation of `token`.
            let phase = context.machine.ledger.get_recovery_phase();
            let is_allowed = match phase {
                RecoveryPhase::Rewound { .. } => is_allowed_on_old_state(update, map),
                RecoveryPhase::Copying => is_allowed_while_copying(update, map),
                _ => true,
            };
            if !is_allowed && let Some(message) = phase.describe_closure(self.shard) {
                return Err(RequestError::Unavailable(message));
            }
        }
        if token.scope.includes(Scope::Mint)
            && let Some(action) = admin_log::describe_admin_action(operation, token.scope, map)
        {
            tracing::info!(token = token.name, shard = self.shard, action, "admin action");
        }
        Ok(token.scope)
    }

    pub fn poll_tokens(&mut self, context: &mut PipelineContext) {
        if self.leader.is_none() {
            return;
        }
        if self.tokens.audit_limit.can_raise(context.node.get_time()) {
            self.tokens.deferred.append(&mut self.tokens.waiting_audits);
        }
        for (id, caller, operation) in mem::take(&mut self.tokens.deferred) {
            self.submit_for_caller(id, caller, operation, context);
        }
        self.propose_tokens(context);
        self.answer_confirmations(context);
    }

    /// Commits the node's verified map if its tokens or settings differ from the committed ones.
    fn propose_tokens(&mut self, context: &mut PipelineContext) {
        let machine = &*context.machine;
        let (tokens, Some(map)) = (&mut self.tokens, context.node.node_map.get_verified()) else {
            return;
        };
        let logged_version = tokens.proposed_version.max(get_version(machine.map.as_deref()));
        // The shard that orders the maps has committed each of them already.
        if self.shard == CLUSTER_MAP_SHARD || map.version <= logged_version {
            return;
        }
        let has_changed = tokens.compared_version < map.version
            && machine.map.as_ref().is_none_or(|committed| {
                committed.tokens != map.tokens || committed.get_settings() != map.get_settings()
            });
        if has_changed {
            // The node's map can come from a recovery that lost a revocation of this log.
            let merged = machine.map.as_ref().and_then(|it| map.merge_permanent_changes(it));
            let next = merged.as_ref().unwrap_or(map);
            // An earlier proposal that is still in flight would replace the base.
            let base = machine.map.as_ref().filter(|committed| {
                committed.version >= tokens.proposed_version
                    && machine.ledger.get_cluster_version() >= MAP_DELTA_VERSION
            });
            let entry = base.map_or_else(|| encode_map(next), |base| encode_map_delta(base, next));
            let Some(_) = context.raft.propose_cluster_map(entry) else { return };
            tokens.proposed_version = map.version;
        }
        tokens.compared_version = map.version;
    }

    /// A confirmation also waits for the requests that a revoked token sent in time, since its
    /// transfers may wait for their destination before they are saved, and for the cancel of its
    /// payroll runs.
    fn answer_confirmations(&mut self, context: &mut PipelineContext) {
        if self.tokens.confirmations.is_empty() {
            return;
        }
        self.forget_finished_callers();
        let map = context.machine.map.clone();
        let is_revoked = |digest: &_| map.as_ref().is_some_and(|map| map.is_revoked(digest));
        let TokenState { callers, confirmations, .. } = &mut self.tokens;
        confirmations.retain(|&Confirmation { request, digest, deadline }| {
            if is_revoked(&digest)
                && !callers.iter().any(|(_, it)| is_revoked(&it.token_digest))
                && !context.machine.ledger.has_payroll_run_of_token(&digest)
            {
                context.output.respond(request, Response::RevocationConfirmed);
            } else if context.node.get_time() >= deadline {
                let message = "the revocation is not committed yet".into();
                context.output.fail_request(request, RequestError::Unavailable(message));
            } else {
                return true;
            }
            false
        });
    }

    pub fn forget_finished_callers(&mut self) {
        self.tokens.callers.retain(|(id, _)| self.open_requests.contains_key(id));
    }
}

/// Every node starts with version 1, so no log holds it.
fn get_version(committed_map: Option<&ClusterMap>) -> u64 {
    committed_map.map_or(1, |map| map.version)
}
