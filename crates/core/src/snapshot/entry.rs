//! What a rover brings to a run.

use super::claim::{Basis, Claim, EarlierClaims};
use super::rows::{makeup_at, makeup_of};
use super::{Version, count};
use crate::algorithms::{BID_FIELD, Values};
use crate::fleet::lengths::room::{COMMIT_LAG_BITS, MAKEUP_BITS, entry_room, tallies};
use crate::wire::bits::{BitReader, BitWriter, Malformed, number_len};
use crate::{Field, FieldKind, Fleet, Run};

/// The top bit of a short commit's lag says that the snapshot is not [current](Version::is_current).
const OUTDATED: u32 = 1 << (COMMIT_LAG_BITS - 1);

/// As a commit's lag, this names no commit. The lags just above it stand for the [`CAVEATS`], so a true
/// lag of [`HOLDER`] or more goes on beyond them.
const LONG_AGO: u32 = OUTDATED - 1 - CAVEATS.len() as u32;

/// Stands for a lag of 0, at a rover that [holds a command](Entry::holds_command).
const HOLDER: u32 = LONG_AGO - 1;
const RESERVED_LAGS: u32 = OUTDATED - HOLDER;
const LONGEST_LAG: u32 = u32::MAX / 2 - RESERVED_LAGS;

const CAVEATS: [Caveat; 3] = [Caveat::Behind(0), Caveat::Copied, Caveat::Cramped];

/// Why an entry counts for less than another. It then names no commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Caveat {
    /// The rover's store is gone or old, and it has held no proposal since. Its [mark](crate::chain::Mark) has
    /// this age.
    Behind(u16),
    /// It has no mark: that is lost, or its folder is a copy, or it was killed in a run of a wrong clock. So a
    /// proposal of any run may rest on its id.
    Copied,
    /// It has no values and is no member. They did not fit beside the lags of a very old snapshot, or
    /// only a commit can tell which of its inputs go on into a new season.
    Cramped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Entry {
    /// Set by a rover that has yet to own its row. With no basis, its values are 0.
    pub claim: Option<Claim>,
    /// The last run whose commit is on its disk.
    pub committed: Option<Run>,
    /// The newest snapshot that it holds.
    pub snapshot: Option<Version>,
    pub caveat: Option<Caveat>,
    /// With no fence, whether it could vote for a command that is due. It says so only if it has committed its snapshot.
    pub holds_command: bool,
    pub values: Values,
    /// What its row is to [say](super::rows::Row::makeup). It is as secret as the values, and goes with them.
    pub makeup: u32,
}

impl Entry {
    /// Where two copies of a rover both enter, a carrier keeps the entry for which this is greater: one that
    /// counts toward a quorum, and then one that does not give way.
    pub fn worth(&self) -> u8 {
        match self.caveat {
            Some(Caveat::Copied) => 0,
            Some(Caveat::Behind(_)) => 1,
            _ if self.claim.is_some_and(|it| it.gives_way) => 2,
            _ => 3,
        }
    }

    /// That of a sealed entry, in any run.
    pub fn worth_of(row: &[u8]) -> Option<u8> {
        Some(Entry::of_row(row)?.worth())
    }

    /// The open part of a sealed entry. Its runs compare only with those of another from the same run.
    pub fn of_row(row: &[u8]) -> Option<Self> {
        Entry::read(&[], Run::MAX, &mut BitReader::new(row)).ok()
    }

    /// How far the snapshot is behind `run`, and the commit behind the snapshot. Both are mostly 0.
    pub fn lags(&self, run: Run) -> [u32; 2] {
        let snapshots = count(self.snapshot.map(|it| it.run));
        let commit_lag = match self.caveat {
            Some(caveat) => {
                LONG_AGO + 1 + CAVEATS.iter().position(|&it| it == caveat).unwrap_or(0) as u32
            }
            None => match snapshots.saturating_sub(count(self.committed)) as u32 {
                0 if self.holds_command => HOLDER,
                lag @ ..HOLDER => lag,
                lag @ ..=LONGEST_LAG if self.committed.is_some() => lag + RESERVED_LAGS,
                _ => LONG_AGO,
            },
        };
        let is_outdated = self.snapshot.is_some_and(|it| !it.is_current);
        let mark = OUTDATED * u32::from(is_outdated);
        let (high, low) = (commit_lag / OUTDATED, commit_lag % OUTDATED);
        [
            (run - snapshots) as u32,
            high << COMMIT_LAG_BITS | mark | low,
        ]
    }

    /// The numbers that its lags are written as, with their widths. A long one follows [`LONG_AGO`].
    fn lag_numbers(&self, run: Run) -> impl Iterator<Item = (u32, u32)> + use<> {
        let [snapshot, commit] = self.lags(run);
        let (short, long) = match commit >> COMMIT_LAG_BITS {
            0 => (commit, (commit % OUTDATED == LONG_AGO).then_some(0)),
            _ => (LONG_AGO, Some(commit)),
        };
        let long = long.map(|it| (it, u32::BITS));
        [(snapshot, u32::BITS), (short, COMMIT_LAG_BITS)]
            .into_iter()
            .chain(long)
    }

    /// Names no commit if its lag is a long one, and takes it beyond `room`. That costs a run at worst.
    pub(super) fn shorten_lags(&mut self, fields: &[Field], run: Run, room: usize) {
        if self.lags(run)[1] >> COMMIT_LAG_BITS > 0 && self.full_bits(fields, run) > room {
            self.committed = None;
        }
    }

    /// The entry of `run` that has these [lags](Self::lags), if there can be one.
    pub fn of_lags(run: Run, lags: [u32; 2], claim: Option<Claim>, values: Values) -> Option<Self> {
        let snapshots = run.checked_sub(lags[0].into())?;
        let is_current = lags[1] & OUTDATED == 0;
        let commit_lag = (lags[1] >> COMMIT_LAG_BITS) * OUTDATED + lags[1] % OUTDATED;
        let commits = match commit_lag {
            lag @ ..HOLDER => snapshots.checked_sub(lag.into())?,
            HOLDER => snapshots,
            LONG_AGO..OUTDATED => 0,
            lag => snapshots.checked_sub((lag - RESERVED_LAGS).into())?,
        };
        Some(Entry {
            claim,
            committed: commits.checked_sub(1),
            snapshot: snapshots
                .checked_sub(1)
                .map(|run| Version { is_current, run }),
            caveat: (commit_lag.checked_sub(LONG_AGO + 1))
                .and_then(|it| CAVEATS.get(it as usize).copied()),
            holds_command: commit_lag == HOLDER,
            values,
            makeup: 0,
        })
    }

    /// Says that the rover is [behind](Caveat::Behind), with a mark that is so many `runs` old. In gossip only
    /// its claim has room for that, whose basis it has no other use for.
    pub fn tell_idle_runs(&mut self, fleet: &Fleet, runs: u16) {
        if fleet.fence().is_some() {
            self.caveat = Some(Caveat::Behind(runs));
        }
        if let Some(claim) = &mut self.claim {
            // They cannot count, and wide ones would crowd the basis out.
            (self.values, self.makeup, claim.gives_way) = (Values::default(), 0, false);
            claim.basis = (fleet.fence().is_none() && runs > 0).then(|| Basis {
                earlier: [
                    Some(EarlierClaims {
                        salt: runs.into(),
                        age: 1,
                    }),
                    None,
                    None,
                ],
                ..Basis::default()
            });
        }
    }

    /// What it has [told](Self::tell_idle_runs), if it is behind.
    pub fn idle_runs(&self) -> Option<u16> {
        let in_claim = self
            .claim
            .and_then(|it| it.basis?.earlier[0])
            .map_or(0, |it| it.salt as u16);
        match self.caveat? {
            Caveat::Behind(runs) => Some(runs.max(in_claim)),
            _ => None,
        }
    }

    /// What a row takes of its values. A bid has done its work by then, and would only lengthen a proposal.
    pub fn laid_values(&self, fleet: &Fleet) -> Values {
        let mut values = self.values;
        bid_field(fleet).inspect(|&field| values[field] = 0);
        values
    }

    #[cfg(test)]
    pub fn write(&self, fields: &[Field], run: Run, bits: &mut BitWriter<'_>) {
        (self.fitted(fields, run, entry_room(fields))).write_whole(fields, run, bits);
    }

    pub(super) fn write_whole(&self, fields: &[Field], run: Run, bits: &mut BitWriter<'_>) {
        (self.lag_numbers(run)).for_each(|(it, width)| bits.put_number(it.into(), width));
        bits.put(self.claim.is_some().into(), 1);
        self.claim.inspect(|it| it.write(bits));
        let values = fields.iter().zip(self.values);
        (values.filter(|_| has_values(self.claim)))
            .for_each(|(field, value)| bits.put_number(value.into(), field.bits));
        (tallies(fields).filter(|_| has_values(self.claim)))
            .for_each(|place| bits.put(makeup_of(self.makeup, place).into(), MAKEUP_BITS));
    }

    pub fn read(fields: &[Field], run: Run, bits: &mut BitReader<'_>) -> Result<Self, Malformed> {
        let snapshot_lag = bits.take_number(u32::BITS)? as u32;
        let mut commit_lag = bits.take_number(COMMIT_LAG_BITS)? as u32;
        if commit_lag % OUTDATED == LONG_AGO {
            commit_lag = commit_lag.max(bits.take_number(u32::BITS)? as u32);
        }
        let claim = bits.take_optional(Claim::read)?;
        let mut values = Values::default();
        for (value, field) in values.iter_mut().zip(fields).filter(|_| has_values(claim)) {
            *value = bits.take_number(field.bits)? as u32;
        }
        let mut entry = Entry::of_lags(run, [snapshot_lag, commit_lag], claim, values)
            .ok_or(Malformed::OutOfRange)?;
        for place in tallies(fields).filter(|_| has_values(claim)) {
            entry.makeup |= makeup_at(bits.take(MAKEUP_BITS)? as u32, place);
        }
        Ok(entry)
    }

    /// Leaves out what does not fit beside its claim, in a frame with this `room`: the memos, then earlier
    /// starts, then the values. Returns whether it is whole.
    pub fn make_room_for_claim(&mut self, fields: &[Field], run: Run, room: usize) -> bool {
        let fits = |it: &Entry| {
            let is_short = it.claim.and_then(|it| it.basis?.earlier[1]).is_none();
            it.full_bits(fields, run) <= room.max(entry_room(fields) * usize::from(is_short))
        };
        if self.claim.is_none_or(|it| it.basis.is_some() && fits(self)) {
            return true;
        }
        clear(&mut self.values, fields, FieldKind::Memo);
        self.shorten_claim(fits);
        if !has_values(self.claim) {
            (self.values, self.makeup) = Default::default();
        }
        false
    }

    /// Leaves out earlier starts, and then the whole basis, until it `fits`.
    pub(super) fn shorten_claim(&mut self, fits: impl Fn(&Entry) -> bool) {
        while !fits(self) {
            if !self.claim.as_mut().is_some_and(Claim::drop_a_start) {
                return self.claim.iter_mut().for_each(|it| it.basis = None);
            }
        }
    }

    pub(super) fn fitted(mut self, fields: &[Field], run: Run, room: usize) -> Self {
        self.shorten_lags(fields, run, room);
        if self.full_bits(fields, run) > room {
            (self.caveat, self.committed) = (self.caveat.or(Some(Caveat::Cramped)), None);
            (self.values, self.makeup) = Default::default();
            self.claim = self.claim.map(|it| Claim {
                salt: it.salt,
                ..Claim::default()
            });
        }
        self
    }

    pub(super) fn full_bits(&self, fields: &[Field], run: Run) -> usize {
        let lags = self.lag_numbers(run);
        let values = self.values.into_iter().zip(fields.iter().map(|it| it.bits));
        let numbers = lags.chain(values.filter(|_| has_values(self.claim)));
        let bits: u32 = numbers.map(|(it, bits)| number_len(it.into(), bits)).sum();
        let tallies = tallies(fields).filter(|_| has_values(self.claim)).count();
        (1 + bits + self.claim.map_or(0, |it| it.bits())) as usize + MAKEUP_BITS as usize * tallies
    }
}

pub(super) fn has_values(claim: Option<Claim>) -> bool {
    claim.is_none_or(|it| it.basis.is_some())
}

/// Sets the fields of one `kind` to 0.
pub(crate) fn clear(values: &mut Values, fields: &[Field], kind: FieldKind) {
    let pairs = values.iter_mut().zip(fields);
    (pairs.filter(|(_, field)| field.kind == kind)).for_each(|(value, _)| *value = 0);
}

/// The field in which a rover enters its bundle's bid.
pub(crate) fn bid_field(fleet: &Fleet) -> Option<usize> {
    let mut fields = fleet.fields().iter();
    (fleet.needs().order_bytes > 0).then(|| fields.position(|it| it.name == BID_FIELD))?
}

/// What an entry says that bears on receipts, and on the coordinator's term.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Standing {
    /// The [`count`] of its last commit, as short as a row has it.
    pub commits: u32,
    pub is_owner: bool,
}

impl Standing {
    pub fn of(entry: &Entry) -> Standing {
        Standing {
            commits: count(entry.committed) as u32,
            is_owner: entry.claim.is_none(),
        }
    }

    pub fn committed(self) -> Option<Run> {
        Run::from(self.commits).checked_sub(1)
    }
}

#[test]
fn an_entry_names_its_commit_however_far_that_is_behind_its_snapshot() {
    let run = 50_000_000;
    let commits = (0..600)
        .chain([70_000, run - 1])
        .map(|lag| Some(run - 1 - lag));
    for (committed, is_current) in commits
        .chain([None])
        .flat_map(|it| [(it, true), (it, false)])
    {
        let entry = Entry {
            claim: None,
            committed,
            snapshot: Some(Version {
                is_current,
                run: run - 1,
            }),
            caveat: None,
            holds_command: committed == Some(run - 1),
            values: Values::default(),
            makeup: 0,
        };
        let mut bytes = [0; 8];
        entry.write(&[], run, &mut BitWriter::new(&mut bytes));
        assert_eq!(
            Entry::read(&[], run, &mut BitReader::new(&bytes)),
            Ok(entry)
        );
    }
}
