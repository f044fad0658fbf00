use std::io;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use mio::Registry;
use quiet_mesh_radio::Outlet;
use quiet_mesh_radio::control::Clock;

const MAX_THREADS: usize = 4;
const CORES_PER_THREAD: usize = 4;

/// Waking a thread costs as much as one send, so it is worth it only for several.
const LEAST_BATCH: usize = 8;

/// On the virtual clock the event loop's own time is what all stations wait for.
const LEAST_VIRTUAL_BATCH: usize = 2;

type Batch = Vec<Arc<Outlet>>;

/// Threads that share the sending. A send wakes a process on another core, which costs more than
/// everything else that the channel does for a frame.
pub(crate) struct Senders {
    registry: Arc<Registry>,
    least_batch: usize,
    queues: Vec<mpsc::Sender<Batch>>,
    threads: Vec<JoinHandle<()>>,
}

impl Senders {
    pub fn new(registry: &Registry, clock: Clock) -> io::Result<Self> {
        let least_batch = match clock {
            Clock::Virtual => LEAST_VIRTUAL_BATCH,
            Clock::Real => LEAST_BATCH,
        };
        let registry = Arc::new(registry.try_clone()?);
        let count = MAX_THREADS.min(thread::available_parallelism()?.get() / CORES_PER_THREAD);
        let start = |_| {
            let (registry, (queue, batches)) = (registry.clone(), mpsc::channel::<Batch>());
            let work = move || {
                for batch in batches {
                    drain(&batch, &registry);
                }
            };
            (queue, thread::spawn(work))
        };
        let (queues, threads) = (0..count).map(start).unzip();
        Ok(Senders {
            registry,
            least_batch,
            queues,
            threads,
        })
    }

    pub fn send(&mut self, outlets: &[Arc<Outlet>]) {
        let shares = self.queues.len().min(outlets.len() / self.least_batch);
        if shares == 0 {
            return drain(outlets, &self.registry);
        }
        for (queue, batch) in self
            .queues
            .iter()
            .zip(outlets.chunks(outlets.len().div_ceil(shares)))
        {
            queue
                .send(batch.into())
                .expect("the senders outlive their queues");
        }
        self.queues.rotate_left(shares);
    }
}

impl Drop for Senders {
    fn drop(&mut self) {
        self.queues.clear();
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn drain(outlets: &[Arc<Outlet>], registry: &Registry) {
    for outlet in outlets {
        // A broken socket raises an event of its own, and the next read finds it so.
        let _ = outlet.drain(registry);
    }
}
