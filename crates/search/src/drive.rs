//! What the search needs of a station's store.

use quiet_mesh_core::{MemoryStore, Store, StoreError};

/// A store that can be backed up, put back, and lose power.
pub trait Drive: Store + Send + Sized {
    /// A backup. The default is an empty disk.
    type Image: Clone + Default;

    /// What the disk would hold if the power went now. `seed` picks the writes that survive.
    fn image(&self, seed: u64) -> Self::Image;

    /// Opens the store on a disk that holds `image`.
    fn open(image: Self::Image) -> Result<Self, StoreError>;

    /// Makes the disk fail part-way through one of its next writes, or with None mends it.
    fn break_down(&mut self, seed: Option<u64>);

    /// Whether the disk holds part of a write that it has not synced.
    fn is_torn(&self) -> bool;

    /// The store in `image`, beside the `identity` folder in `other`.
    fn beside(image: Self::Image, other: Self::Image) -> Self::Image;
}

impl Drive for MemoryStore {
    type Image = MemoryStore;

    fn image(&self, _seed: u64) -> Self {
        self.clone()
    }

    fn open(image: Self) -> Result<Self, StoreError> {
        Ok(image)
    }

    /// Its writes are whole, and the simulator fails them from outside.
    fn break_down(&mut self, _seed: Option<u64>) {}

    fn is_torn(&self) -> bool {
        false
    }

    fn beside(mut image: Self, other: Self) -> Self {
        image.take_log(&other);
        image
    }
}
