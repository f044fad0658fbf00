//! The API's transport: connections, their limits, and HTTP.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind::WouldBlock};
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::Result;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request};
use hyper_util::rt::TokioIo;
use rustix::net::{RecvFlags, recv};
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::runtime::{self, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::task::{self, LocalSet};
use tokio::time::{sleep, timeout};

use super::call::Call;
use super::handlers::Handlers;
use super::http::{self, MAX_HEAD, MAX_HEADERS, Response};
use super::listener::Listener;
use super::lobby::Lobby;
use super::room::Room;
use crate::Folder;
use crate::daemon::Shared;

/// How long a client may take to begin its request, again to finish it, and again to read
/// the response.
const PATIENCE: Duration = Duration::from_secs(5);

/// When to accept again after a failure, such as a lack of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// How often the station looks whether its sockets are still there, and for alarms that no thread tells of.
const MEND_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Server {
    shared: Arc<Shared>,
    folder: Folder,
    listeners: Vec<Listener>,
    runtime: Runtime,
    /// What is wrong with the process for as long as it runs.
    pub alarms: Vec<fn() -> Option<String>>,
}

impl Server {
    pub fn bind(folder: &Folder, shared: Arc<Shared>) -> Result<Self> {
        let mut runtime = runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().max_io_events_per_tick(64).build()?;
        Ok(Server {
            listeners: vec![runtime.block_on(async { Listener::private(folder) })?],
            folder: folder.clone(),
            shared,
            runtime,
            alarms: Vec::new(),
        })
    }

    pub fn share(&mut self, folder: &Path) -> Result<()> {
        let _in_runtime = self.runtime.enter();
        self.listeners.push(Listener::shared(folder)?);
        Ok(())
    }

    pub fn stop_on_signals(&self) -> Result<()> {
        let _in_runtime = self.runtime.enter();
        let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
        for (kind, name) in kinds.into_iter().zip(["SIGINT", "SIGTERM"]) {
            let (mut signal, shared) = (signal(kind)?, self.shared.clone());
            self.runtime.spawn(async move {
                signal.recv().await;
                log::info!("stopping on {name}");
                shared.stop();
            });
        }
        Ok(())
    }

    /// Answers clients on this thread until the station stops. It calls `hire` when the disk may lack a thread.
    pub fn serve(&self, hire: impl Fn()) {
        let room = Room::claim();
        let handlers = Rc::new(Handlers::new(
            self.shared.clone(),
            self.folder.clone(),
            room,
        ));
        LocalSet::new().block_on(&self.runtime, async {
            tokio::select! {
                biased;
                () = handlers.follow_notifications() => {}
                () = self.mend_sockets(&handlers, hire) => {}
                () = self.accept(&handlers, room) => {}
            }
        });
    }

    /// It shares a task with [`Self::accept`], which is thus polled again for a new socket.
    async fn mend_sockets(&self, handlers: &Handlers, hire: impl Fn()) {
        loop {
            for _ in self.listeners.iter().filter(|it| it.mend()) {
                // A `rekey` may have found no socket meanwhile. No client has this ticket.
                self.shared.update(|state| state.reload(0));
            }
            let faults = self.listeners.iter().filter_map(Listener::fault);
            handlers.review(
                faults
                    .chain(self.alarms.iter().filter_map(|it| it()))
                    .collect(),
            );
            let hiring = async {
                loop {
                    hire();
                    self.shared.lack_of_thread().await;
                }
            };
            let _: Result<(), _> = timeout(MEND_PAUSE, hiring).await;
        }
    }

    async fn accept(&self, handlers: &Rc<Handlers>, room: Room) {
        let clients = Rc::new(Clients {
            handlers: handlers.clone(),
            idle: Lobby::new(room.idle),
            arriving: Lobby::new(room.arriving),
            requests: Semaphore::new(room.requests()),
            watches: Semaphore::new(room.watched()),
        });
        // Further clients wait in the socket's backlog.
        let places = Arc::new(Semaphore::new(room.idle + room.requests()));
        while let Ok(place) = places.clone().acquire_owned().await {
            let next = poll_fn(|context| {
                let mut polls = (self.listeners.iter()).map(|it| it.poll_accept(context));
                polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            let Ok(stream) = next.await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let (clients, handlers) = (clients.clone(), handlers.clone());
            let attend = task::spawn_local(async move { clients.attend(stream).await });
            task::spawn_local(async move {
                if attend.await.is_err_and(|it| it.is_panic()) {
                    handlers.report_panic();
                }
                drop(place);
            });
            // The requests that are here must be read before newer connections crowd them out.
            task::yield_now().await;
        }
    }
}

struct Clients {
    handlers: Rc<Handlers>,
    idle: Lobby,
    arriving: Lobby,
    requests: Semaphore,
    watches: Semaphore,
}

impl Clients {
    async fn attend(&self, stream: UnixStream) {
        let peek = || Ok(recv(&stream, &mut [0], RecvFlags::PEEK)?);
        let first_byte = stream.async_io(Interest::READABLE, peek);
        if let Ok(Some(Ok(_))) = timeout(PATIENCE, self.idle.wait(first_byte)).await {
            let _turn = self.requests.acquire().await;
            // Boxed, so that an idle connection does not hold the room for it.
            Box::pin(exchange(stream, self)).await;
        }
    }
}

/// Answers one request, and hangs up early on a client that is slow.
async fn exchange(stream: UnixStream, clients: &Clients) {
    let (handlers, arriving) = (&clients.handlers, &clients.arriving);
    let (arrived, answered, feed) = (Notify::new(), Notify::new(), Cell::new(None));
    let watch = clients.watches.try_acquire().ok();
    let watched =
        Cell::new(watch.and_then(|it| Some((stream.as_fd().try_clone_to_owned().ok()?, it))));
    let service = service_fn(|request: Request<_>| async {
        // Only those who read can wait for long, and descriptors are few.
        watched.set(watched.take().filter(|_| request.method() == Method::GET));
        let call = http::read(request, Call::of).await;
        arrived.notify_one();
        let answer = async { handlers.answer(call?).await }.await;
        let (response, events) = answer.unwrap_or_else(Response::from).into_http();
        feed.set(events);
        answered.notify_one();
        Ok::<_, Infallible>(response)
    });
    let connection = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .title_case_headers(true)
        .auto_date_header(false)
        .header_read_timeout(None)
        .max_headers(MAX_HEADERS)
        .max_header_size(MAX_HEAD)
        .serve_connection(TokioIo::new(stream), service);
    let patience = async {
        if let Ok(Some(())) = timeout(PATIENCE, arriving.wait(arrived.notified())).await {
            let answer = async {
                answered.notified().await;
                if let Some(feed) = feed.take() {
                    handlers.stream(feed).await;
                }
            };
            tokio::select! {
                biased;
                () = answer => sleep(PATIENCE).await,
                Some(()) = hang_up(watched.take()) => {}
            }
        }
    };
    tokio::select! {
        biased;
        // A connection's failure is its client's business.
        _ = connection => {}
        () = patience => {}
    }
}

/// Ends once the client has gone, so that it keeps no place from others. To hyper that looks the same
/// as a client that has only stopped writing.
async fn hang_up(watched: Option<(OwnedFd, SemaphorePermit<'_>)>) -> Option<()> {
    let (socket, _watch) = watched?;
    let socket = UnixStream::from_std(socket.into()).ok()?;
    while !(socket.ready(Interest::WRITABLE).await.ok()?).is_write_closed() {
        // So that only a change wakes it again.
        let _: io::Result<()> = socket.try_io(Interest::WRITABLE, || Err(WouldBlock.into()));
    }
    Some(())
}
