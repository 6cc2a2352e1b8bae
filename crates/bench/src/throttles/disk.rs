//! Delays a process's `fsync` and `fdatasync` through seccomp notifications. Unlike `strace`, that
//! stops no other system call.

#![expect(unsafe_code, reason = "rustix does not wrap seccomp")]

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Serves the successive processes of one node.
#[derive(Default)]
pub struct SyncInterceptor {
    delay: Arc<Mutex<Duration>>,
}

/// Later syncs have no delay once this is dropped.
pub struct DiskThrottle(Arc<Mutex<Duration>>);

/// Makes each sync of the calling thread and of its future children wait for the returned listener.
pub fn install_filter() -> io::Result<OwnedFd> {
    let create_instruction =
        |code: u32, k: u32, jt: u8| libc::sock_filter { code: code as u16, jt, jf: 0, k };
    let mut instructions = [
        // The number of the system call is at offset 0.
        create_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        create_instruction(libc::BPF_JMP | libc::BPF_JEQ, libc::SYS_fsync as u32, 2),
        create_instruction(libc::BPF_JMP | libc::BPF_JEQ, libc::SYS_fdatasync as u32, 1),
        create_instruction(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
        create_instruction(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0),
    ];
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true)?;
    let (operation, flags) =
        (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    // SAFETY: `program` and its instructions outlive the call, which copies them.
    match unsafe { libc::syscall(libc::SYS_seccomp, operation, flags, &raw const program) } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: The call has returned a new descriptor.
        descriptor => Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) }),
    }
}

impl SyncInterceptor {
    /// Starts a thread that ends with the last process under the filter of `listener`.
    pub fn serve_listener(&self, listener: OwnedFd) {
        let delay = Arc::clone(&self.delay);
        std::thread::spawn(move || delay_notifications(&listener, &delay));
    }

    pub fn delay_syncs(&self, delay: Duration) -> DiskThrottle {
        *self.delay.lock() = delay;
        DiskThrottle(Arc::clone(&self.delay))
    }
}

impl Drop for DiskThrottle {
    fn drop(&mut self) {
        *self.0.lock() = Duration::ZERO;
    }
}

fn delay_notifications(listener: &OwnedFd, delay: &Mutex<Duration>) {
    let mut waiting: Vec<(Instant, u64)> = Vec::new();
    loop {
        let now = Instant::now();
        for (_, id) in waiting.extract_if(.., |(due, _)| *due <= now) {
            continue_call(listener, id);
        }
        let timeout = waiting.iter().map(|(due, _)| *due - now).min();
        let timeout = timeout.and_then(|it| Timespec::try_from(it).ok());
        let mut descriptors = [PollFd::new(listener, PollFlags::IN)];
        // An interrupted poll reports no event, and is repeated.
        let _ = poll(&mut descriptors, timeout.as_ref());
        if descriptors[0].revents().contains(PollFlags::IN) {
            waiting.extend(receive_call(listener).map(|id| (Instant::now() + *delay.lock(), id)));
        } else if descriptors[0].revents().contains(PollFlags::HUP) {
            return;
        }
    }
}

/// Absent if a signal has interrupted the call, which is then restarted.
fn receive_call(listener: &OwnedFd) -> Option<u64> {
    // SAFETY: The structure has only integers, and the request writes exactly one such structure.
    unsafe {
        let mut notification: libc::seccomp_notif = std::mem::zeroed();
        let request = libc::SECCOMP_IOCTL_NOTIF_RECV;
        (libc::ioctl(listener.as_raw_fd(), request, &raw mut notification) == 0)
            .then_some(notification.id)
    }
}

/// Does nothing if a signal has interrupted the call.
fn continue_call(listener: &OwnedFd, id: u64) {
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    let response = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
    // SAFETY: The request reads exactly one such structure.
    unsafe {
        libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw const response)
    };
}
