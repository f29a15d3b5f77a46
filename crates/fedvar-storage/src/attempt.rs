//! One request under one permit.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use fedvar_rpc::Socket;
use http::StatusCode;
use tokio::time::{Instant, sleep_until, timeout};

use crate::connection::{Connection, ExchangeError, Progress, Response};
use crate::early_close::free_if_undelivered;
use crate::endpoint::{Endpoint, Target};
use crate::lease::{Epoch, Lease, LeasedSocket, WriteLock};
use crate::permits::Permit;
use crate::probe::ABSENT_PATH;
use crate::response_reader::ResponseError;
use crate::schedule::{Observation, Outcome, RequestFailure};
use crate::validation::{has_site_finished, validate_status};
use crate::{Connector, ReadError};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FailureKind {
    /// No connection could be opened.
    Unreachable,
    Throttled {
        retry_after: Option<Duration>,
    },
    /// A server error, an interrupted exchange or an invalid response.
    Transient,
    /// The site's configuration or credentials are probably wrong.
    Rejected,
}

impl FailureKind {
    pub fn get_retry_after(self) -> Option<Duration> {
        if let Self::Throttled { retry_after } = self { retry_after } else { None }
    }
}

#[derive(Debug)]
pub(crate) enum Failure {
    Retryable(FailureKind, String),
    Final(ReadError),
}

impl From<ReadError> for Failure {
    fn from(error: ReadError) -> Self {
        Self::Final(error)
    }
}

fn report_outdated_endpoint() -> Failure {
    Failure::Retryable(FailureKind::Transient, "the site's access settings changed while the read waited".into())
}

/// Returns whether `error` is a TLS alert with which the server has rejected this client (RFC 8446, section 6.2).
fn is_tls_denial(error: &io::Error) -> bool {
    use rustls::AlertDescription::*;
    matches!(
        error.get_ref().and_then(|error| error.downcast_ref()),
        Some(rustls::Error::AlertReceived(
            HandshakeFailure
                | BadCertificate
                | UnsupportedCertificate
                | CertificateRevoked
                | CertificateExpired
                | CertificateUnknown
                | CertificateRequired
                | UnknownCA
                | AccessDenied
                | DecryptError
                | UnrecognisedName
        ))
    )
}

/// `has_finished` tells whether the site has stopped working on the request.
fn observe_response(response: &Response, has_finished: bool, target: &Target) -> Observation {
    let (kind, cause) = match validate_status(response, "") {
        Ok(()) if has_finished => return Observation::Data,
        Ok(()) => (FailureKind::Transient, "the site's response is incomplete".into()),
        Err(Failure::Final(_)) => return Observation::Absence,
        Err(Failure::Retryable(kind, cause)) => (kind, cause),
    };
    let is_refusal = kind == FailureKind::Rejected;
    // A bucket answers 403 for an absent key.
    if response.head.status == StatusCode::RANGE_NOT_SATISFIABLE || (is_refusal && target.get_path() == ABSENT_PATH) {
        return Observation::Absence;
    }
    Observation::ErrorResponse(RequestFailure {
        cause,
        is_refusal,
        is_denial: is_refusal,
        status: Some(response.head.status),
        retry_after: kind.get_retry_after(),
    })
}

/// Opens the connections to one site.
pub(crate) struct Dialer {
    pub connector: Arc<dyn Connector>,
    pub lease: Arc<Lease>,
    pub write_lock: Arc<WriteLock>,
    pub received_byte_count: Arc<AtomicU64>,
}

impl Dialer {
    pub async fn open_socket(&self, endpoint: &Endpoint) -> io::Result<Box<dyn Socket>> {
        timeout(CONNECT_TIMEOUT, self.connector.connect(endpoint.address.clone())).await?
    }

    pub async fn open_connection(&self, endpoint: &Endpoint, epoch: Epoch) -> io::Result<Connection> {
        let socket = self.open_socket(endpoint).await?;
        let (lease, write_lock, has_written) =
            (self.lease.clone(), self.write_lock.clone(), Arc::<AtomicBool>::default());
        let received_byte_count = self.received_byte_count.clone();
        let socket =
            LeasedSocket { socket, lease, epoch, write_lock, has_written: has_written.clone(), received_byte_count };
        let socket = timeout(CONNECT_TIMEOUT, endpoint.secure_socket(socket)).await??;
        Ok(Connection::new(socket, has_written, epoch, endpoint.site.clone()))
    }

    /// Sends one request for `target`. The caller must poll this future to its end.
    pub async fn run_attempt(
        &self,
        endpoint: &Endpoint,
        target: &Target,
        mut permit: Permit,
        progress: &Progress,
    ) -> Result<Response, Failure> {
        if permit.is_endpoint_outdated(endpoint) {
            return Err(report_outdated_endpoint());
        }
        let request = endpoint.encode_request(target).map_err(ReadError::SiteUnavailable)?;
        let connection = match permit.take_connection().filter(|open| endpoint.shares_connections(&open.site)) {
            Some(connection) => Ok(connection),
            None => {
                if permit.start.settled_time > Instant::now() {
                    Box::pin(sleep_until(permit.start.settled_time)).await;
                }
                Box::pin(self.open_connection(endpoint, permit.epoch)).await
            }
        };
        permit.finish_handshake(connection.is_ok());
        if let Some(error) = self.write_lock.lock().clone() {
            return Err(error.into());
        }
        let mut connection = connection.map_err(|error| {
            let (cause, is_refusal) = (format!("cannot connect: {error}"), error.kind() != io::ErrorKind::TimedOut);
            let is_denial = is_tls_denial(&error);
            permit.observation =
                Observation::NoResponse(RequestFailure { is_refusal, is_denial, ..RequestFailure::new(&cause) });
            Failure::Retryable(FailureKind::Unreachable, cause)
        })?;
        if self.lease.get_valid_epoch() != Some(permit.epoch) {
            return Err(ReadError::NoPermits.into());
        }
        if permit.is_endpoint_outdated(endpoint) {
            return Err(report_outdated_endpoint());
        }
        permit.outcome = Outcome::Outstanding;
        permit.unused_byte_count = 0;
        let result = tokio::select! {
            biased;
            () = self.lease.wait_until_revoked(permit.epoch) => return Err(ReadError::NoPermits.into()),
            result = connection.exchange(&request, target.get_max_body_size() as usize, progress) => result,
        };
        match result {
            Ok(response) => {
                let has_finished = has_site_finished(&response);
                permit.observation = observe_response(&response, has_finished, target);
                if has_finished {
                    // A listing is charged with the largest possible page.
                    if let (Target::Listing { .. }, Some(body)) = (target, &response.body) {
                        let size = body.len() + response.error_body.len();
                        permit.unused_byte_count = target.get_max_body_size().saturating_sub(size as u64);
                    }
                    permit.finish_request(connection, &response);
                }
                Ok(response)
            }
            Err(ExchangeError::NotSent) => {
                permit.outcome = Outcome::NotSent;
                Err(Failure::Retryable(FailureKind::Transient, "the site closed the connection".into()))
            }
            Err(ExchangeError::Closed(socket)) => {
                let cause = "the site closed the connection without a response";
                permit.observation = Observation::NoResponse(RequestFailure::new(cause));
                let is_last_permit = permit.is_last_usable();
                let check = tokio::spawn(free_if_undelivered(permit.withhold(), socket));
                if is_last_permit {
                    // Until the check has freed the permit, a retry would fail at once.
                    let _ = check.await;
                }
                Err(Failure::Retryable(FailureKind::Transient, cause.into()))
            }
            Err(ExchangeError::Interrupted(error)) => {
                // TLS 1.3 rejects a client's certificate only after the client's handshake has ended.
                let is_denial = matches!(&error, ResponseError::Io(error) if is_tls_denial(error));
                let cause = error.to_string();
                // The socket refuses the first write if the grant or the lease has ended since the checks above.
                match connection.has_written_request() {
                    true => {
                        permit.observation =
                            Observation::NoResponse(RequestFailure { is_denial, ..RequestFailure::new(&cause) })
                    }
                    false => permit.outcome = Outcome::NotSent,
                }
                Err(Failure::Retryable(FailureKind::Transient, cause))
            }
        }
    }
}
