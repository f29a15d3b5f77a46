//! The assembly of a worker from its parts.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use axum::http::StatusCode;
use axum::routing::get;
use fedvar_lease::{LeaseKeeper, WorkerLocation};
use fedvar_process::exit_on_panic;
use fedvar_protocol::tuning::Tuning;
use fedvar_rpc::{Runtimes, Transport};
use fedvar_storage::Storage;
use futures::future::OptionFuture;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::WorkerConfig;
use crate::cache::maintenance::run_maintenance;
use crate::task::service::build_router;
use crate::worker::Worker;

/// Runs a worker until `shutdown` is cancelled, and then releases its permits.
pub async fn run_worker(config: WorkerConfig, tuning: Tuning, shutdown: CancellationToken) -> anyhow::Result<()> {
    let runtimes = Runtimes::start().context("cannot start the control threads")?;
    let transport = Transport::new(config.certificate_directory.as_deref())?.with_runtimes(runtimes.clone());
    let listener = runtimes.run_control(bind_listener(config.listen)).await?;
    let probe_listener =
        runtimes.run_control(OptionFuture::from(config.probe_listen.map(bind_listener))).await.transpose()?;
    let rpc_address = config.advertise.clone().unwrap_or(listener.local_addr()?.to_string());
    anyhow::ensure!(
        config.advertise.is_some() || !config.listen.ip().is_unspecified(),
        "--listen {} requires --advertise",
        config.listen
    );
    let mut registry = Registry::default();
    fedvar_process::register_process_metrics(registry.sub_registry_with_prefix("fedvar"));
    let storage = Storage::new(&tuning.storage, &mut registry)
        .with_command_directory(config.credential_command_directory.clone());
    let storage_router = storage.build_router();
    let worker = Worker::start(&config, tuning.worker, storage.clone(), transport.clone(), &mut registry);
    let worker = Arc::new(worker.context("cannot start decoding threads")?);
    let datasets = Arc::downgrade(&worker.datasets);
    let mut location = WorkerLocation::from(rpc_address.clone());
    location.failure_domain = config.failure_domain.as_deref().map_or(location.failure_domain, Into::into);
    let keeper = runtimes.enter_control(|| {
        LeaseKeeper::start(storage, transport.clone(), config.coordinators, location, move |view| {
            datasets.upgrade().inspect(|datasets| datasets.apply_catalog(view));
        })
    });
    worker.datasets.set_keeper(keeper.clone());
    tracing::info!(rpc_address, worker = keeper.get_worker_id(), "worker started");
    let _maintenance =
        AbortOnDropHandle::new(tokio::spawn(exit_on_panic("worker", run_maintenance(worker.clone(), keeper.clone()))));
    let _probes = probe_listener.map(|listener| {
        AbortOnDropHandle::new(
            runtimes.enter_control(|| tokio::spawn(exit_on_panic("worker", serve_probes(listener, keeper.clone())))),
        )
    });
    let release_permits = async {
        shutdown.cancelled().await;
        keeper.shut_down().await;
    };
    let router = build_router(worker, shutdown.clone(), registry).merge(storage_router);
    tokio::select! {
        outcome = runtimes.run_control(async move { transport.serve(listener, router).await }) => {
            keeper.shut_down().await;
            Ok(outcome?)
        }
        () = release_permits => Ok(()),
        () = keeper.wait_until_cluster_replaced() => {
            anyhow::bail!("the coordinators now belong to another cluster; restart this worker")
        }
    }
}

async fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

/// The worker is ready while it holds a lease.
async fn serve_probes(listener: TcpListener, keeper: LeaseKeeper) -> std::io::Result<()> {
    let get_readiness = async move || if keeper.is_ready() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    let router = axum::Router::new().route("/healthz", get(StatusCode::OK)).route("/readyz", get(get_readiness));
    axum::serve(listener, router).await
}
