//! An administrator who changes the cap, and deletes the site and adds it again.

use std::sync::Arc;
use std::time::Duration;

use fedvar_grants::GrantService;
use fedvar_ledger::Ledger;
use fedvar_protocol::catalog::{CatalogChange, Site};
use fedvar_protocol::method::Method;
use fedvar_rpc::{Lane, Router, Transport};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Settings, SharedWorld};
use crate::network::create_transport;

pub const SITE_IDS: [&str; 2] = ["first", "second"];

#[derive(Serialize, Deserialize)]
enum AdminRequest {
    ReadVersion,
    /// The expected version makes a delayed repetition harmless.
    ChangeCatalog(u64, CatalogChange),
    WaitUntilInForce(u64, String),
}

impl Method for AdminRequest {
    const NAME: &'static str = "admin";
    /// A catalog version, or `None` on failure.
    type Response = Option<u64>;
}

pub fn start_service(ledger: Ledger, transport: Transport) -> Router {
    let grants = GrantService::start(ledger.clone(), transport, &Default::default());
    grants.build_router().add_unary(move |request: AdminRequest| {
        let (ledger, grants) = (ledger.clone(), grants.clone());
        async move {
            match request {
                AdminRequest::ReadVersion => Some(ledger.read_catalog().await.ok()?.version),
                AdminRequest::ChangeCatalog(version, change) => {
                    ledger.change_catalog(Some(version), vec![change]).await.ok()
                }
                AdminRequest::WaitUntilInForce(version, site) => {
                    grants.wait_until_in_force(version, Some(&site)).await;
                    Some(version)
                }
            }
        }
    })
}

pub async fn run_admin(coordinators: Vec<String>, world: SharedWorld, settings: Settings) -> turmoil::Result {
    let transport = create_transport();
    let send_request = async |request: AdminRequest| {
        sleep(Duration::from_millis(20)).await;
        let channel = transport.get_channel(coordinators.choose(&mut rand::rng())?, Lane::Control);
        timeout(Duration::from_secs(2), channel.call(&request)).await.ok()?.ok()?
    };
    let change_catalog = async |change: CatalogChange| loop {
        if let Some(version) = send_request(AdminRequest::ReadVersion).await
            && let Some(version) = send_request(AdminRequest::ChangeCatalog(version, change.clone())).await
        {
            break version;
        }
    };
    let mut site_id = SITE_IDS[0];
    while !world.lock().is_healed {
        if settings.max_bytes_per_day.is_none() && rand::random_bool(0.3) {
            change_catalog(CatalogChange::DeleteSite(site_id.into())).await;
            world.lock().report.record_event("site deletions", site_id);
            site_id = SITE_IDS[rand::random_range(0..2)];
        }
        let cap = settings.caps[rand::random_range(0..settings.caps.len())];
        let previous_cap = world.lock().cap;
        world.lock().cap = previous_cap.max(cap);
        let site = Site {
            id: site_id.into(),
            url: "http://site.invalid/".into(),
            max_concurrent_reads: cap,
            max_read_duration_ms: settings.max_read_duration.as_millis() as u64,
            max_bytes_per_day: settings.max_bytes_per_day,
            ..Site::default()
        };
        let version = change_catalog(CatalogChange::PutSite(Arc::new(site))).await;
        while send_request(AdminRequest::WaitUntilInForce(version, site_id.into())).await.is_none() {}
        world.lock().cap = cap;
        world.lock().report.record_event(if cap < previous_cap { "lowered caps" } else { "other site changes" }, cap);
        sleep(Duration::from_millis(rand::random_range(0..12_000))).await;
    }
    world.lock().is_admin_finished = true;
    Ok(())
}
