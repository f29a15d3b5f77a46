//! The planner's rules, without time or sockets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::{Catalog, CatalogChange, Site};
use fedvar_protocol::grants::{GrantTable, PoolKey, WorkerId};
use fedvar_protocol::tuning::StorageTuning;
use fedvar_storage::{PermitUsage, SiteContact};

use crate::daily_budget::build_allowance;
use crate::planner::{Observations, plan_table};
use fedvar_lease::protocol::WorkerReport;
use fedvar_lease::timing::{LEASE_DURATION, RESERVE_DURATION, compute_quarantine};

/// A worker of the table that has no report is silent, and has been suspended for `suspension_age`.
#[derive(Default)]
struct Fixture {
    table: GrantTable,
    catalog: Catalog,
    reports: BTreeMap<WorkerId, WorkerReport>,
    suspension_age: Duration,
    day: u64,
    /// Otherwise every reader needs the whole cap.
    is_idle: bool,
    drained_addresses: BTreeSet<String>,
    undrained_addresses: BTreeSet<String>,
}

impl Fixture {
    fn new(site_count: usize, cap: u32, worker_count: u64) -> Self {
        let mut fixture = Self::default();
        (0..site_count).for_each(|index| fixture.put_site(build_site(index, cap)));
        (0..worker_count).for_each(|worker| fixture.start_worker(worker, worker));
        fixture.run_planner();
        fixture
    }

    fn put_site(&mut self, site: Site) {
        self.catalog.apply_change(self.catalog.version + 1, CatalogChange::PutSite(Arc::new(site)));
    }

    fn start_worker(&mut self, worker: WorkerId, host_number: u64) {
        self.reports.insert(worker, WorkerReport { rpc_address: format!("host{host_number}"), ..Default::default() });
    }

    fn plan_once(&mut self) -> bool {
        for site in self.catalog.sites.values() {
            for report in self.reports.values_mut() {
                let usage = report.usage.entry(PoolKey::for_site(site)).or_default();
                usage.demand = if self.is_idle { 0 } else { site.max_concurrent_reads };
            }
        }
        let silent_workers: BTreeSet<_> =
            self.table.workers.keys().filter(|worker| !self.reports.contains_key(worker)).copied().collect();
        let observations = Observations {
            catalog: &self.catalog,
            tuning: &StorageTuning::default(),
            reports: self.reports.iter().map(|(&worker, report)| (worker, report)).collect(),
            suspension_ages: silent_workers.iter().map(|&worker| (worker, self.suspension_age)).collect(),
            silent_workers,
            running_workers: self.reports.keys().copied().collect(),
            day: self.day,
            drained_addresses: &self.drained_addresses,
            undrained_addresses: &self.undrained_addresses,
        };
        let table = plan_table(&self.table, &observations);
        table.map(|table| self.table = GrantTable { revision: table.revision + 1, ..table }).is_some()
    }

    /// Plans until nothing changes, with workers that apply each table at once.
    fn run_planner(&mut self) {
        for _ in 0..10 {
            self.reports.values_mut().for_each(|report| report.revision = self.table.revision);
            if !self.plan_once() {
                return;
            }
        }
        panic!("the table keeps changing");
    }

    fn count_usable_permits(&self) -> u32 {
        self.table.list_readers("s0").iter().map(|reader| reader.permit_count).sum()
    }

    fn list_readers(&self) -> Vec<WorkerId> {
        self.table.list_readers("s0").iter().map(|reader| reader.worker).collect()
    }

    fn set_usage(&mut self, worker: WorkerId, usage: PermitUsage) {
        self.reports.get_mut(&worker).unwrap().usage.insert(PoolKey::for_site(&self.catalog.sites["s0"]), usage);
    }

    /// Lets the readers use all of their installments, until no further one is granted. Returns the sum of their counters.
    fn exhaust_daily_budget(&mut self) -> u64 {
        let key = PoolKey::for_site(&self.catalog.sites["s0"]);
        for _ in 0..50 {
            self.run_planner();
            for worker in self.list_readers() {
                let byte_count = self.table.pools[&key].grants[&worker].byte_ceiling.unwrap();
                self.set_usage(worker, PermitUsage { byte_count, blocked_byte_count: 100, ..Default::default() });
            }
        }
        self.reports.values().map(|report| report.usage[&key].byte_count).sum()
    }

    fn list_memberships(&self) -> BTreeSet<(WorkerId, &str)> {
        let sites = self.catalog.sites.keys();
        sites
            .flat_map(|site| self.table.list_readers(site).into_iter().map(|reader| (reader.worker, &**site)))
            .collect()
    }
}

fn build_site(index: usize, cap: u32) -> Site {
    let (id, url) = (format!("s{index}").into(), format!("https://site{index}.example/"));
    Site { id, url, max_concurrent_reads: cap, max_read_duration_ms: 60_000, ..Site::default() }
}

#[test]
fn groups_are_balanced_and_a_new_worker_moves_only_its_share() {
    for (site_count, worker_count, group_size) in [(40, 4, 3), (40, 8, 3), (40, 63, 13), (200, 99, 4), (1, 2, 2)] {
        let mut fixture = Fixture::new(site_count, 300, worker_count);
        assert_eq!((fixture.table.list_readers("s0").len(), fixture.count_usable_permits()), (group_size, 270));
        let previous = Fixture { table: fixture.table.clone(), catalog: fixture.catalog.clone(), ..Fixture::default() };
        fixture.start_worker(worker_count, worker_count);
        fixture.run_planner();
        let memberships = fixture.list_memberships();
        assert!(memberships.difference(&previous.list_memberships()).all(|&(worker, _)| worker == worker_count));
        let loads = (0..=worker_count).map(|worker| memberships.iter().filter(|entry| entry.0 == worker).count());
        assert!(loads.clone().max().unwrap() - loads.min().unwrap() <= 1);
    }
}

#[test]
fn site_with_a_large_share_of_the_caps_has_more_readers() {
    let mut fixture = Fixture::new(100, 50, 20);
    assert_eq!(fixture.list_readers().len(), 3);
    fixture.put_site(build_site(0, 500));
    fixture.run_planner();
    assert_eq!((fixture.list_readers().len(), fixture.table.list_readers("s1").len()), (8 * 20 * 500 / 5450, 3));
}

#[test]
fn large_sites_are_spread_over_workers_that_join_one_at_a_time() {
    const LARGE_SITE_IDS: [&str; 4] = ["s0", "s1", "s10", "s11"];
    let mut fixture = Fixture::new(100, 10, 3);
    LARGE_SITE_IDS.iter().for_each(|id| fixture.put_site(build_site(id[1..].parse().unwrap(), 40)));
    for worker in 3..12 {
        fixture.start_worker(worker, worker);
        fixture.run_planner();
    }
    let memberships = fixture.list_memberships();
    for worker in 0..12 {
        let site_ids = || memberships.iter().filter(|entry| entry.0 == worker).map(|entry| entry.1);
        let large_site_count = site_ids().filter(|id| LARGE_SITE_IDS.contains(id)).count();
        assert_eq!((large_site_count, site_ids().count()), (1, 25), "worker {worker}");
    }
}

#[test]
fn report_from_before_a_grant_releases_nothing() {
    let mut fixture = Fixture::new(1, 2, 1);
    fixture.start_worker(1, 1);
    while fixture.plan_once() {}
    assert_eq!((fixture.count_usable_permits(), fixture.table.list_readers("s0").len()), (1, 1));
    fixture.run_planner();
    assert_eq!(fixture.table.list_readers("s0").len(), 2);
}

#[test]
fn silent_worker_keeps_its_permits_for_the_quarantine_and_then_a_reserve() {
    let quarantine = compute_quarantine(Duration::from_secs(60));
    assert_eq!(quarantine, Duration::from_millis(72_710));
    for (cap, expected_counts) in
        [(1, [0, 1, 1]), (2, [0, 1, 2]), (3, [1, 2, 2]), (4, [1, 2, 3]), (300, [15, 269, 270])]
    {
        let mut fixture = Fixture::new(1, cap, 1);
        fixture.reports.clear();
        fixture.start_worker(1, 1);
        let counts = [quarantine - Duration::from_millis(1), quarantine, RESERVE_DURATION].map(|age| {
            fixture.suspension_age = age;
            fixture.run_planner();
            fixture.count_usable_permits()
        });
        assert_eq!((counts, fixture.table.workers.len()), (expected_counts, 1), "cap {cap}");
    }
}

#[test]
fn restart_at_the_same_address_needs_no_reserve() {
    let mut fixture = Fixture::new(1, 2, 1);
    fixture.reports.clear();
    fixture.start_worker(1, 0);
    fixture.suspension_age = compute_quarantine(Duration::from_secs(60));
    fixture.run_planner();
    assert_eq!(fixture.count_usable_permits(), 2);
}

impl Fixture {
    /// Replaces the process of `worker` with one that has the next ID at the same address.
    fn crash_worker(&mut self, worker: WorkerId) -> WorkerId {
        let WorkerReport { rpc_address, .. } = self.reports.remove(&worker).unwrap();
        self.reports.insert(worker + 100, WorkerReport { rpc_address, ..Default::default() });
        self.run_planner();
        worker + 100
    }

    fn set_uptime(&mut self, worker: WorkerId, uptime_s: u64) {
        self.reports.get_mut(&worker).unwrap().uptime = Duration::from_secs(uptime_s);
        self.run_planner();
    }
}

#[test]
fn worker_in_a_crash_loop_gets_no_permit_until_it_stays_up() {
    for cap in [2, 4, 300] {
        let mut fixture = Fixture::new(1, cap, 3);
        let mut worker = fixture.crash_worker(fixture.list_readers()[0]);
        let quarantined_count = fixture.table.count_quarantined_permits("s0");
        for crash_index in 0..30 {
            // The first predecessor's quarantine ends meanwhile.
            fixture.suspension_age = Duration::from_secs(6 * crash_index);
            fixture.set_uptime(worker, 6);
            assert!(!fixture.list_readers().contains(&worker) && fixture.count_usable_permits() > 0, "cap {cap}");
            worker = fixture.crash_worker(worker);
            assert!(fixture.table.count_quarantined_permits("s0") <= quarantined_count, "cap {cap}");
        }
        fixture.set_uptime(worker, 73);
        assert_eq!(
            (fixture.table.workers[&worker].crash_count, fixture.list_readers().len()),
            (0, 3.min(cap as usize))
        );
    }
}

#[test]
fn sole_worker_starts_at_once_on_a_share_that_halves_with_each_crash_and_doubles_with_its_uptime() {
    let mut fixture = Fixture { is_idle: true, ..Fixture::default() };
    fixture.put_site(build_site(0, 300));
    fixture.start_worker(0, 0);
    fixture.run_planner();
    let (mut worker, mut permit_counts) = (0, Vec::new());
    for _ in 0..12 {
        worker = fixture.crash_worker(worker);
        permit_counts.push(fixture.count_usable_permits());
    }
    assert!(permit_counts.is_sorted_by(|left, right| left >= right) && permit_counts[11] > 0, "{permit_counts:?}");
    fixture.suspension_age = compute_quarantine(Duration::from_secs(60));
    let counts = [0, 10, 20, 40].map(|uptime_s| {
        fixture.set_uptime(worker, uptime_s);
        fixture.count_usable_permits()
    });
    assert_eq!(counts, [16, 33, 67, 100]);
}

#[test]
fn restarted_majority_reads_only_the_large_caps() {
    for (cap, expected_reader_count) in [(10, 1), (300, 3)] {
        let mut fixture = Fixture::new(1, cap, 3);
        fixture.crash_worker(0);
        fixture.crash_worker(1);
        assert_eq!(fixture.list_readers().len(), expected_reader_count, "cap {cap}");
    }
}

#[test]
fn changed_url_waits_for_the_reads_at_the_old_one() {
    let mut fixture = Fixture::new(1, 2, 1);
    let usage = (PoolKey::for_site(&build_site(0, 2)), PermitUsage { occupied_count: 1, ..PermitUsage::default() });
    fixture.reports.get_mut(&0).unwrap().usage.extend([usage]);
    fixture.put_site(Site { url: "https://site0.example/moved/".into(), ..build_site(0, 2) });
    fixture.run_planner();
    assert_eq!(fixture.count_usable_permits(), 1);
}

#[test]
fn site_below_the_url_of_a_deleted_one_waits_for_its_reads() {
    let mut fixture = Fixture::new(0, 2, 1);
    let deleted_site = Site { id: "deleted".into(), ..build_site(0, 2) };
    fixture.put_site(deleted_site.clone());
    fixture.run_planner();
    let usage = (PoolKey::for_site(&deleted_site), PermitUsage { occupied_count: 2, ..PermitUsage::default() });
    fixture.reports.get_mut(&0).unwrap().usage.extend([usage]);
    fixture.catalog.apply_change(2, CatalogChange::DeleteSite(deleted_site.id));
    fixture.put_site(Site { url: "https://site0.example/below/".into(), ..build_site(0, 2) });
    fixture.run_planner();
    assert_eq!(fixture.count_usable_permits(), 0);
}

#[test]
fn crash_of_idle_readers_leaves_most_permits_to_their_successors() {
    let mut fixture = Fixture::new(1, 300, 3);
    fixture.is_idle = true;
    fixture.run_planner();
    assert_eq!(fixture.count_usable_permits(), 102);
    fixture.reports.clear();
    (0..3).for_each(|host_number| fixture.start_worker(3 + host_number, host_number));
    fixture.is_idle = false;
    fixture.run_planner();
    assert_eq!(fixture.count_usable_permits(), 168);
}

#[test]
fn readers_of_each_site_are_in_different_failure_domains() {
    let mut fixture = Fixture::new(40, 300, 0);
    for worker in 0..12 {
        fixture.start_worker(worker, worker);
        fixture.reports.get_mut(&worker).unwrap().failure_domain = format!("rack{}", worker / 3).into();
        fixture.run_planner();
    }
    let memberships = fixture.list_memberships();
    assert_eq!(memberships.iter().map(|&(worker, site)| (worker / 3, site)).collect::<BTreeSet<_>>().len(), 120);
    assert!((0..12).all(|worker| memberships.iter().filter(|entry| entry.0 == worker).count() == 10));
}

#[test]
fn daily_limit_is_granted_in_full_once_each_day() {
    let mut fixture = Fixture::new(1, 30, 3);
    fixture.put_site(Site { max_bytes_per_day: Some(1_000_000), ..build_site(0, 30) });
    // The clock of a later leader can be behind, or far ahead until it is corrected.
    for (day, expected_total) in
        [(1, 1_000_000), (2, 2_000_000), (1, 2_000_000), (900, 3_000_000), (3, 3_000_000), (5, 4_000_000)]
    {
        fixture.day = day;
        assert_eq!(fixture.exhaust_daily_budget(), expected_total);
    }
}

#[test]
fn quarantine_covers_the_requests_under_an_earlier_max_read_duration() {
    for (reported_duration_ms, has_current_catalog, expected_permit_count) in
        [(Some(60_000), true, 0), (None, true, 0), (Some(1_000), false, 0), (Some(1_000), true, 2)]
    {
        let mut fixture = Fixture::new(1, 2, 1);
        fixture.put_site(Site { max_read_duration_ms: 1_000, ..build_site(0, 2) });
        let report = fixture.reports.get_mut(&0).unwrap();
        report.catalog_version = fixture.catalog.version - u64::from(!has_current_catalog);
        report.usage.values_mut().for_each(|usage| usage.max_read_duration_ms = reported_duration_ms);
        fixture.run_planner();
        fixture.reports.clear();
        fixture.start_worker(1, 0);
        fixture.suspension_age = compute_quarantine(Duration::from_secs(1));
        fixture.run_planner();
        assert_eq!(fixture.count_usable_permits(), expected_permit_count, "{reported_duration_ms:?}");
    }
}

#[test]
fn daily_limit_follows_a_site_to_its_new_url() {
    let mut fixture = Fixture::new(1, 30, 3);
    let site = Site { max_bytes_per_day: Some(1_000_000), ..build_site(0, 30) };
    fixture.put_site(site.clone());
    assert_eq!(fixture.exhaust_daily_budget(), 1_000_000);
    fixture.put_site(Site { url: "https://moved.example/".into(), ..site.clone() });
    assert_eq!(fixture.exhaust_daily_budget(), 0);
    fixture.put_site(site);
    assert_eq!(fixture.exhaust_daily_budget(), 1_000_000);
    fixture.day += 1;
    assert_eq!(fixture.exhaust_daily_budget(), 2_000_000);
}

#[test]
fn higher_cap_under_a_byte_rate_waits_for_the_holders_of_the_earlier_one() {
    for is_cut in [false, true] {
        let mut fixture = Fixture::new(1, 1, 1);
        fixture.start_worker(1, 1);
        fixture.put_site(Site { max_bytes_per_second: Some(1_000), ..build_site(0, 40) });
        fixture.reports.retain(|&worker, _| !is_cut || worker != 0);
        fixture.run_planner();
        assert_eq!(fixture.count_usable_permits(), u32::from(!is_cut));
        fixture.reports.values_mut().for_each(|report| report.catalog_version = fixture.catalog.version);
        fixture.suspension_age = 2 * LEASE_DURATION;
        fixture.run_planner();
        assert_eq!(fixture.count_usable_permits(), 36 - u32::from(is_cut));
    }
}

#[test]
fn permits_above_a_lowered_cap_keep_their_share_of_the_byte_rate() {
    let mut fixture = Fixture::new(1, 40, 3);
    fixture.put_site(build_site(0, 4));
    fixture.plan_once();
    let pool = &fixture.table.pools[&PoolKey::for_site(&build_site(0, 4))];
    assert_eq!(build_allowance(pool, 0).excess_count, 32);
}

/// Returns the permits of the new readers right after all readers of a site with `cap` have crashed.
fn count_permits_after_crash(cap: u32) -> u32 {
    let mut fixture = Fixture::new(1, cap, 6);
    fixture.list_readers().iter().for_each(|reader| drop(fixture.reports.remove(reader)));
    fixture.run_planner();
    fixture.count_usable_permits()
}

#[test]
fn small_cap_has_a_permit_for_the_successor_of_crashed_readers() {
    (3..10).for_each(|cap| assert_eq!(count_permits_after_crash(cap), 1, "cap {cap}"));
}

#[test]
fn cap_of_two_has_no_permit_for_the_successor_of_crashed_readers() {
    assert_eq!(count_permits_after_crash(2), 0);
}

#[test]
fn cap_of_one_has_no_reserve_for_a_worker_that_may_be_paused() {
    let mut fixture = Fixture::new(1, 1, 2);
    fixture.reports.remove(&fixture.list_readers()[0]);
    fixture.suspension_age = compute_quarantine(Duration::from_secs(60));
    fixture.run_planner();
    assert_eq!(fixture.count_usable_permits(), 1);
}

#[test]
fn readers_that_are_cut_from_a_site_are_replaced_at_any_cap() {
    for cap in 1..10 {
        let mut fixture = Fixture::new(1, cap, 6);
        let cut_readers = fixture.list_readers();
        let report_silence = |fixture: &mut Fixture, silence_ms, occupied_count| {
            let usage = PermitUsage { contact: SiteContact::Lost, silence_ms, occupied_count, ..Default::default() };
            cut_readers.iter().for_each(|&reader| fixture.set_usage(reader, usage));
            fixture.run_planner();
        };
        report_silence(&mut fixture, 5_000, cap);
        assert_eq!(fixture.list_readers(), cut_readers);
        let grants = &fixture.table.pools[&PoolKey::for_site(&build_site(0, cap))].grants;
        let candidate = grants.iter().find(|(_, grant)| !grant.is_member && grant.permit_count > 0);
        assert_eq!(candidate.is_some(), cap > 2, "cap {cap}");
        if let Some((&worker, _)) = candidate {
            fixture.set_usage(worker, PermitUsage { contact: SiteContact::Confirmed, ..Default::default() });
        }
        report_silence(&mut fixture, 30_000, cap);
        let has_new_reader = |fixture: &Fixture| fixture.list_readers().iter().any(|id| !cut_readers.contains(id));
        assert_eq!(has_new_reader(&fixture), cap > 2, "cap {cap}");
        report_silence(&mut fixture, 91_000, 0);
        assert!(has_new_reader(&fixture), "cap {cap}");
    }
}

#[test]
fn cut_readers_are_replaced_while_the_pool_of_an_earlier_url_holds_a_reserve() {
    let mut fixture = Fixture::new(1, 3, 6);
    fixture.reports.remove(&fixture.list_readers()[0]);
    fixture.suspension_age = compute_quarantine(Duration::from_secs(60));
    fixture.run_planner();
    fixture.put_site(Site { url: "https://moved.example/".into(), ..build_site(0, 3) });
    fixture.run_planner();
    let cut_readers = fixture.list_readers();
    assert_eq!(cut_readers.len(), 2);
    for &reader in &cut_readers {
        fixture.set_usage(reader, PermitUsage { contact: SiteContact::Lost, silence_ms: 91_000, ..Default::default() });
    }
    fixture.run_planner();
    assert!(fixture.list_readers().iter().any(|reader| !cut_readers.contains(reader)));
}

#[test]
fn paused_worker_returns_with_the_committed_drain_state() {
    for (is_drain, is_entry_expired) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut fixture = Fixture::new(1, 30, 3);
        let run_command = |fixture: &mut Fixture, is_drain| {
            let addresses = if is_drain { &mut fixture.drained_addresses } else { &mut fixture.undrained_addresses };
            addresses.insert("host0".into());
            fixture.run_planner();
            (fixture.drained_addresses, fixture.undrained_addresses) = Default::default();
        };
        run_command(&mut fixture, !is_drain);
        let report = WorkerReport { is_draining: !is_drain, ..fixture.reports.remove(&0).unwrap() };
        fixture.run_planner();
        if !is_entry_expired {
            run_command(&mut fixture, is_drain);
        }
        fixture.suspension_age = RESERVE_DURATION;
        fixture.run_planner();
        assert!(!fixture.table.workers.contains_key(&0));
        if is_entry_expired {
            run_command(&mut fixture, is_drain);
        }
        fixture.reports.insert(0, report);
        fixture.run_planner();
        assert_eq!((fixture.table.workers[&0].is_draining, fixture.list_readers().contains(&0)), (is_drain, !is_drain));
    }
}

#[test]
fn deleted_site_keeps_its_daily_bytes_until_the_end_of_the_day() {
    let site = Site { max_bytes_per_day: Some(1_000_000), ..build_site(0, 30) };
    for deleted_site in [
        site.clone(),
        Site { id: "other".into(), ..site.clone() },
        Site { url: "https://other.example/".into(), ..site.clone() },
    ] {
        let mut fixture = Fixture::new(0, 30, 3);
        let delete_site = |fixture: &mut Fixture, site: &Site| {
            fixture.catalog.apply_change(fixture.catalog.version + 1, CatalogChange::DeleteSite(site.id.clone()));
            fixture.run_planner();
        };
        fixture.put_site(deleted_site.clone());
        fixture.run_planner();
        let pool = fixture.table.pools.values_mut().next().unwrap();
        pool.daily_budget.as_mut().unwrap().granted_byte_count = 700_000;
        delete_site(&mut fixture, &deleted_site);
        fixture.put_site(site.clone());
        assert_eq!(fixture.exhaust_daily_budget(), 300_000, "{deleted_site:?}");
        delete_site(&mut fixture, &site);
        fixture.day += 1;
        fixture.run_planner();
        assert!(fixture.table.pools.is_empty());
    }
}

#[test]
fn later_changes_of_other_resources_delay_no_change_of_a_site() {
    let mut fixture = Fixture::new(1, 1, 1);
    fixture.put_site(Site { max_bytes_per_second: Some(1_000), max_read_duration_ms: 1_000, ..build_site(0, 40) });
    fixture.reports.get_mut(&0).unwrap().catalog_version = fixture.catalog.version;
    fixture.set_usage(0, PermitUsage { max_read_duration_ms: Some(0), ..Default::default() });
    fixture.catalog.apply_change(fixture.catalog.version + 1, CatalogChange::DeleteAssembly("other".into()));
    fixture.run_planner();
    let max_read_duration_ms = fixture.table.pools.values().next().unwrap().max_read_duration_ms;
    assert_eq!((fixture.count_usable_permits(), max_read_duration_ms), (36, 1_000));
}

#[test]
fn expired_entries_are_bounded_and_end_with_a_new_process_at_their_address() {
    let mut fixture = Fixture::new(0, 30, 100);
    fixture.suspension_age = 2 * LEASE_DURATION;
    for worker in (0..100).rev() {
        fixture.reports.remove(&worker);
        fixture.run_planner();
    }
    fixture.start_worker(100, 0);
    fixture.run_planner();
    assert!(fixture.table.expired_workers.keys().copied().eq(1..64));
}

#[test]
fn readers_that_report_no_current_need_yield_only_under_a_byte_rate() {
    for (max_bytes_per_second, expected) in [(None, [90, 90, 90]), (Some(1_000), [268, 1, 1])] {
        let mut fixture = Fixture::new(0, 300, 3);
        fixture.put_site(Site { max_bytes_per_second, ..build_site(0, 300) });
        fixture.run_planner();
        for worker in [1, 2] {
            fixture.set_usage(worker, PermitUsage { is_idle: true, ..Default::default() });
        }
        fixture.run_planner();
        let grants = &fixture.table.pools[&PoolKey::for_site(&fixture.catalog.sites["s0"])].grants;
        assert_eq!([0, 1, 2].map(|worker| grants[&worker].permit_count), expected);
    }
}
