//! Serves the page and the metrics. Nothing here changes the fleet.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::body::Incoming;
use hyper::http::uri::Authority;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::options::{self, Options, is_loopback};
use crate::{Gateway, RETRY_PAUSE, metrics, page, peer};

const DEFAULT_PORT: u16 = 9883;
const MIN_SECRET_BYTES: usize = 16;

/// The oldest connection makes way for one more, so idle ones keep no reader out.
const MAX_CONNECTIONS: usize = 128;

/// How long a client has for its handshake, and for its request.
const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Site {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    /// Hashes compare in constant time.
    secret: Option<blake3::Hash>,
}

impl Site {
    pub async fn bind(options: &Options) -> Result<Self> {
        let secret = options
            .secret_file
            .as_deref()
            .map(options::secret)
            .transpose()?;
        ensure!(
            secret
                .as_ref()
                .is_none_or(|it| it.len() >= MIN_SECRET_BYTES && !it.contains('\n')),
            "the secret must be one line of at least {MIN_SECRET_BYTES} bytes, as from `openssl rand -hex 16`"
        );
        let tls = options.server_tls()?;
        if let Some(address) = options.listen.filter(|it| !it.ip().is_loopback()) {
            ensure!(
                secret.is_some(),
                "other machines could read the results at {address}: give --secret-file, or listen on 127.0.0.1"
            );
            if tls.is_none() {
                log::warn!(
                    "whoever hears the link can read the secret and the results: give --tls-cert"
                );
            }
        }
        let listener = match options.listen {
            Some(address) => (TcpListener::bind(address).await)
                .with_context(|| format!("cannot listen on {address}"))?,
            None => {
                let ports = [DEFAULT_PORT, 0].map(|port| (Ipv4Addr::LOCALHOST, port).into());
                TcpListener::bind(&ports[..]).await?
            }
        };
        let secret = secret.map(|it| blake3::hash(it.as_bytes()));
        Ok(Site {
            listener,
            tls,
            secret,
        })
    }

    pub async fn serve(self, gateway: Arc<Gateway>) -> Result<()> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        log::info!("the page is at {scheme}://{}/", self.listener.local_addr()?);
        let (site, mut tasks) = (Arc::new(self), Vec::new());
        loop {
            let Ok((stream, _)) = site.listener.accept().await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            tasks.push(tokio::spawn(site.clone().talk(stream, gateway.clone())));
            tasks.retain(|it| !it.is_finished());
            if tasks.len() > MAX_CONNECTIONS {
                tasks.remove(0).abort();
            }
        }
    }

    async fn talk(self: Arc<Self>, stream: TcpStream, gateway: Arc<Gateway>) -> Result<()> {
        let (peer, local) = (stream.peer_addr()?, stream.local_addr()?);
        let is_stranger =
            self.secret.is_none() && !spawn_blocking(move || peer::is_owner(peer, local)).await?;
        let service =
            service_fn(|request| std::future::ready(self.answer(&request, is_stranger, &gateway)));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(PATIENCE);
        Ok(match &self.tls {
            None => http.serve_connection(TokioIo::new(stream), service).await,
            Some(tls) => {
                let stream = timeout(PATIENCE, tls.accept(stream)).await??;
                http.serve_connection(TokioIo::new(stream), service).await
            }
        }?)
    }

    fn answer(
        &self,
        request: &Request<Incoming>,
        is_stranger: bool,
        gateway: &Gateway,
    ) -> Result<Response<String>> {
        let header = |name| str::from_utf8(request.headers().get(name)?.as_bytes()).ok();
        let host = header(header::HOST).and_then(|it| it.parse::<Authority>().ok());
        let response = Response::builder()
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .header(
                header::CONTENT_SECURITY_POLICY,
                "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'",
            );
        if self.secret.is_some()
            && self.secret != header(header::AUTHORIZATION).and_then(offered_secret)
        {
            let response = response.status(401).header(
                header::WWW_AUTHENTICATE,
                r#"Basic realm="Quiet Mesh", charset="UTF-8""#,
            );
            return Ok(response
                .body("give the secret as any user's password, or as a bearer token\n".into())?);
        }
        let plain = |code, text: &str| (code, "text/plain", format!("{text}\n"));
        let (code, kind, body) = match request.uri().path() {
            _ if is_stranger => plain(
                403,
                "with no --secret-file, only the gateway's own user may read this",
            ),
            // A foreign site can point its own name at this machine, and have a browser read the page.
            _ if self.secret.is_none() && !host.is_some_and(|it| is_loopback(it.host())) => {
                plain(403, "with no --secret-file, ask for localhost or 127.0.0.1")
            }
            _ if ![Method::GET, Method::HEAD].contains(request.method()) => {
                plain(501, "only GET is served: inputs and orders go by MQTT")
            }
            "/" => (
                200,
                "text/html; charset=utf-8",
                page::render(&gateway.view())?,
            ),
            "/metrics" => {
                let open = gateway.requests.lock().len();
                (
                    200,
                    prometheus::TEXT_FORMAT,
                    metrics::render(&gateway.view(), open)?,
                )
            }
            _ => plain(404, "there is only / and /metrics"),
        };
        Ok(response
            .status(code)
            .header(header::CONTENT_TYPE, kind)
            .body(body)?)
    }
}

fn offered_secret(authorization: &str) -> Option<blake3::Hash> {
    let (scheme, value) = authorization.split_once(' ')?;
    match &*scheme.to_ascii_lowercase() {
        "bearer" => Some(blake3::hash(value.as_bytes())),
        "basic" => {
            let login = BASE64_STANDARD.decode(value).ok()?;
            login.splitn(2, |&it| it == b':').nth(1).map(blake3::hash)
        }
        _ => None,
    }
}
