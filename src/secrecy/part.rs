//! Locks only the memory that can have a key: the heap of small values, and the top of each thread's stack.
//!
//! Later mappings are not locked, so no allocation or thread fails for the limit. Values of over 128 KiB get such
//! mappings, and no key is in one.

#![allow(unsafe_code)]

use std::hint::black_box;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rustix::mm::{MlockFlags, mlock_with};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Linux gives every user so much.
const USUAL_LIMIT: u64 = 8 << 20;

/// The rest of that is for eight stacks.
const HEAP_BYTES: usize = 5 << 20;
const STACK_BYTES: usize = 320 << 10;

static HEAP_END: AtomicUsize = AtomicUsize::new(0);
static HAS_LOOSE_STACK: AtomicBool = AtomicBool::new(false);

/// None if the limit is too low.
pub fn lock() -> Option<()> {
    let maximum = getrlimit(Resource::Memlock)
        .maximum
        .filter(|&it| it >= USUAL_LIMIT)?;
    let (current, maximum) = (Some(maximum), Some(maximum));
    setrlimit(Resource::Memlock, Rlimit { current, maximum }).ok()?;
    // SAFETY: both only tune the allocator. All threads then share one heap, which grows at once by the pad.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_TOP_PAD, HEAP_BYTES as libc::c_int);
    }
    let (end, mut filling) = (heap_end(), Vec::new());
    while heap_end() == end && filling.len() < HEAP_BYTES >> 16 {
        filling.push(black_box(Vec::<u8>::with_capacity(1 << 16)));
    }
    drop(filling);
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let (start, _) = maps
        .lines()
        .find(|it| it.ends_with("[heap]"))?
        .split_once('-')?;
    lock_pages(usize::from_str_radix(start, 16).ok()?..heap_end())?;
    HEAP_END.store(heap_end(), Relaxed);
    grow_stack();
    lock_stack();
    quiet_mesh_station::prepare_threads_with(lock_stack);
    Some(())
}

/// False once the heap has outgrown its lock, or a stack has got none.
pub fn has_all_keys() -> bool {
    heap_end() <= HEAP_END.load(Relaxed) && !HAS_LOOSE_STACK.load(Relaxed)
}

fn heap_end() -> usize {
    // SAFETY: a step of 0 only reads.
    unsafe { libc::sbrk(0) }.addr()
}

/// The first thread's stack is mapped only as far as it has been used.
#[inline(never)]
fn grow_stack() {
    black_box(&mut [std::mem::MaybeUninit::<u8>::uninit(); STACK_BYTES + (16 << 10)]);
}

/// Locks what lies below the caller.
fn lock_stack() {
    let mut mark = 0_u8;
    let here = std::ptr::from_mut(black_box(&mut mark)).addr();
    let is_locked = lock_pages(here - STACK_BYTES..here + 1).is_some();
    HAS_LOOSE_STACK.fetch_or(!is_locked, Relaxed);
}

fn lock_pages(bytes: Range<usize>) -> Option<()> {
    let start = std::ptr::without_provenance_mut(bytes.start);
    // SAFETY: the kernel reads and writes nothing there, and refuses a range that is not mapped.
    unsafe { mlock_with(start, bytes.len(), MlockFlags::ONFAULT) }.ok()
}
