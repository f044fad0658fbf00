//! Serves the console and the metrics, and takes the console's orders.
//!
//! Only the operator orders: with no secret the gateway's own user, and otherwise the holder of the operator's secret.
//! A browser lends either's standing to any site, so an order must also be one that no other site can have it send.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::http::uri::Authority;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use quiet_mesh_client::Timestamp;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::console::{orders, render};
use crate::inbox::to_clear;
use crate::options::{self, Options, is_loopback};
use crate::request::MAX_BYTES;
use crate::{Gateway, RETRY_PAUSE, metrics, peer};

const DEFAULT_PORT: u16 = 9883;
const MIN_SECRET_BYTES: usize = 16;

/// The oldest connection makes way for one more, so idle ones keep no reader out.
const MAX_CONNECTIONS: usize = 128;

/// How long a client has for its handshake, and for its request.
const PATIENCE: Duration = Duration::from_secs(10);

const POLICY: &str = "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; \
    img-src data:; form-action 'none'; base-uri 'none'; frame-ancestors 'none'";

pub(crate) struct Site {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    /// Hashes compare in constant time.
    reader_secret: Option<blake3::Hash>,
    operator_secret: Option<blake3::Hash>,
}

/// A status, a type and a body.
type Answer = (u16, &'static str, String);

fn plain(status: u16, text: &str) -> Answer {
    (status, "text/plain; charset=utf-8", format!("{text}\n"))
}

fn read_secret(file: &Path) -> Result<blake3::Hash> {
    // HTTP drops the spaces around a header's value.
    let secret = options::secret(file)?;
    let secret = secret.trim();
    ensure!(
        secret.len() >= MIN_SECRET_BYTES && !secret.contains('\n'),
        "the secret must be one line of at least {MIN_SECRET_BYTES} bytes, as from `openssl rand -hex 16`"
    );
    Ok(blake3::hash(secret.as_bytes()))
}

impl Site {
    pub async fn bind(options: &Options) -> Result<Self> {
        let [reader_secret, operator_secret] =
            [&options.secret_file, &options.operator_secret_file]
                .map(|it| it.as_deref().map(read_secret).transpose());
        let (reader_secret, operator_secret) = (reader_secret?, operator_secret?);
        ensure!(
            reader_secret.is_none() || reader_secret != operator_secret,
            "every reader could send orders: give --operator-secret-file another secret"
        );
        let tls = options.server_tls()?;
        if let Some(address) = options.listen.filter(|it| !it.ip().is_loopback()) {
            ensure!(
                reader_secret.or(operator_secret).is_some(),
                "other machines could read the results at {address}: give --secret-file, or listen on 127.0.0.1"
            );
            ensure!(
                tls.is_some() || operator_secret.is_none(),
                "whoever hears the link to {address} could send orders: give --tls-cert and --tls-key"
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
        Ok(Site {
            listener,
            tls,
            reader_secret,
            operator_secret,
        })
    }

    pub async fn serve(self, gateway: Arc<Gateway>) -> Result<()> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        log::info!(
            "the console is at {scheme}://{}/",
            self.listener.local_addr()?
        );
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
        let is_owner =
            !self.has_secret() && spawn_blocking(move || peer::is_owner(peer, local)).await?;
        let service = service_fn(|request| self.respond(request, is_owner, gateway.clone()));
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

    fn has_secret(&self) -> bool {
        self.reader_secret.or(self.operator_secret).is_some()
    }

    async fn respond(
        &self,
        request: Request<Incoming>,
        is_owner: bool,
        gateway: Arc<Gateway>,
    ) -> Result<Response<String>> {
        let (status, kind, body) = match self.is_operator(&request, is_owner) {
            Err(refusal) => refusal,
            Ok(is_operator) if request.uri().path() == "/orders" => {
                order(request, is_operator, gateway).await?
            }
            // A browser asks for another secret only when it is refused.
            Ok(false) if request.uri().path() == "/login" => {
                plain(401, "give the secret of --operator-secret-file")
            }
            Ok(true) if request.uri().path() == "/login" => plain(303, "you are the operator"),
            Ok(_) if ![Method::GET, Method::HEAD].contains(request.method()) => {
                plain(501, "only /orders takes a POST: inputs go by MQTT")
            }
            Ok(is_operator) => {
                let path = request.uri().path().to_owned();
                spawn_blocking(move || show(&path, is_operator, &gateway)).await??
            }
        };
        let mut response = Response::builder()
            .status(status)
            .header(header::CONTENT_TYPE, kind)
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .header(header::CONTENT_SECURITY_POLICY, POLICY);
        if status == 303 {
            response = response.header(header::LOCATION, "./");
        } else if status == 401 {
            let challenge = r#"Basic realm="Quiet Mesh", charset="UTF-8""#;
            response = response.header(header::WWW_AUTHENTICATE, challenge);
        }
        Ok(response.body(body)?)
    }

    /// Whether a request is the operator's, or only a reader's. Any other is refused.
    fn is_operator(&self, request: &Request<Incoming>, is_owner: bool) -> Result<bool, Answer> {
        let offered = header_of(request, "authorization").and_then(offered_secret);
        let host = header_of(request, "host").and_then(|it| it.parse::<Authority>().ok());
        let refuse = |status, why| Err(plain(status, why));
        match self.has_secret() {
            true if offered.is_some() && offered == self.operator_secret => Ok(true),
            true if offered.is_some() && offered == self.reader_secret => Ok(false),
            true => refuse(
                401,
                "give the secret as any user's password, or as a bearer token",
            ),
            false if !is_owner => refuse(
                403,
                "with no --secret-file, only the gateway's own user may read this",
            ),
            // A foreign site can point its own name at this machine, and have a browser read the page.
            false if !host.is_some_and(|it| is_loopback(it.host())) => {
                refuse(403, "with no --secret-file, ask for localhost or 127.0.0.1")
            }
            false => Ok(true),
        }
    }
}

fn header_of<'a>(request: &'a Request<Incoming>, name: &str) -> Option<&'a str> {
    str::from_utf8(request.headers().get(name)?.as_bytes()).ok()
}

fn show(path: &str, is_operator: bool, gateway: &Gateway) -> Result<Answer> {
    let sees_secrets = is_operator || gateway.shares_rovers;
    let console = || gateway.console_for(sees_secrets);
    let (kind, body) = match path {
        "/" => {
            let rights = [sees_secrets, is_operator];
            let page = render::page(&console()?, &gateway.setting, rights, Timestamp::now())?;
            ("text/html; charset=utf-8", page)
        }
        "/page.js" => ("text/javascript; charset=utf-8", render::SCRIPT.to_owned()),
        "/console.json" => ("application/json", serde_json::to_string(&console()?)?),
        // A scraper that runs as the operator keeps what it reads for others.
        "/metrics" => {
            let console = gateway.console_for(gateway.shares_rovers)?;
            let open = gateway.requests.lock().len();
            (
                prometheus::TEXT_FORMAT,
                metrics::render(&console, &gateway.view(), open)?,
            )
        }
        _ => {
            return Ok(plain(
                404,
                "there is only /, /console.json, /metrics and /orders",
            ));
        }
    };
    Ok((200, kind, body))
}

async fn order(
    request: Request<Incoming>,
    is_operator: bool,
    gateway: Arc<Gateway>,
) -> Result<Answer> {
    let header = |name| header_of(&request, name);
    // A browser sends another site's JSON only if a preflight allows it, and none does. It also names that site.
    let kind = header("content-type").and_then(|it| it.split(';').next());
    let origin = header("origin").map(|it| it.split_once("://").map_or(it, |it| it.1));
    if request.method() != Method::POST || kind != Some("application/json") {
        return Ok(plain(400, "POST an order as application/json"));
    } else if origin.is_some_and(|it| Some(it) != header("host")) {
        return Ok(plain(403, "another site cannot send orders"));
    } else if !is_operator {
        return Ok(plain(
            403,
            "an order needs the secret of --operator-secret-file",
        ));
    }
    let body = Limited::new(request.into_body(), MAX_BYTES).collect();
    let Ok(Ok(body)) = timeout(PATIENCE, body).await else {
        return Ok(plain(
            400,
            &format!("an order has at most {MAX_BYTES} bytes, sent at once"),
        ));
    };
    let body = body.to_bytes();
    if let Some(id) = to_clear(&body) {
        return Ok(match spawn_blocking(move || gateway.clear(&id)).await?? {
            true => plain(200, "it is cleared"),
            false => plain(404, "no urgent message has this id"),
        });
    }
    let answer = spawn_blocking(move || orders::send(&gateway, &body)).await??;
    let status = if answer["fate"] == "refused" {
        422
    } else {
        200
    };
    Ok((status, "application/json", answer.to_string()))
}

fn offered_secret(authorization: &str) -> Option<blake3::Hash> {
    let (scheme, value) = authorization.split_once(' ')?;
    match &*scheme.to_ascii_lowercase() {
        "bearer" => Some(blake3::hash(value.as_bytes().trim_ascii())),
        "basic" => {
            let login = BASE64_STANDARD.decode(value).ok()?;
            login
                .splitn(2, |&it| it == b':')
                .nth(1)
                .map(|it| blake3::hash(it.trim_ascii()))
        }
        _ => None,
    }
}
