//! Reserves the account ids of a restored cluster in the backup store.
//!
//! Two restores of one backup have the same input, so only a record outside it can keep their ids
//! apart. The object `restores/N` holds the first id of the store's Nth reservation, in decimal.

use std::io::ErrorKind;
use std::sync::Mutex;

use anyhow::{Context, ensure};
use bursa_protocol::{AccountId, FIRST_ASSET_ID_END, RECOVERY_ID_STEP, Time};
use bursa_storage::{ObjectStore, StorageError};

use crate::store::BackupStore;

const DIRECTORY: &str = "restores";

/// Leaves room for the accounts of the previous cluster, and for those after one recovery of it.
const RESERVED_ID_COUNT: u64 = 2 * RECOVERY_ID_STEP;

/// The first id of 16 digits, which a spreadsheet rounds.
const EXACT_ID_END: AccountId = 10_u64.pow(15);

/// The shards of one restore share a reservation, unless one's ids are too high for it.
pub struct AccountIdReserver<'a> {
    store: &'a BackupStore,
    clock_id: AccountId,
    /// That of the latest reservation, or zero.
    first_id: Mutex<AccountId>,
}

impl<'a> AccountIdReserver<'a> {
    pub fn new(store: &'a BackupStore, now: Time) -> Self {
        Self { store, clock_id: now.get_recovery_account_id(), first_id: Mutex::new(0) }
    }

    /// Returns the first new account id of a restored shard whose ids are below `id_end`.
    pub(crate) fn reserve_ids(&self, id_end: AccountId) -> anyhow::Result<AccountId> {
        let mut first_id = self.first_id.lock().expect("a reservation has panicked");
        if *first_id < id_end + RECOVERY_ID_STEP {
            let result = write_reservation(&*self.store.store, id_end, self.clock_id);
            *first_id = result.with_context(|| {
                format!(
                    "cannot reserve account ids in {} (if it is read-only, pass \
                     --without-reservation)",
                    self.store.url
                )
            })?;
        }
        Ok(*first_id)
    }
}

/// `id_end` is above the backup's ids, and `clock_id` above those that recoveries took from the clock.
fn write_reservation(
    store: &dyn ObjectStore,
    id_end: AccountId,
    clock_id: AccountId,
) -> anyhow::Result<AccountId> {
    // The clock's offset separates the restores from two copies of a store.
    let choose_id_after = |used_id: AccountId| {
        let distance = used_id.saturating_sub(clock_id).next_multiple_of(RECOVERY_ID_STEP);
        clock_id + distance + RESERVED_ID_COUNT
    };
    let names = store.list(DIRECTORY).map_err(StorageError::StoreUnavailable)?;
    let numbers = names.iter().filter_map(|name| name.split_once('/')?.1.parse::<u32>().ok());
    let mut number = numbers.max().map_or(0, u64::from);
    loop {
        let previous_id = if number == 0 { 0 } else { read_first_id(store, number)? };
        let first_id = choose_id_after(id_end.max(previous_id));
        let id_limit = match choose_id_after(id_end) + RESERVED_ID_COUNT < EXACT_ID_END {
            true => EXACT_ID_END,
            false => FIRST_ASSET_ID_END,
        };
        ensure!(
            first_id + RESERVED_ID_COUNT < id_limit,
            "{number} reservations have used up the account ids below {id_limit}. Delete the newest \
             objects in {DIRECTORY}/, as far as they belong to drills"
        );
        number += 1;
        match store.create(&format!("{DIRECTORY}/{number}"), format!("{first_id}\n").into()) {
            // A concurrent restore has taken this number.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => return Ok(result.map(|()| first_id)?),
        }
    }
}

fn read_first_id(store: &dyn ObjectStore, number: u64) -> anyhow::Result<AccountId> {
    let name = format!("{DIRECTORY}/{number}");
    let contents = store.get(&name).map_err(StorageError::StoreUnavailable)?;
    let first_id =
        str::from_utf8(&contents).ok().and_then(|it| it.strip_suffix('\n')?.parse().ok());
    first_id.filter(|&id| id < FIRST_ASSET_ID_END).with_context(|| format!("{name} is damaged"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const CLOCK_ID: AccountId = 60 * RECOVERY_ID_STEP + 5;

    fn create_store() -> (tempfile::TempDir, Arc<dyn ObjectStore>) {
        let directory = tempfile::tempdir().unwrap();
        let url = format!("file://{}", directory.path().display());
        (directory, bursa_archive::open_store(&url).unwrap())
    }

    #[test]
    fn each_reservation_follows_the_previous_one_and_the_backup_whatever_the_clock_says() {
        let ((_directory, store), mut previous_id) = (create_store(), 0);
        let inputs =
            [(9, CLOCK_ID), (9, CLOCK_ID), (9, 0), (2 * CLOCK_ID, CLOCK_ID), (9, CLOCK_ID)];
        for (id_end, clock_id) in inputs.into_iter().cycle().take(12) {
            let first_id = write_reservation(&*store, id_end, clock_id).unwrap();
            assert!(first_id >= previous_id.max(id_end).max(clock_id) + RESERVED_ID_COUNT);
            previous_id = first_id;
        }
    }

    #[test]
    fn shards_share_a_reservation_unless_their_ids_are_too_high_for_it() {
        let directory = tempfile::tempdir().unwrap();
        let store = BackupStore::open(&format!("file://{}", directory.path().display())).unwrap();
        let reserver = AccountIdReserver::new(&store, Time::default());
        let ids = [9, 500, CLOCK_ID].map(|id_end| reserver.reserve_ids(id_end).unwrap());
        assert!(ids[0] == ids[1] && ids[2] >= CLOCK_ID + RESERVED_ID_COUNT, "{ids:?}");
    }

    #[test]
    fn concurrent_restores_reserve_disjoint_ids() {
        let (_directory, store) = create_store();
        let mut ids = std::thread::scope(|scope| {
            let reserve = || write_reservation(&*store, 9, CLOCK_ID).unwrap();
            [(); 8].map(|()| scope.spawn(reserve)).map(|thread| thread.join().unwrap())
        });
        ids.sort_unstable();
        assert!(ids.is_sorted_by(|first, second| first + RESERVED_ID_COUNT <= *second), "{ids:?}");
    }

    #[test]
    fn a_damaged_or_exhausted_reservation_is_refused() {
        let (_directory, store) = create_store();
        for (contents, expected) in [("12", "is damaged"), ("999000000000000\n", "have used up")] {
            store.replace("restores/7", contents.into()).unwrap();
            let error = write_reservation(&*store, 9, CLOCK_ID).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
