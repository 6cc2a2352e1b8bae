//! Limits a process's CPU time with `SIGSTOP` and `SIGCONT`. Unlike a cgroup quota, that needs no
//! privilege, and scales whatever number of cores the process uses.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// Far below any timeout of a node, so that the node is slow and never silent.
const PERIOD: Duration = Duration::from_millis(20);

/// The process runs freely again once this is dropped.
pub struct CpuThrottle {
    stop: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl CpuThrottle {
    pub fn start(process_id: u32, cpu_fraction: f64) -> anyhow::Result<Self> {
        let pid = Pid::from_raw(process_id as i32).context("process_id is 0")?;
        let process = pidfd_open(pid, PidfdFlags::empty())?;
        let (stop, stop_receiver) = mpsc::channel();
        let run_time = PERIOD.mul_f64(cpu_fraction);
        let thread = thread::spawn(move || {
            // A signal fails only after the process has exited.
            while stop_receiver.recv_timeout(run_time) == Err(RecvTimeoutError::Timeout) {
                let _ = pidfd_send_signal(&process, Signal::STOP);
                thread::sleep(PERIOD - run_time);
                let _ = pidfd_send_signal(&process, Signal::CONT);
            }
        });
        Ok(Self { stop, thread: Some(thread) })
    }
}

impl Drop for CpuThrottle {
    /// Joins the thread, whose last `SIGCONT` would otherwise end a following `pause`.
    fn drop(&mut self) {
        let _ = self.stop.send(());
        drop(self.thread.take().map(JoinHandle::join));
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use rustix::process::{WaitOptions, waitpid};

    use super::*;

    #[test]
    fn a_throttled_process_is_stopped_and_runs_again_afterwards() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let throttle = CpuThrottle::start(child.id(), 0.1).unwrap();
        let change = waitpid(Some(Pid::from_child(&child)), WaitOptions::UNTRACED).unwrap();
        assert!(change.unwrap().1.stopped());
        drop(throttle);
        // Only a running process exits at the end of its input.
        assert!(child.wait().unwrap().success());
    }
}
