//! The assembly of a coordinator from its parts.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use fedvar_grants::GrantService;
use fedvar_ledger::Ledger;
use fedvar_process::exit_on_panic;
use fedvar_protocol::tuning::Tuning;
use fedvar_query::QueryEngine;
use fedvar_reference::ReferenceStore;
use fedvar_results::ResultStore;
use fedvar_results::directory::RealDirectory;
use fedvar_rpc::{Router, Runtimes, Transport};
use fedvar_watches::Watches;
use prometheus_client::registry::Registry;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::auth::Authenticator;
use crate::budget::Budget;
use crate::catalog_metrics::CatalogCollector;
use crate::http::{HttpServer, bind_listener};
use crate::shutdown_record::ShutdownRecords;
use crate::state::{Coordinator, SharedState};
use crate::{CoordinatorConfig, registration, routes};

/// How long a shutdown waits for requests in flight before it releases the running queries.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it then waits for responses that are being sent, within `TimeoutStopSec` of its systemd unit.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// A starting coordinator refuses connections until it can serve, so that clients and load balancers try another
/// one at once. After this time it accepts them anyway, because an operator may have to ask it why it waits.
const MAX_LISTEN_DELAY: Duration = Duration::from_secs(5);

/// Runs a coordinator until `shutdown` is cancelled.
pub async fn run_coordinator(
    config: CoordinatorConfig,
    tuning: Tuning,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    ensure!(
        config.rpc_listen.ip().is_loopback() || config.certificate_directory.is_some(),
        "--rpc-listen {} is not a loopback address, so --certificate-directory is required",
        config.rpc_listen
    );
    ensure!(
        !config.rpc_listen.ip().is_unspecified() || config.rpc_address.is_some(),
        "--rpc-listen {} names no host, so --rpc-address is required",
        config.rpc_listen
    );
    if config.force_new_cluster {
        let rpc_address = config.rpc_address.unwrap_or(config.rpc_listen.to_string());
        Ledger::force_new_cluster(&config.data_directory, &rpc_address, config.allow_non_voter).await?;
        tracing::warn!(
            rpc_address,
            "created a new cluster; start it without --force-new-cluster and with only its own address in --peers, \
             and run `fedvar admin confirm-recovery`"
        );
        return Ok(());
    }
    let authenticator = Authenticator::new(&config)?;
    let runtimes = Runtimes::start().context("cannot start the control threads")?;
    let transport = Transport::new(config.certificate_directory.as_deref())?.with_runtimes(runtimes.clone());
    let mut registry = Registry::with_prefix("fedvar");
    fedvar_process::register_process_metrics(&mut registry);
    let server = HttpServer::bind(&config, &mut registry)?;
    let rpc_listener =
        runtimes.enter_control(|| bind_listener(config.rpc_listen)).context("cannot use --rpc-listen")?;
    let rpc_address = config.rpc_address.clone().unwrap_or(rpc_listener.local_addr()?.to_string());

    let directory = &config.data_directory;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let start_ledger = Ledger::start(&config.ledger, directory, &rpc_address, transport.clone(), &mut registry);
    let ledger = runtimes.poll_in_control(start_ledger).await?;
    let segments = Arc::new(RealDirectory(directory.join("results")));
    let results = ResultStore::start(ledger.clone(), segments, transport.clone(), tuning.results, &mut registry)?;
    registry.register_collector(Box::new(CatalogCollector(ledger.clone())));
    let references = Arc::new(ReferenceStore::new(directory.join("references")));
    let grants = runtimes.enter_control(|| GrantService::start(ledger.clone(), transport.clone(), &tuning.storage));
    let engine = QueryEngine::new(
        &config.query,
        results.clone(),
        transport.clone(),
        references.clone(),
        tuning.query,
        &mut registry,
    );
    // A quarter of the connections stays free for probes and short requests.
    let wait_count = server.max_connection_count - server.max_connection_count / 4;
    let state = Arc::new(Coordinator {
        beacon: config.beacon.clone(),
        serves_tls: config.tls_certificate.is_some(),
        watches: Watches::new(ledger.clone(), engine.clone(), config.watch_webhook_url.clone()),
        ledger,
        results,
        engine,
        grants,
        transport,
        references,
        authenticator,
        registry,
        body_budgets: Default::default(),
        wait_budget: Budget::new("requests that wait for a query", wait_count, wait_count),
        audit_export_budget: Budget::new("exports of the audit log", 4, 2),
        pending_refusals: Default::default(),
        attempts: Default::default(),
        source_comparer: Default::default(),
        catalog_lock: Default::default(),
        shutdown,
    });

    tracing::info!(listen = %config.listen, rpc_address, "coordinator started");
    let (transport, router) = (state.transport.clone(), build_rpc_router(&state));
    tokio::select! {
        result = runtimes.run_control(async move { transport.serve(rpc_listener, router).await }) => result?,
        result = exit_on_panic("coordinator", serve_until_shutdown(&state, server, directory)) => result.map(|()| tracing::info!("coordinator stopped"))?,
    }
    Ok(())
}

fn build_rpc_router(state: &SharedState) -> Router {
    registration::build_rpc_router(state)
        .merge(state.ledger.build_router())
        .merge(state.results.build_router())
        .merge(state.grants.build_router())
        .merge(state.engine.build_router())
}

/// Evaluations plan and merge, so they get their own task, which does not delay the accepting of connections.
async fn run_watches(state: &SharedState) {
    let watches = state.watches.clone();
    let task = AbortOnDropHandle::new(tokio::spawn(exit_on_panic("watches", async move { watches.run().await })));
    let _ = task.await;
}

/// Stops each part before the parts that it uses.
async fn serve_until_shutdown(state: &SharedState, server: HttpServer, data_directory: &Path) -> anyhow::Result<()> {
    let engine_shutdown = CancellationToken::new();
    let serve_http = async {
        let _stop_on_error = [&state.shutdown, &engine_shutdown].map(|token| token.clone().drop_guard());
        state.shutdown.run_until_cancelled(timeout(MAX_LISTEN_DELAY, state.ledger.wait_until_ready())).await;
        let connections = server.serve(routes::build_router(state.clone()), state.clone()).await?;
        let _ = timeout(DRAIN_TIMEOUT, connections.wait()).await;
        engine_shutdown.cancel();
        let _ = timeout(DOWNLOAD_TIMEOUT, connections.wait()).await;
        Ok(())
    };
    let mut shutdown_records = ShutdownRecords::read_file(data_directory);
    let (result, _, has_closed_registrations, ..) = tokio::join!(
        serve_http,
        state.engine.run(engine_shutdown.clone()),
        registration::take_over_registrations(state),
        state.shutdown.run_until_cancelled(shutdown_records.close_attempts(state)),
        state.shutdown.run_until_cancelled(run_watches(state)),
        state.shutdown.run_until_cancelled(registration::read_outdated_datasets(state)),
        state.shutdown.run_until_cancelled(state.finish_erasures()),
        state.shutdown.run_until_cancelled(state.expire_url_reservations()),
        state.shutdown.run_until_cancelled(state.authenticator.refresh_provider_keys()),
    );
    shutdown_records.record_shutdown(state, !has_closed_registrations);
    state.grants.shut_down();
    state.results.commit_wal().await;
    state.ledger.shut_down().await;
    result
}
