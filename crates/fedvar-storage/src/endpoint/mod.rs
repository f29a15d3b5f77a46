//! A site's URL, TLS settings and credentials, and the requests that are sent to it.

mod cache;
mod proxy;
mod tls;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use compact_str::format_compact;
use fedvar_protocol::catalog::Site;
use fedvar_protocol::site_access::SiteCredentials;
use fedvar_rpc::Socket;
use http::Request;
use percent_encoding::{percent_decode_str, percent_encode, utf8_percent_encode};
use rustls::pki_types::ServerName;
use tokio_rustls::TlsConnector;
use url::{Position, Url};

use crate::SiteAddress;
use crate::credentials::{Credentials, LoadError, SecretReader};
use crate::listing::MAX_PAGE_SIZE;
use crate::path::PATH_ESCAPES;
pub(crate) use cache::{EndpointCache, record_load_outcome};
use proxy::ProxyEndpoint;

/// Azure requires a version with a shared key or a bearer token.
const AZURE_VERSION: &str = "2021-12-02";
const GOOGLE_HOST: &str = "storage.googleapis.com";
const TYPICAL_PATH_SIZE: usize = 128;
const TYPICAL_REQUEST_SIZE: usize = 256;

/// What one request asks for.
#[derive(Clone, Debug)]
pub(crate) enum Target {
    Range {
        path: String,
        range: Range<u64>,
    },
    /// One page of a bucket's listing. `query` is already encoded.
    Listing {
        bucket_path: String,
        query: String,
    },
}

impl Target {
    /// Returns an empty path for a listing.
    pub fn get_path(&self) -> &str {
        match self {
            Self::Range { path, .. } => path,
            Self::Listing { .. } => "",
        }
    }

    pub fn get_max_body_size(&self) -> u64 {
        match self {
            Self::Range { range, .. } => range.end - range.start,
            Self::Listing { .. } => MAX_PAGE_SIZE,
        }
    }
}

/// Returns whether the endpoints of both sites would be equal.
pub(crate) fn has_equal_access(left: &Site, right: &Site) -> bool {
    has_equal_connections(left, right) && left.credentials == right.credentials
}

fn has_equal_connections(left: &Site, right: &Site) -> bool {
    (&left.url, &left.ca_file, &left.access) == (&right.url, &right.ca_file, &right.access)
}

/// Google Cloud Storage decompresses an object that is labelled gzip unless the request accepts gzip, and never compresses one.
fn select_encoding(url: &Url, target: &Target) -> &'static str {
    let is_google = url.domain().is_some_and(|host| {
        host.strip_suffix(GOOGLE_HOST).is_some_and(|bucket| bucket.is_empty() || bucket.ends_with('.'))
    });
    if is_google && matches!(target, Target::Range { .. }) { "gzip" } else { "identity" }
}

pub(crate) struct Endpoint {
    /// It belongs to a check, whose settings can differ from the registered ones.
    pub is_trial: bool,
    pub site: Arc<Site>,
    /// The address of the proxy, if the site has one.
    pub address: SiteAddress,
    pub url: Url,
    pub is_azure: bool,
    credentials: Option<Credentials>,
    proxy: Option<ProxyEndpoint>,
    tls_connector: Option<TlsConnector>,
}

impl Endpoint {
    pub async fn load(site: Arc<Site>, secrets: &SecretReader) -> Result<Self, LoadError> {
        let mut url = Url::parse(&site.url).map_err(|error| format!("the site's url is invalid: {error}"))?;
        let proxy = match &site.access.proxy {
            Some(proxy) => Some(ProxyEndpoint::load(proxy, secrets).await?),
            None => None,
        };
        let peer_url = proxy.as_ref().map_or(&url, |proxy| &proxy.url);
        let (Some(host), Some(port)) = (peer_url.host_str(), peer_url.port_or_known_default()) else {
            return Err("the site's url has no host".into());
        };
        let address =
            SiteAddress { host: host.trim_matches(['[', ']']).into(), port, uses_tls: url.scheme() == "https" };
        let tls_config = address.uses_tls.then(|| tls::create_tls_config(&site)).transpose()?;
        let mut key_client = reqwest::Client::builder().http1_only().no_proxy();
        if let Some(proxy) = &proxy {
            key_client = key_client.proxy(proxy.build_client_proxy()?);
        }
        if let (Some(SiteCredentials::S3WebIdentity { sts_url, .. }), Some(config)) = (&site.credentials, &tls_config)
            && Url::parse(sts_url).is_ok_and(|sts_url| sts_url.host() == url.host())
        {
            key_client = key_client.tls_backend_preconfigured(config.clone());
        }
        let credentials = match &site.credentials {
            Some(reference) => Some(Credentials::load(reference, secrets, key_client).await?),
            None => None,
        };
        if matches!(credentials, Some(Credentials::S3 { .. })) {
            // The server computes the signature over this encoding of the path, whichever one it receives.
            let path: Vec<u8> = percent_decode_str(url.path()).collect();
            url.set_path(&percent_encode(&path, PATH_ESCAPES).to_string());
        }
        let is_azure = matches!(credentials, Some(Credentials::Azure(_)))
            || url.domain().is_some_and(|host| host.contains(".blob.core."));
        let tls_connector = tls_config.map(|config| Arc::new(config).into());
        Ok(Self { is_trial: false, site, address, url, is_azure, credentials, proxy, tls_connector })
    }

    fn get_expiry(&self) -> Option<SystemTime> {
        self.credentials.as_ref()?.get_expiry()
    }

    /// Returns whether this endpoint can use a connection that was opened with the settings of `site`.
    pub fn shares_connections(&self, site: &Site) -> bool {
        has_equal_connections(&self.site, site)
    }

    /// Opens the proxy's tunnel and adds TLS to `socket`, if the URL asks for TLS.
    pub async fn secure_socket(&self, socket: impl Socket) -> io::Result<Box<dyn Socket>> {
        let Some(connector) = &self.tls_connector else { return Ok(Box::new(socket)) };
        let host = self.url.host_str().unwrap_or_default();
        let port = self.url.port_or_known_default().unwrap_or_default();
        let socket = match &self.proxy {
            Some(proxy) => proxy.open_tunnel(socket, &format!("{host}:{port}")).await?,
            None => Box::new(socket),
        };
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)?;
        Ok(Box::new(connector.connect(name, socket).await?))
    }

    /// Returns the bytes of the GET request for `target`.
    pub fn encode_request(&self, target: &Target) -> Result<Vec<u8>, String> {
        let (mut path, mut range_header) = (String::with_capacity(TYPICAL_PATH_SIZE), None);
        match target {
            Target::Range { path: object_path, range } => {
                path.push_str(&self.url[Position::BeforePath..]);
                path.extend(utf8_percent_encode(object_path, PATH_ESCAPES));
                range_header = Some(format_compact!("bytes={}-{}", range.start, range.end - 1));
            }
            Target::Listing { bucket_path, query } => path.extend([bucket_path, "?", query]),
        }
        let headers = [
            Some(("host", &self.url[Position::BeforeHost..Position::AfterPort])),
            Some(("user-agent", concat!("fedvar/", env!("CARGO_PKG_VERSION")))),
            Some(("accept-encoding", select_encoding(&self.url, target))),
            range_header.as_deref().map(|value| ("range", value)),
            self.is_azure.then_some(("x-ms-version", AZURE_VERSION)),
            self.site.access.requester_pays.then_some(("x-amz-request-payer", "requester")),
        ];
        let headers = headers.into_iter().flatten().map(|(name, value)| (name, value.as_bytes()));
        let Some(credentials) = &self.credentials else { return Ok(encode_head(&path, headers)) };
        // Signers need the absolute URI, and a server expects only its path and query.
        let builder = Request::builder().uri(format!("{}{path}", &self.url[..Position::AfterPort]));
        let request = headers.fold(builder, |builder, (name, value)| builder.header(name, value)).body(());
        let request = request.map_err(|error| format!("cannot build the request: {error}"))?;
        let request =
            credentials.authorize_request(request).ok_or("cannot sign the request with the site's credentials")?;
        let headers = request.headers().iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        Ok(encode_head(request.uri().path_and_query().map_or("/", |path| path.as_str()), headers))
    }
}

fn encode_head<'a>(path: &str, headers: impl Iterator<Item = (&'a str, &'a [u8])>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(TYPICAL_REQUEST_SIZE);
    let mut append_parts = |parts: &[&[u8]]| parts.iter().for_each(|part| bytes.extend_from_slice(part));
    append_parts(&[b"GET ", path.as_bytes(), b" HTTP/1.1\r\n"]);
    headers.for_each(|(name, value)| append_parts(&[name.as_bytes(), b": ", value, b"\r\n"]));
    append_parts(&[b"\r\n"]);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ranges_of_google_cloud_storage_accept_gzip() {
        let range = Target::Range { path: "a.vcf.gz".into(), range: 0..1 };
        let listing = Target::Listing { bucket_path: "/".into(), query: String::new() };
        for (host, target, expected_encoding) in [
            ("storage.googleapis.com", &range, "gzip"),
            ("bucket.storage.googleapis.com", &range, "gzip"),
            ("storage.googleapis.com", &listing, "identity"),
            ("otherstorage.googleapis.com", &range, "identity"),
        ] {
            assert_eq!(
                select_encoding(&format!("https://{host}/").parse().unwrap(), target),
                expected_encoding,
                "{host}"
            );
        }
    }
}
