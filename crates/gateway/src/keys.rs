//! Which keys the gateway can vouch for as new.
//!
//! The store has every key that it took, but nothing in it tells a restart from a restore, or a first start
//! from a lost disk. Meanwhile another state may have taken a key that a sender now repeats. The station's
//! log has that key, or says that it may have lost it. So each start compares the two.
//!
//! Invariant: a key that the store lacks was not sent by any gateway of this station before
//! [`Coverage::known_until`]. That moves only while the comparison has held. If it has not, the promise of a
//! key ends when the station's does: after a day, or with its season.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use quiet_mesh_client::{Client, KeyPage, Status};
use quiet_mesh_core::Stamp;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::request::{Kind, Request};
use crate::store::Store;
use crate::{archive, old_keys};

const COVERAGE: &str = "coverage";

/// A gateway that has not looked at its station for so long was as good as off.
const LAPSE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Coverage {
    known_until: Stamp,
    /// The store has the keys that the log took before this.
    copied_until: Stamp,
    /// Whether the log has lost keys that the store may lack, and the station still guards against them.
    has_gap: bool,
    /// Whether this process has compared the two.
    #[serde(skip)]
    is_compared: bool,
}

impl Coverage {
    fn is_whole(self) -> bool {
        self.is_compared && !self.has_gap
    }
}

pub(crate) struct Keys {
    store: Arc<Store>,
    coverage: Mutex<Coverage>,
    watch: Mutex<Watch>,
}

/// How closely the gateway has followed its station.
struct Watch {
    /// When it last [tried](Keys::note_try) to reach it.
    tried_at: Instant,
    /// When it last found that it had been away, or that the log had a gap. A thread can be held up for any time
    /// with an answer in its hands, so no answer to an earlier question may lift that doubt.
    doubted_at: Instant,
}

/// What the station's log has taken since the store last copied its keys.
pub(crate) struct Listing {
    /// Those that the store had not copied.
    pub digests: BTreeSet<String>,
    from: Stamp,
    until: Stamp,
    is_whole: bool,
    asked_at: Instant,
}

fn name(digest: &str) -> String {
    format!("key/{digest}")
}

fn now_by(status: &Status) -> Option<Stamp> {
    let resend = status.resend.as_ref()?;
    let (epoch, run) = (resend.epoch, resend.unanswered);
    Some(Stamp { epoch, run })
}

impl Keys {
    pub fn open(store: Arc<Store>) -> Result<Self> {
        let coverage = match store.get(COVERAGE)? {
            Some(coverage) => coverage,
            // A store of 0.14.0 or before had every key up to its last commit. A new one has no commit.
            None => {
                let run = archive::last_commit(&store)?.map_or(0, |it| it + 1);
                let heard = store.under::<Stamp>("heard/")?;
                let epoch = heard.iter().map(|it| it.epoch).max().unwrap_or(0);
                let coverage = Coverage {
                    known_until: Stamp { epoch, run },
                    ..Coverage::default()
                };
                store.set(COVERAGE, &coverage)?;
                coverage
            }
        };
        let coverage = Mutex::new(coverage);
        let [tried_at, doubted_at] = [Instant::now(); 2];
        let watch = Mutex::new(Watch {
            tried_at,
            doubted_at,
        });
        Ok(Keys {
            store,
            coverage,
            watch,
        })
    }

    fn coverage(&self) -> MutexGuard<'_, Coverage> {
        self.coverage.lock().expect("a panic ends the gateway")
    }

    /// Since when a key that the store lacks may have been sent, unless it is sure to be new.
    pub fn doubt(&self) -> Option<Stamp> {
        let coverage = *self.coverage();
        (!coverage.is_whole()).then_some(coverage.known_until)
    }

    /// Whether the log may have keys to copy, now that the station has given the time as `now`.
    pub fn is_behind(&self, now: Option<Stamp>) -> bool {
        let coverage = *self.coverage();
        !coverage.is_compared || now != Some(coverage.copied_until)
    }

    /// When a key that has no request in the store may first have been sent, if it is known at all.
    pub fn since(&self, fleet: &str, request: &Request) -> Result<Option<Stamp>> {
        let old = old_keys::since(&self.store, fleet, request)?;
        match request.kind {
            Kind::Input if old.is_none() => self.store.get(&name(&KeyPage::digest(&request.key))),
            _ => Ok(old),
        }
    }

    /// The station has just answered, or failed to.
    pub fn note_try(&self) {
        self.look().1.tried_at = Instant::now();
    }

    /// The coverage, in doubt if the gateway has just been away.
    fn look(&self) -> (MutexGuard<'_, Coverage>, MutexGuard<'_, Watch>) {
        let mut coverage = self.coverage();
        let mut watch = self.watch.lock().expect("a panic ends the gateway");
        if watch.tried_at.elapsed() > LAPSE {
            (coverage.is_compared, watch.doubted_at) = (false, Instant::now());
        }
        (coverage, watch)
    }

    /// Follows the station's time, by a `status` that was `asked_at` some time.
    pub fn heed(&self, status: &Status, asked_at: Instant) -> Result<()> {
        let (mut coverage, watch) = self.look();
        if asked_at < watch.doubted_at {
            return Ok(());
        }
        let known = coverage.known_until;
        // Only in another epoch can other hardware, with a gateway of its own, have had the id.
        if !coverage.has_gap && status.recovering && status.epoch != known.epoch {
            coverage.is_compared = false;
        }
        coverage.has_gap &= status.recovering || status.forgot_keys || !coverage.is_compared;
        match now_by(status) {
            Some(now) if coverage.is_whole() && now.covers(known) && now != known => {
                coverage.known_until = now;
                self.store.set(COVERAGE, &*coverage)
            }
            _ => Ok(()),
        }
    }

    /// Reads the log's new keys, once in each run. It gives none while the station cannot tell what it has lost.
    pub fn list(&self, station: &Client, status: &Status) -> Result<Option<Listing>> {
        let (asked_at, coverage) = (Instant::now(), *self.coverage());
        let is_due = |&now: &Stamp| !status.recovering && self.is_behind(Some(now));
        let Some(until) = now_by(status).filter(is_due) else {
            return Ok(None);
        };
        let from = match coverage.is_compared || coverage.has_gap {
            true => coverage.copied_until,
            false => coverage.known_until,
        };
        let (mut digests, mut is_whole, mut before) = (BTreeSet::new(), true, None);
        loop {
            let page = station.keys_since(from, before)?;
            let Some(whole) = page.whole else {
                return Ok(None);
            };
            (is_whole, before) = (is_whole && whole, page.before);
            for digest in page.digests {
                if self.store.get::<Stamp>(&name(&digest))?.is_none() {
                    digests.insert(digest);
                }
            }
            if before.is_none() {
                return Ok(Some(Listing {
                    digests,
                    from,
                    until,
                    // The first status may be from before the loss that the pages show.
                    is_whole: is_whole
                        || station
                            .status()
                            .is_ok_and(|it| !it.recovering && !it.forgot_keys),
                    asked_at,
                }));
            }
        }
    }

    pub fn copy(&self, listing: &Listing) -> Result<()> {
        let (mut coverage, mut watch) = self.look();
        if listing.asked_at < watch.doubted_at {
            return Ok(());
        }
        if !coverage.is_compared && !listing.is_whole {
            (coverage.has_gap, watch.doubted_at) = (true, Instant::now());
        }
        drop(watch);
        (coverage.is_compared, coverage.copied_until) = (true, listing.until);
        if coverage.is_whole() && listing.until.covers(coverage.known_until) {
            coverage.known_until = listing.until;
        }
        let keys = (listing.digests.iter()).map(|it| (name(it), json!(listing.from)));
        let coverage = (COVERAGE.into(), json!(*coverage));
        self.store.change(keys.chain([coverage]))
    }
}

#[cfg(test)]
impl Keys {
    /// As after a comparison with a log that has no keys, and `is_whole` or not.
    pub fn compared(store: Arc<Store>, is_whole: bool) -> Self {
        let keys = Keys::open(store).unwrap();
        keys.copy(&Listing::of_no_keys(is_whole)).unwrap();
        keys
    }
}

#[cfg(test)]
impl Listing {
    fn of_no_keys(is_whole: bool) -> Self {
        let (digests, from, until) = Default::default();
        Listing {
            digests,
            from,
            until,
            is_whole,
            asked_at: Instant::now(),
        }
    }
}

#[test]
fn a_listing_from_before_a_pause_lifts_no_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let store = Arc::new(Store::open(folder.path()).unwrap());
    for has_tried_since in [false, true] {
        let (keys, listing) = (
            Keys::compared(store.clone(), true),
            Listing::of_no_keys(true),
        );
        keys.watch.lock().unwrap().tried_at -= 2 * LAPSE;
        if has_tried_since {
            keys.note_try();
        }
        keys.copy(&listing).unwrap();
        assert!(keys.doubt().is_some());
        keys.note_try();
        keys.copy(&Listing::of_no_keys(true)).unwrap();
        assert!(keys.doubt().is_none());
    }
}
