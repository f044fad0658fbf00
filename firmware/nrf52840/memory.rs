//! The heap, which is all the RAM that the stack and the statics leave, and the data pages of the flash.

#![allow(unsafe_code)]

use core::alloc::{GlobalAlloc, Layout};
use core::ops::Range;
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use cortex_m::peripheral::SCB;
use cortex_m_rt::{STACK_PAINT_VALUE, heap_start};
use embedded_alloc::TlsfHeap;
use nrf_pac::nvmc::vals::Wen;
use nrf_pac::{NVMC, UICR};
use quiet_mesh_firmware::{Nor, PAGE_LEN, PAGES};
use serde_json::{Value, json};

// As in `memory.x`.
const STACK: Range<usize> = 0x2000_0000..0x2000_A000;
const RAM_END: usize = 0x2004_0000;
const DATA: usize = (1 << 20) - PAGES * PAGE_LEN;

/// Room for the calls that [`erase_stack`] itself makes.
const MARGIN: usize = 256;

static HEAP: TlsfHeap = TlsfHeap::empty();
static USED: AtomicUsize = AtomicUsize::new(0);
static DEEPEST: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static METERED: Metered = Metered;

struct Metered;

// SAFETY: it passes every call on.
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let before = USED.fetch_add(layout.size(), Relaxed);
        PEAK.fetch_max(before + layout.size(), Relaxed);
        unsafe { HEAP.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        USED.fetch_sub(layout.size(), Relaxed);
        unsafe { HEAP.dealloc(block, layout) }
    }
}

pub fn start() {
    // SAFETY: the linker puts nothing above the statics.
    unsafe { HEAP.init(heap_start() as usize, RAM_END - heap_start() as usize) }
    NVMC.icachecnf().write(|it| it.set_cacheen(true));
}

/// Whoever holds the board could otherwise read its keys. Only erasing the whole chip opens the port again.
pub fn lock_debug_port() {
    if UICR.approtect().read().0 as u8 != 0 {
        with_mode(Wen::Wen, || UICR.approtect().write(|it| it.0 = 0xFFFF_FF00));
        // It takes force at a restart.
        SCB::sys_reset();
    }
}

/// Overwrites what earlier calls have left on the stack, keys included.
pub fn erase_stack() {
    let free = (STACK.start..cortex_m::register::msp::read() as usize - MARGIN).step_by(4);
    for at in free {
        // SAFETY: nothing below the stack pointer is in use, but by an interrupt, which ends first.
        if unsafe { (at as *mut u32).read_volatile() } != STACK_PAINT_VALUE {
            unsafe { (at as *mut u32).write_volatile(STACK_PAINT_VALUE) };
            DEEPEST.fetch_max(STACK.end - at, Relaxed);
        }
    }
}

/// The most bytes that were ever in use, and those that there are.
pub fn usage() -> Value {
    json!({
        "heap": [PEAK.load(Relaxed), RAM_END - heap_start() as usize],
        "stack": [DEEPEST.load(Relaxed), STACK.len()],
    })
}

#[derive(Clone, Copy)]
pub struct Flash;

impl Nor for Flash {
    fn read(&self, at: usize, bytes: &mut [u8]) {
        assert!(at + bytes.len() <= PAGES * PAGE_LEN);
        // SAFETY: the data pages are mapped, and no reference points into them.
        unsafe { ((DATA + at) as *const u8).copy_to(bytes.as_mut_ptr(), bytes.len()) }
    }

    fn program(&self, at: usize, word: u32) {
        assert!(at < PAGES * PAGE_LEN && at.is_multiple_of(4));
        // SAFETY: the same.
        with_mode(Wen::Wen, || unsafe {
            ((DATA + at) as *mut u32).write_volatile(word)
        });
    }

    fn erase(&self, page: usize) {
        let address = (DATA + page * PAGE_LEN) as u32;
        with_mode(Wen::Een, || NVMC.erasepage().write_value(address));
    }
}

fn with_mode(mode: Wen, change: impl FnOnce()) {
    NVMC.config().write(|it| it.set_wen(mode));
    change();
    cortex_m::asm::dsb();
    while !NVMC.ready().read().ready() {}
    NVMC.config().write(|it| it.set_wen(Wen::Ren));
}
