//! The random schedule of faults.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use fedvar_ledger::disk::Table;
use fedvar_results::directory::Directory;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use turmoil::Sim;

use crate::Defect;
use crate::coordinators::{CoordinatorHost, TRUE_DAY};
use crate::host_disk::HostDisk;
use crate::refusals::{check_refusals, is_purged_entry_lost};

enum Repair {
    Restart(String),
    Release(String, String),
    ResetDisk(Arc<HostDisk>),
    StopReadErrors(Arc<HostDisk>),
    /// Makes the coordinator with this index read its damaged log.
    CyclePower(usize),
}

pub struct Faults {
    random: StdRng,
    coordinators: Vec<CoordinatorHost>,
    workers: Vec<String>,
    /// With [`Defect::IgnoreSync`], the disks before the first query, to which a power loss returns.
    first_disks: Vec<Arc<HostDisk>>,
    repairs: Vec<(Duration, Repair)>,
    /// Earlier copies of each coordinator's disk.
    disk_copies: Vec<Vec<Arc<HostDisk>>>,
    /// The coordinators that have lost their disks and are not ready yet. The promises allow a minority.
    recovering_indexes: Vec<usize>,
    /// A coordinator, and the name and content of its file that is not repaired yet. It counts as a lost disk.
    damaged_file: Option<(usize, String, Vec<u8>)>,
    /// The only coordinator that can lose both copies of its state.
    checkpoint_damage_index: Option<usize>,
    /// The coordinators that have had an older or an empty disk, or a damaged log.
    lost_log_indexes: BTreeSet<usize>,
}

impl Faults {
    pub fn new(
        mut random: StdRng,
        coordinators: Vec<CoordinatorHost>,
        workers: Vec<String>,
        defect: Option<Defect>,
    ) -> Self {
        let disk_copies = vec![Vec::new(); coordinators.len()];
        let defective_hosts = coordinators.iter().filter(|_| defect == Some(Defect::IgnoreSync));
        let first_disks = defective_hosts.map(|host| host.copy_disk(&mut random)).collect();
        Self {
            random,
            coordinators,
            workers,
            first_disks,
            repairs: Vec::new(),
            disk_copies,
            recovering_indexes: Vec::new(),
            damaged_file: None,
            checkpoint_damage_index: None,
            lost_log_indexes: BTreeSet::new(),
        }
    }

    pub fn count_segment_copies(&self) -> usize {
        self.coordinators.iter().map(|host| host.get_disk().segments.list_files().map_or(0, |files| files.len())).sum()
    }

    /// Undoes the faults that end by `time`.
    pub fn repair_faults(&mut self, simulation: &mut Sim, time: Duration) {
        let due_repairs: Vec<_> = self.repairs.extract_if(.., |(end_time, _)| *end_time <= time).collect();
        for (_, repair) in due_repairs {
            match repair {
                Repair::CyclePower(index) => {
                    self.cut_power(simulation, index);
                    self.recovering_indexes.push(index);
                    simulation.bounce(&*self.coordinators[index].name);
                }
                Repair::Restart(host) if simulation.is_host_running(&*host) => {}
                Repair::Restart(host) => simulation.bounce(host),
                Repair::Release(left, right) => simulation.release(left, right),
                Repair::StopReadErrors(disk) => disk.segments.set_read_fault(|_, _| false),
                Repair::ResetDisk(disk) => {
                    disk.set_full(false);
                    disk.set_hung(false);
                    disk.set_latency(Duration::from_millis(1));
                }
            }
        }
    }

    fn are_disks_intact(&mut self) -> bool {
        self.recovering_indexes.retain(|index| !self.coordinators[*index].is_ready());
        self.damaged_file.take_if(|(index, name, content)| {
            let file = self.coordinators[*index].get_disk().segments.open_file(name);
            !file.and_then(|file| file.read_range(0, content.len())).is_ok_and(|current| current == *content)
        });
        let has_damaged_store = self.repairs.iter().any(|(_, repair)| matches!(repair, Repair::CyclePower(_)));
        self.recovering_indexes.is_empty() && self.damaged_file.is_none() && !has_damaged_store
    }

    /// Returns whether the faults have destroyed every copy of a committed entry. Fails unless the cluster then refuses.
    ///
    /// That takes the state and the checkpoint of one coordinator, and the disk or the log of another.
    pub fn check_unrecoverable_loss(&self, simulation: &mut Sim) -> Result<bool> {
        let Some(damaged_index) = self.checkpoint_damage_index else { return Ok(false) };
        let has_other_loss = self.lost_log_indexes.iter().any(|index| *index != damaged_index);
        if !has_other_loss || !is_purged_entry_lost(&self.coordinators, damaged_index)? {
            return Ok(false);
        }
        check_refusals(simulation, &self.coordinators).map(|()| true)
    }

    fn cut_power(&mut self, simulation: &mut Sim, index: usize) -> Repair {
        let host = &self.coordinators[index];
        let disk = match self.first_disks.get(index) {
            Some(first_disk) => Arc::new(first_disk.copy_after_power_loss(|_| 0)),
            None => host.copy_disk(&mut self.random),
        };
        host.crash(simulation, disk);
        Repair::Restart(host.name.clone())
    }

    /// Stops coordinator `index`, replaces its disk by an older or an empty one, and returns the name of that fault.
    fn lose_disk(&mut self, simulation: &mut Sim, index: usize) -> &'static str {
        let older_disk = self.disk_copies[index].choose(&mut self.random).filter(|_| self.random.random_bool(0.7));
        let next_disk = older_disk.map(|disk| disk.copy_after_power_loss(|_| 0)).unwrap_or_default();
        self.coordinators[index].crash(simulation, Arc::new(next_disk));
        self.recovering_indexes.push(index);
        self.lost_log_indexes.insert(index);
        if older_disk.is_some() { "older disks" } else { "emptied disks" }
    }

    /// Loses the disks of the largest minority, with coordinator `first_index`, and cuts the power of most others.
    ///
    /// Returns the indexes of that minority, or `None` while an earlier loss is not repaired.
    pub fn lose_minority(&mut self, simulation: &mut Sim, first_index: usize) -> Option<Vec<usize>> {
        let count = self.coordinators.len();
        if !self.are_disks_intact() {
            return None;
        }
        let mut indexes = Vec::from_iter(0..count);
        indexes.shuffle(&mut self.random);
        indexes.sort_by_key(|index| *index != first_index);
        let (lost_indexes, other_indexes) = indexes.split_at((count - 1) / 2);
        let mut repairs = Vec::new();
        for &index in lost_indexes {
            self.lose_disk(simulation, index);
            repairs.push(Repair::Restart(self.coordinators[index].name.clone()));
        }
        for &index in other_indexes {
            if self.random.random_bool(0.7) {
                repairs.push(self.cut_power(simulation, index));
            }
        }
        let end_time = simulation.elapsed() + Duration::from_millis(self.random.random_range(0..300));
        self.repairs.extend(repairs.into_iter().map(|repair| (end_time, repair)));
        Some(lost_indexes.to_vec())
    }

    /// Restarts coordinator `index` at once, which closes the epoch, while a follower that cannot apply the fence appends.
    fn restart_beside_lagging_voter(&mut self, simulation: &mut Sim, index: usize) -> Vec<Repair> {
        let followers =
            self.coordinators.iter().enumerate().filter(|(other, host)| *other != index && !host.is_leader());
        let disk = Vec::from_iter(followers).choose(&mut self.random).map(|(_, host)| host.get_disk());
        let restart = self.cut_power(simulation, index);
        self.repairs.push((simulation.elapsed(), restart));
        Vec::from_iter(disk.inspect(|disk| disk.ledger.set_hung(true)).map(Repair::ResetDisk))
    }

    /// Flips a bit in one result segment of a coordinator, which may be running.
    fn damage_segment(&mut self, index: usize) {
        let segments = self.coordinators[index].get_disk().segments.clone();
        let files: Vec<_> = segments.list_files().into_iter().flatten().filter(|(_, size)| *size > 0).collect();
        if let Some((name, size)) = files.choose(&mut self.random) {
            let (offset, mask) = (self.random.random_range(0..*size) as usize, 1 << self.random.random_range(0..8));
            segments.damage_file(name, |content| content.get_mut(offset).into_iter().for_each(|byte| *byte ^= mask));
            let content = segments.open_file(name).and_then(|file| file.read_range(0, offset + 1));
            self.damaged_file = content.ok().map(|content| (index, name.clone(), content.to_vec()));
        }
    }

    /// Damages, truncates or removes each file of the write-ahead log of a stopped coordinator, or makes it unreadable.
    fn damage_wal(&mut self, index: usize) {
        let (segments, mut unreadable_names) = (self.coordinators[index].get_disk().segments.clone(), Vec::new());
        let files = segments.list_files().into_iter().flatten();
        for (name, size) in files.filter(|(name, size)| name.starts_with("wal-") && *size > 0) {
            // Each entry ends with a zero, and the filler after the entries has none.
            let content = segments.open_file(&name).and_then(|file| file.read_range(0, size as usize));
            let last_offset = content.ok().and_then(|content| content.iter().rposition(|&byte| byte == 0));
            let offset = self.random.random_range(0..=last_offset.unwrap_or(0));
            match self.random.random_range(0..4) {
                0 => segments.damage_file(&name, |content| content[offset] ^= 1),
                1 => segments.damage_file(&name, |content| content.truncate(offset)),
                2 => segments.remove_file(&name).expect("the directory is in memory"),
                _ => unreadable_names.push(name),
            }
        }
        segments.set_read_fault(move |name, _| unreadable_names.iter().any(|other| other == name));
        self.recovering_indexes.push(index);
    }

    /// Fails half of the reads of result segments at some coordinators for up to 5 s, and returns their names.
    pub fn inject_read_errors(&mut self, time: Duration) -> Vec<String> {
        let end_time = time + Duration::from_millis(self.random.random_range(0..5_000));
        let hosts: Vec<_> = self.coordinators.iter().filter(|_| self.random.random()).collect();
        for disk in hosts.iter().map(|host| host.get_disk()) {
            // The reads that track `damaged_file` run outside of the hosts, and must not fail.
            disk.segments.set_read_fault(|_, _| turmoil::sim_elapsed().is_some() && rand::random());
            self.repairs.push((end_time, Repair::StopReadErrors(disk)));
        }
        hosts.iter().map(|host| host.name.clone()).collect()
    }

    /// Segments are held, not dropped, as TCP would retransmit them when the partition heals.
    fn hold_links<'a>(&self, simulation: &Sim, host: &str, others: impl Iterator<Item = &'a String>) -> Vec<Repair> {
        let others = others.filter(|other| *other != host).inspect(|other| simulation.hold(host, other.as_str()));
        others.map(|other| Repair::Release(host.into(), other.clone())).collect()
    }

    /// Returns the name of the fault and its host.
    pub fn inject_fault(&mut self, simulation: &mut Sim) -> (&'static str, String) {
        let (count, are_disks_intact) = (self.coordinators.len(), self.are_disks_intact());
        let copied_index = self.random.random_range(0..count);
        self.disk_copies[copied_index].push(self.coordinators[copied_index].copy_disk(&mut self.random));

        let leader_index = self.coordinators.iter().position(CoordinatorHost::is_leader);
        let index =
            leader_index.filter(|_| self.random.random_bool(0.4)).unwrap_or_else(|| self.random.random_range(0..count));
        let (mut host, disk) = (self.coordinators[index].name.clone(), self.coordinators[index].get_disk());
        let names: Vec<_> = self.coordinators.iter().map(|host| host.name.clone()).collect();
        let (name, repairs) = match self.random.random_range(0..33) {
            28 => {
                if self.random.random() {
                    disk.ledger.set_hung(true)
                } else {
                    disk.segments.set_hung(true)
                }
                ("partly hung disks", vec![Repair::ResetDisk(disk)])
            }
            24 => {
                disk.set_hung(true);
                ("hung disks", vec![Repair::ResetDisk(disk)])
            }
            26 if self.checkpoint_damage_index.is_none_or(|other| other == index) => {
                // Its log is intact, so it does not count as a lost disk, and another disk can be lost beside it.
                self.checkpoint_damage_index = Some(index);
                for store in ["state", "checkpoint"] {
                    disk.ledger.damage_value(store, Table::Catalog, |count| self.random.random_range(0..count));
                }
                ("damaged states and checkpoints", Vec::new())
            }
            25..27 => {
                // Any number of states can be damaged at once.
                disk.ledger.damage_value("state", Table::Catalog, |count| self.random.random_range(0..count));
                ("damaged states", Vec::new())
            }
            31 | 32 if are_disks_intact => {
                let repairs = (0..count).map(|index| self.cut_power(simulation, index)).collect();
                self.damage_wal(index);
                ("damaged write-ahead logs", repairs)
            }
            27 | 29 | 30 if are_disks_intact => {
                disk.ledger.damage_value("log", Table::Log, |count| self.random.random_range(0..count));
                self.lost_log_indexes.insert(index);
                ("damaged logs", vec![Repair::CyclePower(index)])
            }
            23 => {
                // The promises allow one wrong clock.
                host = self.coordinators[0].name.clone();
                self.coordinators[0].day.store(self.random.random_range(0..2 * TRUE_DAY), Ordering::Relaxed);
                ("clock steps", Vec::new())
            }
            0..5 if are_disks_intact => (self.lose_disk(simulation, index), vec![Repair::Restart(host.clone())]),
            0..8 => ("power losses", vec![self.cut_power(simulation, index)]),
            8 => (
                "power losses of all coordinators",
                (0..count).map(|index| self.cut_power(simulation, index)).collect(),
            ),
            9..13 => ("isolated coordinators", self.hold_links(simulation, &host, names.iter())),
            13..16 => {
                let others: Vec<_> =
                    names.iter().chain(&self.workers).filter(|_| self.random.random_bool(0.4)).cloned().collect();
                ("partial partitions", self.hold_links(simulation, &host, others.iter()))
            }
            16 => {
                disk.set_full(true);
                ("full disks", vec![Repair::ResetDisk(disk)])
            }
            17 => {
                disk.set_latency(Duration::from_millis(self.random.random_range(20..1_500)));
                ("slow disks", vec![Repair::ResetDisk(disk)])
            }
            18 | 19 if self.workers.is_empty() => {
                ("restarts beside a lagging voter", self.restart_beside_lagging_voter(simulation, index))
            }
            20..23 if are_disks_intact => {
                self.damage_segment(index);
                ("damaged segments", Vec::new())
            }
            _ if self.workers.is_empty() => ("power losses", vec![self.cut_power(simulation, index)]),
            _ => {
                host = self.workers.choose(&mut self.random).expect("there are workers").clone();
                simulation.crash(&*host);
                ("worker crashes", vec![Repair::Restart(host.clone())])
            }
        };
        let max_duration_ms = if self.random.random_bool(0.5) { 500 } else { 5_000 };
        let end_time = simulation.elapsed() + Duration::from_millis(self.random.random_range(0..max_duration_ms));
        self.repairs.extend(repairs.into_iter().map(|repair| (end_time, repair)));
        (name, host)
    }
}
