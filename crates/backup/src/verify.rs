//! Reads every object that backups need.

use std::collections::BTreeMap;

use bursa_protocol::ShardId;
use bursa_storage::StorageError;
use rayon::prelude::*;
use serde::Serialize;

use crate::store::BackupStore;

#[derive(Debug, Serialize)]
pub struct Verification {
    pub id: String,
    /// Each names a damaged or missing object. With none, the backup can be restored.
    pub problems: Vec<String>,
}

/// Reads a segment that several of `ids` share only once. Fails if the store does not answer.
pub fn verify_backups(store: &BackupStore, ids: Vec<String>) -> anyhow::Result<Vec<Verification>> {
    let pool = crate::create_reader_pool()?;
    // By shard, the problem with each segment that has been read, if any.
    let mut verdicts: Vec<BTreeMap<String, Option<String>>> = Vec::new();
    let verify_backup = |id: String| {
        let manifest = match store.read_manifest(&id) {
            Ok(manifest) => manifest,
            Err(error) if is_outage(&error) => return Err(error),
            Err(error) => return Ok(Verification { id, problems: vec![format!("{error:#}")] }),
        };
        verdicts.resize_with(verdicts.len().max(manifest.shards.len()), BTreeMap::new);
        let verify_shard = |(shard, verdicts)| match store
            .inspect_checkpoint(&manifest, shard as ShardId)
        {
            Ok(checkpoint) => {
                Ok((checkpoint.ledger.capture_audit(), checkpoint.history.verify_copy(verdicts)?))
            }
            Err(error @ StorageError::StoreUnavailable(_)) => Err(error),
            Err(error) => Ok((None, vec![error.to_string()])),
        };
        let shards = verdicts[..manifest.shards.len()].par_iter_mut().enumerate();
        let results = pool.install(|| shards.map(verify_shard).collect::<Result<Vec<_>, _>>())?;
        let (captures, problems): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        let mut problems = problems.concat();
        if problems.is_empty() {
            problems.extend(manifest.check_audit(captures).err().map(|error| error.to_string()));
        }
        Ok(Verification { id, problems })
    };
    ids.into_iter().map(verify_backup).collect()
}

/// Whether the store has failed to answer, so that the command can be repeated as it is.
pub fn is_outage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(StorageError::StoreUnavailable(_)))
}
