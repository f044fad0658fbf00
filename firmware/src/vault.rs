//! Where the keys are. The store leaves old values in the flash, and an old key opens old recordings.
//!
//! One page of a ring holds them, and the others are blank. A save fills the next, and then erases that one.

use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::{Error, Nor, PAGE_LEN, PAGES, STORE_PAGES};

pub struct Vault<F> {
    flash: F,
    page: usize,
}

impl<F: Nor> Vault<F> {
    /// That of a blank flash.
    pub fn new(flash: F) -> Self {
        let page = STORE_PAGES;
        Vault { flash, page }
    }

    /// Reads the latest value, and erases what a loss of power has left of any other.
    pub fn open<T: DeserializeOwned>(flash: F) -> Result<(Self, T), Error> {
        let read = |page| {
            let mut bytes = Zeroizing::new(vec![0; PAGE_LEN]);
            flash.read(page * PAGE_LEN, &mut bytes);
            bytes
        };
        let is_whole = |page| {
            let bytes = read(page);
            let (sum, content) = bytes.split_at(blake3::OUT_LEN);
            blake3::hash(content) == *sum
        };
        let latest = (STORE_PAGES..PAGES).find(|&it| is_whole(it) && !is_whole(after(it)));
        let page = latest.ok_or("the flash holds no keys")?;
        let is_left = |&it: &usize| it != page && read(it).iter().any(|&byte| byte != 0xFF);
        ((STORE_PAGES..PAGES).filter(is_left)).for_each(|it| flash.erase(it));
        let value = postcard::from_bytes(&read(page)[blake3::OUT_LEN..])?;
        Ok((Vault { flash, page }, value))
    }

    pub fn save(&mut self, value: &impl Serialize) -> Result<(), Error> {
        let mut bytes = Zeroizing::new(vec![0xFF; PAGE_LEN]);
        let (sum, content) = bytes.split_at_mut(blake3::OUT_LEN);
        postcard::to_slice(value, content)?;
        sum.copy_from_slice(blake3::hash(content).as_bytes());
        self.flash.write(after(self.page) * PAGE_LEN, &bytes);
        self.flash.erase(self.page);
        self.page = after(self.page);
        Ok(())
    }
}

fn after(page: usize) -> usize {
    ((page + 1) % PAGES).max(STORE_PAGES)
}
