//! Mutual TLS between nodes, with certificates that can be replaced and revoked while connections are open.

use std::io;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use fedvar_process::{Reloadable, load_reloadable};
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::files::{CertificateFile, access_file, read_private_key};
use super::{CertificateError, NODE_NAME};
use crate::{Connection, Socket};

/// The content of a certificate directory.
struct Credentials {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
    /// Keys, not certificates: the holder of an ECDSA-signed certificate can derive a second valid encoding of it.
    revoked_keys: Vec<Vec<u8>>,
}

impl Credentials {
    fn load(directory: &Path) -> Result<Self, CertificateError> {
        let authorities = CertificateFile::read(&directory.join("ca.pem"))?;
        let mut roots = RootCertStore::empty();
        for certificate in &authorities.certificates {
            roots.add(certificate.clone())?;
        }
        let chain_path = directory.join("node.pem");
        let chain = CertificateFile::read(&chain_path)?;
        let key = read_private_key(&directory.join("node.key"))?;
        let revoked_path = directory.join("revoked.pem");
        let has_revocations = access_file(&revoked_path, Path::try_exists)?;
        let revoked_keys = if has_revocations { CertificateFile::read(&revoked_path)?.public_keys } else { Vec::new() };

        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let versions = [&rustls::version::TLS13];
        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::new(roots.clone()), provider.clone()).build()?;
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&versions)?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.certificates.clone(), key.clone_key())?;
        let server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&versions)?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain.certificates.clone(), key)?;
        let credentials =
            Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into(), verifier, revoked_keys };

        // The other nodes would refuse a certificate that is expired, revoked or of another authority.
        access_file(&chain_path, |_| credentials.verify_chain(&chain.certificates, UnixTime::now()))?;
        authorities.record_expiry("ca");
        chain.record_expiry("node");
        Ok(credentials)
    }

    fn verify_chain(&self, chain: &[CertificateDer<'_>], time: UnixTime) -> Result<(), rustls::Error> {
        let (certificate, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        let public_key = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
        if self.revoked_keys.iter().any(|key| *key == *public_key) {
            return Err(rustls::CertificateError::Revoked.into());
        }
        self.verifier.verify_client_cert(certificate, intermediates, time).map(drop)
    }
}

#[derive(Clone)]
pub(crate) struct NodeTls(Reloadable<Credentials>);

impl NodeTls {
    pub fn load(directory: &Path) -> Result<Self, CertificateError> {
        let directory = directory.to_owned();
        load_reloadable("certificate_directory", move || Credentials::load(&directory)).map(Self)
    }

    pub async fn connect(mut self, socket: impl Socket) -> io::Result<Connection> {
        let connector = self.0.borrow_and_update().connector.clone();
        let name = NODE_NAME.try_into().map_err(io::Error::other)?;
        self.make_revocable(connector.connect(name, socket).await?.into())
    }

    pub async fn accept(mut self, socket: impl Socket) -> io::Result<Connection> {
        let acceptor = self.0.borrow_and_update().acceptor.clone();
        self.make_revocable(acceptor.accept(socket).await?.into())
    }

    fn make_revocable(mut self, stream: TlsStream<impl Socket>) -> io::Result<Connection> {
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        // Later checks use this time too, so that replacing expired certificates node by node cuts no connection.
        let handshake_time = UnixTime::now();
        self.0.borrow_and_update().verify_chain(&chain, handshake_time).map_err(io::Error::other)?;
        let wait_for_revocation = async move {
            while self.0.changed().await.is_ok() && self.0.borrow().verify_chain(&chain, handshake_time).is_ok() {}
        };
        Ok(Box::new(RevocableSocket { stream, revocation: wait_for_revocation.boxed().fuse() }))
    }
}

/// A connection whose reads fail once a reload has ended the trust in its peer.
struct RevocableSocket<S> {
    stream: TlsStream<S>,
    revocation: Fuse<BoxFuture<'static, ()>>,
}

impl<S: Socket> AsyncRead for RevocableSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.revocation.is_terminated() || self.revocation.poll_unpin(context).is_ready() {
            return Poll::Ready(Err(io::Error::other("the peer's certificate is no longer trusted")));
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: Socket> AsyncWrite for RevocableSocket<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
