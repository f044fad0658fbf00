//! The live page of a running cluster. It only reads, and listens on loopback alone.

mod apertures;
mod state;
mod unserved;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use http_body_util::channel::{Channel, SendError, Sender};
use http_body_util::{Either, Full};
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, header, http};
use hyper_util::rt::TokioIo;
use quiet_mesh_sim::player::{Experiment, Scoreboard};
use tokio::net::TcpListener;
use tokio::runtime::{self, Runtime};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use state::{View, Watcher};

const POLICY: &str = "default-src 'self'; style-src 'unsafe-inline'; img-src data:";
const REFRESH: Duration = Duration::from_millis(400);
/// How long pages get to take the last view.
const PARTING: Duration = Duration::from_secs(1);

/// The latest view, which all pages share.
type Views = watch::Sender<View>;

pub(crate) struct LivePage {
    address: SocketAddr,
    idle: Option<(Runtime, TcpListener)>,
    stop: Arc<Notify>,
    thread: Option<JoinHandle<()>>,
}

impl LivePage {
    pub fn bind(port: u16) -> Result<Self> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port)));
        let listener = listener.with_context(|| format!("--live: cannot use port {port}"))?;
        Ok(LivePage {
            address: listener.local_addr()?,
            idle: Some((runtime, listener)),
            stop: Arc::default(),
            thread: None,
        })
    }

    pub fn url(&self) -> String {
        format!("http://{}/", self.address)
    }

    /// Answers browsers on a thread of its own, until the page is dropped.
    pub fn serve(&mut self, experiment: &Experiment, out: &Path, board: Scoreboard) {
        let (watcher, stop) = (Watcher::new(experiment, out, board), self.stop.clone());
        self.thread = self.idle.take().map(|(runtime, listener)| {
            thread::spawn(move || runtime.block_on(serve(listener, watcher, &stop)))
        });
    }
}

impl Drop for LivePage {
    fn drop(&mut self) {
        self.stop.notify_one();
        self.thread.take().map(JoinHandle::join);
    }
}

async fn serve(listener: TcpListener, mut watcher: Watcher, stop: &Notify) {
    let (views, mut connections) = (Views::default(), JoinSet::new());
    let accept = async {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(REFRESH).await;
                continue;
            };
            let views = views.clone();
            let service = service_fn(move |request| std::future::ready(answer(&request, &views)));
            let mut server = http1::Builder::new();
            connections.spawn(
                server
                    .keep_alive(false)
                    .serve_connection(TokioIo::new(stream), service),
            );
            while connections.try_join_next().is_some() {}
        }
    };
    let refresh = async {
        loop {
            sleep(REFRESH).await;
            if views.receiver_count() > 0 {
                views.send_replace(watcher.view(false));
            }
        }
    };
    tokio::select! {
        () = stop.notified() => {}
        () = accept => {}
        () = refresh => {}
    }
    drop(listener);
    views.send_replace(watcher.view(true));
    let _ = timeout(PARTING, connections.join_all()).await;
}

fn answer(
    request: &Request<Incoming>,
    views: &Views,
) -> http::Result<Response<Either<Full<Bytes>, Channel<Bytes>>>> {
    let whole = |text: &'static str| Either::Left(text.into());
    let (status, kind, body) = match request.uri().path() {
        _ if !is_for_loopback(request) => (403, "plain", whole("unknown host")),
        "/" => (200, "html", whole(include_str!("page.html"))),
        "/page.js" => (200, "javascript", whole(include_str!("page.js"))),
        "/map.js" => (200, "javascript", whole(include_str!("map.js"))),
        "/events" => {
            let (page, body) = Channel::new(1);
            tokio::spawn(stream(views.subscribe(), page));
            (200, "event-stream", Either::Right(body))
        }
        _ => (404, "plain", whole("no such page")),
    };
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, format!("text/{kind}; charset=utf-8"))
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, POLICY)
        .body(body)
}

/// Sends each state after the map that it belongs to. A slow page skips states, but not the last.
async fn stream(
    mut views: watch::Receiver<View>,
    mut page: Sender<Bytes>,
) -> Result<(), SendError> {
    let mut sent_map = Bytes::new();
    while views.changed().await.is_ok() {
        let View {
            map,
            state,
            is_last,
        } = views.borrow_and_update().clone();
        if map != sent_map {
            page.send_data(map.clone()).await?;
            sent_map = map;
        }
        page.send_data(state).await?;
        if is_last {
            break;
        }
    }
    Ok(())
}

/// The page shows all that the mesh hides, so no web site may read it by lending its name to
/// this address.
fn is_for_loopback(request: &Request<Incoming>) -> bool {
    let host = request.headers().get(header::HOST);
    let name = host.and_then(|host| host.to_str().ok()?.split(':').next());
    matches!(name, Some("127.0.0.1" | "localhost"))
}
