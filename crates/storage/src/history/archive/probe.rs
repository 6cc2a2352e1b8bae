//! Shows that several machines reach one store, and can upload to it.
//!
//! The marker cannot show that, since every copy of the store has it. A probe is an object that did
//! not exist before the command or the node that asks.

use std::io;

use bursa_protocol::NodeId;
use bytes::Bytes;

use super::Archive;
use super::moves::create_object;
use crate::{ObjectDigest, StorageError, get_object, list_objects, put_object};

const SHARED_CONTENTS: &[u8] = b"Shows that the nodes share this store. It may be deleted.\n";

impl Archive {
    pub fn write_shared_probe(&self, nonce: u128) -> Result<(), StorageError> {
        put_object(&*self.store, &get_directory(nonce), Bytes::from_static(SHARED_CONTENTS))
            .map(drop)
    }

    /// Returns whether this is the store of [`Self::write_shared_probe`].
    pub fn has_shared_probe(&self, nonce: u128) -> Result<bool, StorageError> {
        match get_object(&*self.store, &get_shared_name(nonce)) {
            Err(error) if error.is_object_damage() => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Fails unless [`Self::has_shared_probe`].
    pub fn check_shared_probe(&self, nonce: u128) -> Result<(), StorageError> {
        match self.has_shared_probe(nonce)? {
            true => Ok(()),
            false => Err(create_error(format!(
                "it lacks the new object {}, so it is not the store that the cluster shares",
                get_shared_name(nonce)
            ))),
        }
    }

    /// Makes the kinds of request that an upload and its verification make.
    pub fn check_upload(&self, nonce: u128, node: NodeId) -> Result<(), StorageError> {
        let directory = get_directory(nonce);
        let contents = format!("Shows that node {node} can upload. It may be deleted.\n");
        let name =
            put_object(&*self.store, &directory, contents.into())?.get_object_name(&directory);
        let contents = get_object(&*self.store, &name)?;
        // The records of moves rely on it.
        if create_object(&*self.store, &name, contents).map_err(StorageError::StoreUnavailable)? {
            return Err(create_error(format!(
                "it ignores If-None-Match, and has overwritten {name}"
            )));
        }
        match list_objects(&*self.store, &directory)?.contains(&name) {
            true => Ok(()),
            false => Err(create_error(format!("it does not list the new object {name}"))),
        }
    }
}

fn get_shared_name(nonce: u128) -> String {
    ObjectDigest::compute(SHARED_CONTENTS).get_object_name(&get_directory(nonce))
}

fn get_directory(nonce: u128) -> String {
    format!("probes/{nonce:032x}")
}

fn create_error(message: String) -> StorageError {
    StorageError::StoreUnavailable(io::Error::other(message))
}
