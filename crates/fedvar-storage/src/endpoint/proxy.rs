//! Tunnels through an HTTP proxy.

use std::io;

use bytes::Bytes;
use fedvar_protocol::site_access::Proxy;
use fedvar_rpc::Socket;
use futures::TryFutureExt;
use http::header::{HOST, PROXY_AUTHORIZATION};
use http::{HeaderValue, Request};
use http_body_util::Empty;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use url::Url;

use crate::credentials::{SecretReader, build_basic_header};

pub(super) struct ProxyEndpoint {
    pub url: Url,
    authorization: Option<HeaderValue>,
}

impl ProxyEndpoint {
    pub async fn load(proxy: &Proxy, secrets: &SecretReader) -> Result<Self, String> {
        let url = Url::parse(&proxy.url).map_err(|error| format!("the site's proxy url is invalid: {error}"))?;
        let authorization = match &proxy.credentials {
            Some(reference) => Some(build_basic_header(&secrets.read_line(reference, "proxy credentials").await?)?),
            None => None,
        };
        Ok(Self { url, authorization })
    }

    pub fn build_client_proxy(&self) -> Result<reqwest::Proxy, String> {
        let proxy = reqwest::Proxy::https(self.url.clone()).map_err(|error| error.without_url().to_string())?;
        Ok(match &self.authorization {
            Some(authorization) => proxy.custom_http_auth(authorization.clone()),
            None => proxy,
        })
    }

    /// Asks the proxy at the other end of `socket` to connect to `authority` (`HOST:PORT`).
    pub async fn open_tunnel(&self, socket: impl Socket, authority: &str) -> io::Result<Box<dyn Socket>> {
        let request = Request::connect(authority).header(HOST, authority).body(Empty::<Bytes>::new());
        let mut request = request.map_err(io::Error::other)?;
        request.headers_mut().extend(self.authorization.clone().map(|value| (PROXY_AUTHORIZATION, value)));
        let (mut sender, connection) = http1::handshake(TokioIo::new(socket)).await.map_err(io::Error::other)?;
        let upgrade = async {
            let response = sender.send_request(request).await.map_err(io::Error::other)?;
            if !response.status().is_success() {
                return Err(io::Error::other(format!("the site's proxy answered {} to CONNECT", response.status())));
            }
            hyper::upgrade::on(response).await.map_err(io::Error::other)
        };
        let (tunnel, ()) = tokio::try_join!(upgrade, connection.with_upgrades().map_err(io::Error::other))?;
        Ok(Box::new(TokioIo::new(tunnel)))
    }
}
