//! Calls between nodes over turmoil's TCP.

use std::io;
use std::time::Duration;

use fedvar_rpc::{Router, Transport};
use turmoil::net::{TcpListener, TcpStream};
use turmoil::{Builder, Sim};

const RPC_PORT: u16 = 7000;

pub fn create_simulation<'a>(seed: u64, max_duration: Duration) -> Sim<'a> {
    let mut builder = Builder::new();
    builder
        .rng_seed(seed)
        .enable_random_order()
        .simulation_duration(max_duration)
        .tick_duration(Duration::from_millis(2));
    builder.max_message_latency(Duration::from_millis(20)).tcp_capacity(1 << 16).build()
}

pub fn get_rpc_address(host: &str) -> String {
    format!("{host}:{RPC_PORT}")
}

pub fn create_transport() -> Transport {
    Transport::with_connector(|address| async move { TcpStream::connect(address).await })
}

pub async fn serve_router(router: Router) -> io::Result<()> {
    let listener = TcpListener::bind(("0.0.0.0", RPC_PORT)).await?;
    loop {
        let ((socket, _), router) = (listener.accept().await?, router.clone());
        tokio::spawn(async move { router.serve_connection(socket).await });
    }
}

/// Advances the simulation by `duration`. Fails if a host or a client has failed.
pub fn run_for(simulation: &mut Sim, duration: Duration) -> anyhow::Result<()> {
    let end = simulation.elapsed() + duration;
    while simulation.elapsed() < end {
        simulation.step().map_err(|error| anyhow::anyhow!("{error:#}"))?;
    }
    Ok(())
}
