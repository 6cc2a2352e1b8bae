//! The global allocator.

use libmimalloc_sys::{mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;

/// Keeps freed memory in the process. Faulting it in again took up to a fifth of a loaded node's
/// CPU time (journal/page-faults.md). Call it before starting any thread.
#[expect(unsafe_code, reason = "the option has no safe binding")]
pub fn disable_purging() {
    // SAFETY: The call stores an integer in a global table. It must not race with other option
    // accesses, and the process has only one thread.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, -1) }
}

/// For a command that reads a large file, whose freed buffers would otherwise double its peak
/// memory (journal/payroll-workbooks.md). Call it before starting any thread.
#[expect(unsafe_code, reason = "the options have no safe binding")]
pub fn minimize_footprint() {
    // SAFETY: As in `disable_purging`.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, 0) }
    // glibc reserves 64 MiB of address space per thread, which exhausts a limit such as `ulimit -v`.
    #[cfg(target_env = "gnu")]
    // SAFETY: The call sets a parameter of the C allocator, and the process has only one thread.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}
