//! The sites, their counters and their faults.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use fedvar_api::admin::SiteRequest;
use fedvar_site::{Behavior, DirectorySource, Fault, FaultKind, Site, SiteConfig};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::Mutex;

use super::{ExternalCluster, Recorder};
use crate::history::Event;
use crate::scenario::{CacheSettings, SITES, Scenario, SitePlan};

pub(super) struct RecordedSite {
    pub plan: &'static SitePlan,
    pub cache_settings: CacheSettings,
    pub server: Site,
    /// Held during a fault.
    pub fault_lock: Mutex<()>,
    /// Held during a change of the cap and during a pause, so that the site's settings have one writer.
    pub settings_lock: Mutex<()>,
    url: String,
    ca_file: Option<PathBuf>,
    last_sample_us: AtomicU64,
}

impl RecordedSite {
    pub(super) async fn start(
        index: usize,
        scenarios: &[Scenario],
        directory: &Path,
        external: Option<&ExternalCluster>,
    ) -> Result<Self> {
        let plan = &SITES[index];
        let mut config = SiteConfig::from(Behavior {
            max_concurrent_reads: plan.caps[0],
            max_read_duration_s: plan.max_read_duration_s,
            latency_median_ms: f64::from(plan.caps[0]).clamp(4.0, 40.0),
            latency_p99_ms: f64::from(plan.caps[0]).clamp(4.0, 40.0) * 5.0,
            stall_probability: plan.stall_probability,
            stall_ms: plan.max_read_duration_s * 950.0,
            bandwidth_mbit_s: Some(1000.0),
        });
        let (mut url, mut ca_file) = (None, None);
        if let Some(external) = external {
            let port = external.site_port + index as u16;
            let certificate_directory = external.certificate_directory.canonicalize()?;
            config.listen = ([0, 0, 0, 0], port).into();
            config.tls_certificate = Some(certificate_directory.join("server.pem"));
            config.tls_key = Some(certificate_directory.join("server.key"));
            url = Some(format!("https://{}:{port}/", external.site_host));
            ca_file = Some(certificate_directory.join("ca.pem"));
        }
        let server = Site::start(&config, Arc::new(DirectorySource::new(directory)?)).await?;
        Ok(Self {
            plan,
            cache_settings: CacheSettings::new(index, scenarios),
            fault_lock: Mutex::default(),
            settings_lock: Mutex::default(),
            url: url.unwrap_or_else(|| server.get_url()),
            server,
            ca_file,
            last_sample_us: 0.into(),
        })
    }

    pub(super) fn build_request(&self, cap: u32) -> SiteRequest {
        SiteRequest {
            url: self.url.clone(),
            max_concurrent_reads: cap,
            max_read_duration_s: Some(Some(self.plan.max_read_duration_s)),
            cache_ttl_s: Some(Some(self.cache_settings.cache_ttl_s)),
            stale_if_error_s: Some(Some(self.cache_settings.stale_if_error_s)),
            ca_file: self.ca_file.as_ref().map(|path| path.display().to_string()),
            resident: Some(Some(self.cache_settings.resident)),
            ..SiteRequest::default()
        }
    }

    pub(super) fn get_port(&self) -> u16 {
        self.server.get_address().port()
    }

    pub(super) fn get_cap(&self) -> u32 {
        self.server.get_behavior().max_concurrent_reads
    }

    fn update_behavior(&self, update: impl FnOnce(&mut Behavior)) {
        let mut behavior = self.server.get_behavior();
        update(&mut behavior);
        self.server.set_behavior(behavior).expect("the scenario's values are valid");
    }
}

impl Recorder {
    pub(super) fn record_site_counters(&self) {
        self.sites.iter().for_each(|site| self.record_counters(site));
    }

    pub(super) fn record_counters(&self, site: &RecordedSite) {
        let start_us = site.last_sample_us.swap(self.history.get_time_us(), Ordering::Relaxed);
        let (cap, counters) = (site.get_cap(), site.server.reset_counters());
        self.history.append_event(start_us, Event::SiteCounters { site: site.plan.id.into(), cap, counters });
    }

    /// Sets the cap against which `site` counts.
    pub(super) fn enforce_cap(&self, site: &RecordedSite, cap: u32) {
        self.record_counters(site);
        site.update_behavior(|behavior| behavior.max_concurrent_reads = cap);
    }

    /// Fails one site at a time, for `mean_duration_s` on average.
    pub(super) async fn run_site_faults(&self, random_stream: u64, mean_duration_s: f64) {
        let mut random = self.create_random(random_stream);
        // A changed ETag lasts until the dataset is registered again.
        let mut kinds = FaultKind::ALL.to_vec();
        kinds.retain(|kind| !matches!(kind, FaultKind::ChangedEtag | FaultKind::ChangedEtagUnconditional));
        while self.wait_for_next_step(&mut random, self.options.fault_interval_s.into()).await {
            let site = self.sites.choose(&mut random).expect("there are sites");
            let Ok(_fault_guard) = site.fault_lock.try_lock() else { continue };
            let probability = random.random_bool(0.5).then_some(0.2);
            let kind = kinds.choose(&mut random).filter(|_| random.random_bool(0.6));
            let fault = kind.map(|&kind| Fault { probability, ..kind.into() });
            site.server.set_fault(fault.clone()).await;
            if fault.is_none() {
                site.update_behavior(|behavior| behavior.stall_probability = 1.0);
            }
            let start_us = self.history.get_time_us();
            self.wait_for_next_step(&mut random, mean_duration_s).await;
            self.history.append_event(start_us, Event::SiteFault { site: site.plan.id.into(), fault });
            site.server.set_fault(None).await;
            site.update_behavior(|behavior| behavior.stall_probability = site.plan.stall_probability);
        }
    }

    pub(super) fn end_stalls(&self) {
        self.sites.iter().for_each(|site| site.update_behavior(|behavior| behavior.stall_probability = 0.0));
    }
}
