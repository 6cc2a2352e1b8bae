//! Lets SIGTERM and SIGINT end a command that runs as process 1, as in a container.
//!
//! Linux discards a signal to process 1 that has no handler, instead of taking the default action.

#![expect(unsafe_code, reason = "no safe binding tells whether a signal has another handler")]

use libc::{c_int, sighandler_t};

/// Call it before any other handler is installed.
pub fn emulate_default_signal_actions() {
    if std::process::id() == 1 {
        for signal in [libc::SIGTERM, libc::SIGINT] {
            // SAFETY: The handler calls only async-signal-safe functions.
            unsafe { libc::signal(signal, exit_unless_handled as *const () as sighandler_t) };
        }
    }
}

/// Tokio's handler calls the one that it has replaced. The command then decides when to exit.
#[inline(never)]
extern "C" fn exit_unless_handled(signal: c_int) {
    // SAFETY: Zeros are a valid `sigaction`, and without a new action the call only writes `current`.
    unsafe {
        let mut current: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut current);
        if current.sa_sigaction == exit_unless_handled as *const () as sighandler_t {
            libc::_exit(128 + signal);
        }
    }
}
