//! Kills, pauses, restarts and lost disks, in a local cluster.
//!
//! One loop fails coordinators and another fails workers, so their faults overlap at random. A
//! coordinator loses its disk only while the others have caught up, as the promises assume.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fedvar_cluster::{Cluster, Role, Signal};
use futures::future::{join_all, try_join_all};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::Mutex;

use super::Recorder;
use super::bit_flips::{flip_journal_bit, flip_segment_bit};
use super::disturbances::CutDirection;
use super::power_loss::lose_unsynced_writes;
use super::read_errors::{start_read_errors, stop_read_errors};
use crate::history::Event;
use crate::scenario::Scenario;

const FIRST_NODE_STREAM: u64 = 10;
const CRASH_LOOP_LENGTH: usize = 5;
/// Before a power loss, so that a response that precedes its sync is likely to be lost.
const POWER_LOSS_SYNC_DELAY: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug, PartialEq)]
enum NodeFault {
    Kill,
    Pause,
    /// SIGTERM, then a restart.
    Stop,
    KillLeader,
    PauseLeader,
    KillTwo,
    PauseTwo,
    EmptyDisk,
    OlderDisk,
    /// One result segment is removed and another is truncated, while the node is down.
    DamagedSegments,
    /// A and B commit while C is paused, B restarts with an older disk, A is paused, and C resumes.
    OlderDiskWithLaggingPeer,
    KillAllWorkers,
    KillEverything,
    CutFrom(Role),
    SlowDisk,
    HungLeaderDisk,
    ClockStep,
    /// A bit of any store of the ledger is flipped while the node runs, and the node restarts later.
    FlippedBit,
    /// The same in the states of two nodes.
    FlippedStateBits,
    FlippedSegmentBit,
    ChangeMembership,
    Overload,
    /// Half of the reads of result segments fail, at every coordinator.
    ReadErrors,
    /// The same while one coordinator refills an empty disk.
    ReadErrorsWithEmptyDisk,
    CrashLoop,
    OneWayCut(CutDirection),
    /// The leader and further coordinators, this many in total, lose their power at once.
    LeaderPowerLoss(usize),
    /// The same for random coordinators.
    PowerLoss(usize),
}

use NodeFault::*;

const WORKER_FAULTS: [NodeFault; 13] = [
    Kill,
    Kill,
    Kill,
    Pause,
    Pause,
    Pause,
    Stop,
    KillTwo,
    PauseTwo,
    KillAllWorkers,
    CutFrom(Role::Site),
    CutFrom(Role::Site),
    CutFrom(Role::Coordinator),
];
const COORDINATOR_FAULTS: [NodeFault; 24] = [
    DamagedSegments,
    Kill,
    Pause,
    Stop,
    KillLeader,
    KillLeader,
    PauseLeader,
    PauseLeader,
    KillTwo,
    PauseTwo,
    EmptyDisk,
    OlderDisk,
    OlderDiskWithLaggingPeer,
    KillEverything,
    CutFrom(Role::Coordinator),
    CutFrom(Role::Worker),
    SlowDisk,
    HungLeaderDisk,
    ClockStep,
    FlippedBit,
    FlippedStateBits,
    FlippedSegmentBit,
    ChangeMembership,
    Overload,
];

const READ_FAULTS: [NodeFault; 2] = [ReadErrors, ReadErrorsWithEmptyDisk];

const DISK_FAULTS: [NodeFault; 4] = [KillLeader, EmptyDisk, OlderDisk, OlderDiskWithLaggingPeer];
const POWER_FAULTS: [NodeFault; 5] = [PowerLoss(1), PowerLoss(2), PowerLoss(3), LeaderPowerLoss(1), LeaderPowerLoss(2)];

/// Returns the faults that `scenario` has for the nodes of `role`.
fn list_faults(scenario: Scenario, role: Role) -> Vec<NodeFault> {
    match (scenario, role) {
        (Scenario::Faults, Role::Coordinator) => COORDINATOR_FAULTS.into(),
        (Scenario::Faults, Role::Worker) => WORKER_FAULTS.into(),
        (Scenario::ReadErrors, Role::Coordinator) => READ_FAULTS.into(),
        (Scenario::DiskLosses, Role::Coordinator) => DISK_FAULTS.into(),
        (Scenario::PowerLosses, Role::Coordinator) => POWER_FAULTS.into(),
        (Scenario::CrashLoops, _) => vec![CrashLoop; 2],
        (Scenario::OneWayCuts, _) => CutDirection::ALL.map(OneWayCut).into(),
        _ => Vec::new(),
    }
}

pub(super) struct FaultInjector<'a> {
    pub recorder: &'a Recorder,
    pub cluster: &'a Cluster,
    role: Role,
    pub random: StdRng,
}

impl Recorder {
    pub(super) async fn run_node_faults(&self, cluster: &Cluster) {
        let worker_lock = Mutex::new(());
        let run_loop = async |role: Role| {
            let faults =
                Vec::from_iter(self.options.scenarios.iter().flat_map(|&scenario| list_faults(scenario, role)));
            if faults.is_empty() {
                return;
            }
            let random = self.create_random(FIRST_NODE_STREAM + role as u64);
            let mut injector = FaultInjector { recorder: self, cluster, role, random };
            if let Err(error) = injector.run_faults(&faults, &worker_lock).await {
                let event = Event::RecoveryFailure { message: format!("{error:#}") };
                self.history.append_event(self.history.get_time_us(), event);
            }
        };
        tokio::join!(run_loop(Role::Coordinator), run_loop(Role::Worker));
    }

    /// Restarts one coordinator at a time, so that the final reads depend only on the disks.
    pub(super) async fn restart_coordinators(&self, cluster: &Cluster) {
        let restart_node = async |index| {
            let status = cluster.stop_node(index).await;
            cluster.restart_node(index)?;
            ensure!(status.success(), "SIGTERM ended a node with {status}; {}", cluster.describe_log(index));
            cluster.wait_until_ready(index).await
        };
        for index in cluster.get_node_indexes(Role::Coordinator) {
            let start_us = self.history.get_time_us();
            if let Err(error) = restart_node(index).await {
                self.history.append_event(start_us, Event::RecoveryFailure { message: format!("{error:#}") });
            }
        }
    }
}

impl FaultInjector<'_> {
    /// Injects every fault once, in random order, and repeats that until the load ends.
    async fn run_faults(&mut self, faults: &[NodeFault], worker_lock: &Mutex<()>) -> Result<()> {
        let mut pending_faults = Vec::new();
        loop {
            let interval_s = self.recorder.options.fault_interval_s.into();
            let is_running = self.recorder.wait_for_next_step(&mut self.random, interval_s).await;
            if pending_faults.is_empty() {
                pending_faults = faults.to_vec();
                pending_faults.shuffle(&mut self.random);
            }
            let fault = pending_faults.pop().context("there are no faults")?;
            let needs_workers = self.role == Role::Worker || fault == KillEverything;
            let _guard = if needs_workers { Some(worker_lock.lock().await) } else { None };
            for index in self.cluster.get_node_indexes(self.role) {
                let status = self.cluster.get_exit_status(index);
                ensure!(
                    status.is_none(),
                    "a node exited by itself with {status:?}; {}",
                    self.cluster.describe_log(index)
                );
            }
            if !is_running {
                return Ok(());
            }
            let targets = self.select_targets(fault).await;
            let start_us = self.recorder.history.get_time_us();
            let result = self.inject_fault(fault, &targets).await;
            let nodes = targets.iter().map(|&index| self.cluster.get_description().nodes[index].id.clone()).collect();
            let kind = format!("{:?} {fault:?}", self.role);
            self.recorder.history.append_event(start_us, Event::NodeFault { kind, nodes });
            result?;
            if self.role == Role::Coordinator {
                let indexes = self.cluster.get_node_indexes(self.role);
                try_join_all(indexes.into_iter().map(|index| self.cluster.wait_until_ready(index))).await?;
            }
        }
    }

    async fn select_targets(&mut self, fault: NodeFault) -> Vec<usize> {
        let mut targets = self.cluster.get_node_indexes(self.role);
        targets.shuffle(&mut self.random);
        if matches!(fault, KillLeader | PauseLeader | HungLeaderDisk | OlderDiskWithLaggingPeer | LeaderPowerLoss(_))
            && let Ok(leader_index) = self.cluster.find_leader_index().await
        {
            targets.sort_by_key(|&index| index != leader_index);
        }
        match fault {
            KillEverything => targets.extend(self.cluster.get_node_indexes(Role::Worker)),
            KillAllWorkers | OlderDiskWithLaggingPeer | ReadErrors | ReadErrorsWithEmptyDisk => {}
            KillTwo | PauseTwo | FlippedStateBits => targets.truncate(2),
            PowerLoss(count) | LeaderPowerLoss(count) => targets.truncate(count),
            _ => targets.truncate(1),
        }
        targets
    }

    /// Most outages are shorter than a lease, and some are longer than a quarantine.
    async fn wait_for_outage_end(&mut self) {
        let max_duration_s = f64::from(self.recorder.options.max_fault_duration_s);
        let duration = Duration::from_secs_f64(max_duration_s * self.random.random::<f64>().powi(3));
        self.recorder.load_end.run_until_cancelled(tokio::time::sleep(duration)).await;
    }

    async fn inject_fault(&mut self, fault: NodeFault, targets: &[usize]) -> Result<()> {
        let cluster = self.cluster;
        match fault {
            Pause | PauseLeader | PauseTwo => {
                targets.iter().for_each(|&index| cluster.send_signal(index, Signal::SIGSTOP));
                self.wait_for_outage_end().await;
                targets.iter().for_each(|&index| cluster.send_signal(index, Signal::SIGCONT));
                return Ok(());
            }
            OlderDiskWithLaggingPeer => return self.restore_disk_with_lagging_peer(targets).await,
            CutFrom(role) => return self.cut_links(targets[0], role).await,
            OneWayCut(direction) => return self.cut_one_way(targets[0], direction).await,
            CrashLoop => self.crash_repeatedly(targets[0]).await?,
            PowerLoss(_) | LeaderPowerLoss(_) => self.cut_power(targets).await?,
            ClockStep => return self.step_clock(targets[0]).await,
            FlippedBit | FlippedStateBits => {
                for &index in targets {
                    let (directory, mut random) =
                        (self.get_data_directory(index).to_owned(), StdRng::from_rng(&mut self.random));
                    let store_prefix = if fault == FlippedBit { "" } else { "state-" };
                    tokio::task::spawn_blocking(move || flip_journal_bit(&directory, store_prefix, &mut random))
                        .await??;
                }
                // A node runs on the damaged file, and meets it at the restart at the latest.
                self.wait_for_outage_end().await;
                join_all(targets.iter().map(|&index| cluster.kill_node(index))).await;
            }
            FlippedSegmentBit => {
                let directory = self.get_data_directory(targets[0]).to_owned();
                let flip = flip_segment_bit(&directory, &mut self.random)?;
                self.wait_for_disturbance_end().await;
                // Damage that nobody has read yet would overlap the loss of the next disk.
                return flip.map_or(Ok(()), |flip| flip.undo());
            }
            ReadErrors => return self.fail_reads(targets, None).await,
            ReadErrorsWithEmptyDisk => return self.fail_reads(targets, Some(targets[0])).await,
            SlowDisk => return self.slow_disk(targets[0]).await,
            HungLeaderDisk => return self.hang_disk(targets[0]).await,
            ChangeMembership => return self.change_membership(targets[0]).await,
            Overload => {
                self.overload_cluster().await;
                return Ok(());
            }
            Stop => {
                let status = cluster.stop_node(targets[0]).await;
                ensure!(status.success(), "SIGTERM ended a node with {status}; {}", cluster.describe_log(targets[0]));
            }
            _ => drop(join_all(targets.iter().map(|&index| cluster.kill_node(index))).await),
        }
        match fault {
            EmptyDisk => fs::remove_dir_all(self.get_data_directory(targets[0]))?,
            DamagedSegments => self.damage_segments(targets[0])?,
            OlderDisk => self.restore_disk(targets[0]).await?,
            // The first copy is kept until it is restored, so that its age varies.
            Kill | KillLeader if self.role == Role::Coordinator => self.save_disk(targets[0]).await?,
            _ => {}
        }
        self.wait_for_outage_end().await;
        targets.iter().try_for_each(|&index| cluster.restart_node(index))
    }

    async fn restore_disk_with_lagging_peer(&mut self, targets: &[usize]) -> Result<()> {
        let (cluster, &[leader, restored, lagging]) = (self.cluster, targets) else { return Ok(()) };
        cluster.kill_node(restored).await;
        self.save_disk(restored).await?;
        cluster.restart_node(restored)?;
        cluster.wait_until_ready(restored).await?;
        cluster.send_signal(lagging, Signal::SIGSTOP);
        self.recorder.wait_for_next_step(&mut self.random, 3.0).await;
        cluster.kill_node(restored).await;
        cluster.send_signal(leader, Signal::SIGSTOP);
        // The restart discards what the lagging node's sockets have received.
        cluster.kill_node(lagging).await;
        self.restore_disk(restored).await?;
        cluster.restart_node(restored)?;
        cluster.restart_node(lagging)?;
        self.recorder.wait_for_next_step(&mut self.random, 5.0).await;
        cluster.send_signal(leader, Signal::SIGCONT);
        Ok(())
    }

    /// Leaves the node killed.
    async fn crash_repeatedly(&mut self, node_index: usize) -> Result<()> {
        self.cluster.kill_node(node_index).await;
        for _ in 1..CRASH_LOOP_LENGTH {
            self.cluster.restart_node(node_index)?;
            self.recorder.wait_for_next_step(&mut self.random, 2.0).await;
            self.cluster.kill_node(node_index).await;
        }
        Ok(())
    }

    /// Leaves the nodes killed.
    async fn cut_power(&mut self, targets: &[usize]) -> Result<()> {
        let cluster = self.cluster;
        let set_sync_delay = |delay| {
            targets.iter().try_for_each(|&index| cluster.update_faults(index, |faults| faults.sync_delay = delay))
        };
        set_sync_delay(POWER_LOSS_SYNC_DELAY)?;
        self.recorder.wait_for_next_step(&mut self.random, 1.0).await;
        join_all(targets.iter().map(|&index| cluster.kill_node(index))).await;
        for &index in targets {
            let start_us = self.recorder.history.get_time_us();
            let (directory, mut random) =
                (self.get_data_directory(index).to_owned(), StdRng::from_rng(&mut self.random));
            let count = tokio::task::spawn_blocking(move || lose_unsynced_writes(&directory, &mut random)).await??;
            self.recorder.history.append_event(start_us, Event::LostWrites { count });
        }
        set_sync_delay(Duration::ZERO)
    }

    async fn fail_reads(&mut self, targets: &[usize], emptied_index: Option<usize>) -> Result<()> {
        let start_us = self.recorder.history.get_time_us();
        if let Some(index) = emptied_index {
            self.cluster.kill_node(index).await;
            fs::remove_dir_all(self.get_data_directory(index))?;
            self.cluster.restart_node(index)?;
        }
        targets.iter().try_for_each(|&index| start_read_errors(self.get_data_directory(index)))?;
        self.wait_for_disturbance_end().await;
        let count = targets.iter().map(|&index| stop_read_errors(self.get_data_directory(index))).sum::<Result<_>>()?;
        self.recorder.history.append_event(start_us, Event::ReadErrors { count });
        Ok(())
    }

    fn damage_segments(&mut self, node_index: usize) -> Result<()> {
        let entries = fs::read_dir(self.get_data_directory(node_index).join("results")).into_iter().flatten();
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.shuffle(&mut self.random);
        if let [removed, truncated, ..] = &paths[..] {
            fs::remove_file(removed)?;
            let file = fs::File::options().write(true).open(truncated)?;
            file.set_len(file.metadata()?.len() / 2)?;
        }
        Ok(())
    }

    fn get_data_directory(&self, node_index: usize) -> &Path {
        &self.cluster.get_description().nodes[node_index].data_directory
    }

    fn get_copy_directory(&self, node_index: usize) -> PathBuf {
        self.get_data_directory(node_index).with_extension("older")
    }

    /// Copies the disk of a node that is not running, unless a copy exists. `cp` keeps sparse files sparse.
    async fn save_disk(&self, node_index: usize) -> Result<()> {
        let (source, target) = (self.get_data_directory(node_index), self.get_copy_directory(node_index));
        if !target.exists() {
            let status = tokio::process::Command::new("cp").arg("-a").arg(source).arg(target).status().await?;
            ensure!(status.success(), "cannot copy {}: cp ended with {status}", source.display());
        }
        Ok(())
    }

    /// Replaces the disk with its copy. Without one, the node first runs for a while after a copy is made.
    async fn restore_disk(&mut self, node_index: usize) -> Result<()> {
        if !self.get_copy_directory(node_index).exists() {
            self.save_disk(node_index).await?;
            self.cluster.restart_node(node_index)?;
            self.cluster.wait_until_ready(node_index).await?;
            self.recorder.wait_for_next_step(&mut self.random, 3.0).await;
            self.cluster.kill_node(node_index).await;
        }
        fs::remove_dir_all(self.get_data_directory(node_index))?;
        Ok(fs::rename(self.get_copy_directory(node_index), self.get_data_directory(node_index))?)
    }
}
