//! What stays the same when a cluster is resumed: its size and its ports.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::ClusterOptions;
use crate::description::write_file_atomically;
use crate::ports::PortReservation;

const LAYOUT_FILE_NAME: &str = "layout.json";
const LAYOUT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) struct Layout {
    version: u32,
    pub coordinator_count: u16,
    pub worker_count: u16,
    pub cache_mib: f64,
    pub uses_tls: bool,
    pub federation_directory: Option<PathBuf>,
    /// The hash of the federation whose registration is complete.
    pub registered_federation_hash: Option<String>,
    ports: BTreeMap<String, u16>,
    #[serde(skip)]
    port_reservations: Vec<PortReservation>,
}

pub(crate) fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl Layout {
    /// Reads the layout of the previous run in `directory`, if any, and applies `options`.
    pub(crate) fn load(directory: &Path, options: &ClusterOptions) -> Result<Self> {
        let path = directory.join(LAYOUT_FILE_NAME);
        let mut layout = match fs::read(&path) {
            Ok(text) => serde_json::from_slice(&text).with_context(|| format!("invalid {}", path.display()))?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Self {
                version: LAYOUT_VERSION,
                coordinator_count: options.coordinators.unwrap_or(3),
                worker_count: (get_core_count() / 8).max(3) as u16,
                cache_mib: 1024.0,
                uses_tls: false,
                federation_directory: None,
                registered_federation_hash: None,
                ports: BTreeMap::new(),
                port_reservations: Vec::new(),
            },
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
        };
        let Self { version, coordinator_count, .. } = layout;
        ensure!(version == LAYOUT_VERSION, "{} has version {version}, expected {LAYOUT_VERSION}", path.display());
        let requested_count = options.coordinators.unwrap_or(coordinator_count);
        ensure!(
            requested_count == coordinator_count,
            "--coordinators is {requested_count}, but the cluster in {} has {coordinator_count}",
            directory.display()
        );
        layout.worker_count = options.workers.unwrap_or(layout.worker_count);
        layout.cache_mib = options.cache_mib.unwrap_or(layout.cache_mib);
        ensure!((0.0..1e9).contains(&layout.cache_mib), "--cache-mib is {}, expected 0 or more", layout.cache_mib);
        layout.uses_tls |= options.tls;
        Ok(layout)
    }

    pub(crate) fn save(&self, directory: &Path) -> Result<()> {
        write_file_atomically(&directory.join(LAYOUT_FILE_NAME), &serde_json::to_vec_pretty(self)?)
    }

    /// Returns the address that `name` had in the previous run, or a free one.
    pub(crate) fn reserve_address(&mut self, name: String) -> Result<SocketAddr> {
        let reservation = match self.ports.get(&name) {
            Some(&port) => PortReservation::reserve_previous_port(port)
                .with_context(|| format!("cannot reuse port {port} for {name}"))?,
            None => loop {
                let reservation = PortReservation::reserve_free_port()?;
                if !self.ports.values().any(|&port| port == reservation.address.port()) {
                    break reservation;
                }
            },
        };
        let address = reservation.address;
        self.ports.insert(name, address.port());
        self.port_reservations.push(reservation);
        Ok(address)
    }
}
