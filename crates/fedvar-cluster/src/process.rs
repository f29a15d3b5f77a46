//! The process of one node.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Node;

#[derive(Clone)]
pub(crate) struct Process {
    pub pid: u32,
    /// The process is reaped only under this lock, so `pid` is not reused while a signal is sent.
    child: Arc<Mutex<Child>>,
    exit_status: watch::Receiver<Option<ExitStatus>>,
}

impl Process {
    /// Starts the command of `node`. The kernel kills the process if the launcher dies.
    pub(crate) fn spawn(node: &Node) -> Result<Self> {
        let log_file = File::options().create(true).append(true).open(&node.log_path);
        let log_file = log_file.with_context(|| format!("cannot open {}", node.log_path.display()))?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
        // Ctrl-C reaches only the launcher, which stops the workers while the coordinators still serve.
        command.process_group(0);
        // SAFETY: the closure makes one system call, which is async-signal-safe.
        unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };

        // The parent-death signal follows the spawning thread, so that thread lives as long as the process.
        let (child_sender, child_receiver) = mpsc::channel();
        let (status_sender, exit_status) = watch::channel(None);
        std::thread::Builder::new().name(node.id.clone()).spawn(move || match command.spawn() {
            Ok(child) => {
                let (pid, child) = (child.id(), Arc::new(Mutex::new(child)));
                let _ = child_sender.send(Ok((pid, child.clone())));
                let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
                while waitid(Id::Pid(Pid::from_raw(pid as i32)), flags) == Err(Errno::EINTR) {}
                let mut child = child.lock();
                status_sender.send_replace(Some(child.wait().unwrap_or_default()));
            }
            Err(error) => drop(child_sender.send(Err(error))),
        })?;
        let describe_failure = || format!("cannot run {} for {}", node.command[0], node.id);
        let (pid, child) = child_receiver.recv()?.with_context(describe_failure)?;
        Ok(Self { pid, child, exit_status })
    }

    pub(crate) fn get_exit_status(&self) -> Option<ExitStatus> {
        *self.exit_status.borrow()
    }

    /// Does nothing after the process has exited, because its ID may have been reused.
    pub(crate) fn send_signal(&self, signal: Signal) {
        let _child = self.child.lock();
        if self.get_exit_status().is_none() {
            let _ = kill(Pid::from_raw(self.pid as i32), signal);
        }
    }

    pub(crate) async fn wait_for_exit(mut self) -> ExitStatus {
        self.exit_status.wait_for(Option::is_some).await.ok().and_then(|status| *status).unwrap_or_default()
    }
}
