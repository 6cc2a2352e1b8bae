use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use bursa_storage::RuntimeStore;

/// The runtime store of a simulated machine. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct MemoryRuntimeStore {
    bytes: Arc<Mutex<Vec<u8>>>,
}

impl MemoryRuntimeStore {
    /// Simulates a reboot.
    pub fn clear(&self) {
        self.lock(0).clear();
    }

    /// Returns a store of its own with the same contents.
    pub fn fork(&self) -> Self {
        Self { bytes: Arc::new(Mutex::new(self.lock(0).clone())) }
    }

    fn lock(&self, length_min: usize) -> MutexGuard<'_, Vec<u8>> {
        let mut bytes = self.bytes.lock().expect("a thread panicked while using the runtime store");
        let length = bytes.len().max(length_min);
        bytes.resize(length, 0);
        bytes
    }
}

impl RuntimeStore for MemoryRuntimeStore {
    fn read_at(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        let end = offset + buffer.len();
        buffer.copy_from_slice(&self.lock(end)[offset..end]);
        Ok(())
    }

    fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len();
        self.lock(end)[offset..end].copy_from_slice(bytes);
        Ok(())
    }
}
