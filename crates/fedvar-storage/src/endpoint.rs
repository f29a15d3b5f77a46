//! A site's URL, TLS settings and credentials, and the requests that are sent to it.

use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use fedvar_protocol::catalog::Site;
use fedvar_rpc::Socket;
use http::Request;
use http::header::{ACCEPT_ENCODING, HOST, IF_MATCH, RANGE, USER_AGENT};
use http_body_util::Empty;
use percent_encoding::utf8_percent_encode;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use url::{Position, Url};

use crate::SiteAddress;
use crate::credentials::Credentials;
use crate::listing::MAX_PAGE_SIZE;
use crate::path::PATH_ESCAPES;

static SYSTEM_AUTHORITIES: LazyLock<Arc<RootCertStore>> = LazyLock::new(|| {
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    Arc::new(authorities)
});

/// What one request asks for.
#[derive(Clone, Debug)]
pub(crate) enum Target {
    Range {
        path: String,
        range: Range<u64>,
        strong_etag: Option<String>,
    },
    /// One page of an S3 `ListObjectsV2` call. `query` is already encoded.
    Listing {
        bucket_path: String,
        query: String,
    },
}

impl Target {
    pub fn get_max_body_size(&self) -> u64 {
        match self {
            Self::Range { range, .. } => range.end - range.start,
            Self::Listing { .. } => MAX_PAGE_SIZE,
        }
    }
}

pub(crate) struct Endpoint {
    pub address: SiteAddress,
    pub url: Url,
    pub load_time: Instant,
    credentials: Option<Credentials>,
    tls_connector: Option<TlsConnector>,
}

impl Endpoint {
    pub fn new(site: &Site) -> Result<Self, String> {
        let url = Url::parse(&site.url).map_err(|error| format!("the site's url is invalid: {error}"))?;
        let (Some(host), Some(port)) = (url.host_str(), url.port_or_known_default()) else {
            return Err("the site's url has no host".into());
        };
        let uses_tls = url.scheme() == "https";
        let address = SiteAddress { host: host.trim_matches(['[', ']']).into(), port, uses_tls };
        let tls_connector = uses_tls.then(|| create_tls_connector(site.ca_file.as_deref())).transpose();
        let tls_connector = tls_connector.map_err(|error| format!("cannot load the site's ca_file: {error}"))?;
        let credentials = site.credentials.as_ref().map(Credentials::load).transpose()?;
        Ok(Self { address, url, load_time: Instant::now(), credentials, tls_connector })
    }

    /// Adds TLS to `socket` if the URL asks for it.
    pub async fn secure_socket(&self, socket: impl Socket) -> io::Result<Box<dyn Socket>> {
        let Some(connector) = &self.tls_connector else { return Ok(Box::new(socket)) };
        let name = ServerName::try_from(self.address.host.clone()).map_err(io::Error::other)?;
        Ok(Box::new(connector.connect(name, socket).await?))
    }

    pub fn build_request(&self, target: &Target) -> Result<Request<Empty<Bytes>>, String> {
        let mut request = Request::builder()
            .header(HOST, &self.url[Position::BeforeHost..Position::AfterPort])
            .header(USER_AGENT, concat!("fedvar/", env!("CARGO_PKG_VERSION")))
            .header(ACCEPT_ENCODING, "identity");
        match target {
            Target::Range { path, range, strong_etag } => {
                request = request
                    .uri(format!("{}{}", self.url.path(), utf8_percent_encode(path, PATH_ESCAPES)))
                    .header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
                if let Some(etag) = strong_etag {
                    request = request.header(IF_MATCH, etag);
                }
            }
            Target::Listing { bucket_path, query } => request = request.uri(format!("{bucket_path}?{query}")),
        }
        let mut request = request.body(Empty::new()).map_err(|error| format!("cannot build the request: {error}"))?;
        if let Some(credentials) = &self.credentials {
            credentials.authorize_request(&mut request)?;
        }
        Ok(request)
    }
}

fn create_tls_connector(ca_file: Option<&str>) -> io::Result<TlsConnector> {
    let authorities = match ca_file {
        None => SYSTEM_AUTHORITIES.clone(),
        Some(path) => {
            let mut authorities = RootCertStore::empty();
            let pem = std::fs::read(path)?;
            authorities.add_parsable_certificates(CertificateDer::pem_slice_iter(&pem).flatten());
            if authorities.is_empty() {
                return Err(io::Error::other("it holds no PEM certificate"));
            }
            Arc::new(authorities)
        }
    };
    let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().map_err(io::Error::other)?;
    Ok(Arc::new(builder.with_root_certificates(authorities).with_no_client_auth()).into())
}
