//! How a rover that has started asks for its row.

use super::count;
use super::rows::Name;
pub(crate) use super::salt::{Salt, draw_salt, next_salt};
use crate::Run;
use crate::fleet::lengths::room::SALT_BITS;
use crate::wire::bits::{BitReader, BitWriter, Malformed, number_len};

/// The width of each of a claim's counts of runs.
const RUNS_BITS: u32 = 6;
const MOST_RUNS: Run = (1 << RUNS_BITS) - 1;
/// From this value on, [`Basis::owned`] counts back from the run under way.
pub(crate) const OWNED_LATELY: Run = MOST_RUNS - 3;

/// This one says that the owner has entered the run of the rover's snapshot.
const OWNED_SNAPSHOT: Run = MOST_RUNS;
const FLAG_BITS: u32 = 4;

/// The width of the age of each earlier start that a claim can name.
const AGE_BITS: [u32; 3] = [RUNS_BITS, 4, 4];

/// The numbers that hold any claim at fixed widths.
pub(crate) const CLAIM_WORDS: usize = 5;

/// Part of every entry from a start, or from a change of salt, until the rover has committed a run that grants it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Claim {
    /// Tells this start from any other.
    pub salt: Salt,
    /// The log began on hardware that joined after the first epoch, so it holds no input of earlier hardware.
    pub is_newcomer: bool,
    /// What its row is to [say](super::rows::Row::is_early), if it counts.
    pub is_early: bool,
    /// It wants the row only if no copy has entered. It then has no basis, whose flag for an owner it takes.
    pub gives_way: bool,
    /// None if the entry has no values.
    pub basis: Option<Basis>,
}

/// The rows that a claimant's values go on from, besides any up to its last commit. A range may be
/// cut short, which costs a run at worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Basis {
    /// It owns the row as of that commit, and only changes its salt. A folder's first start, before the
    /// fleet's first run, owns term 0.
    pub is_owner: bool,
    /// [Says](owned) for how long after that commit the log has the entries of the row's owner.
    pub owned: u8,
    /// For so many runs before this one, it has claims with this salt.
    pub claimed: u8,
    /// From the latest back, with none after a None.
    pub earlier: [Option<EarlierClaims>; AGE_BITS.len()],
}

/// Those of another start since that commit. The last was `age` runs before this one, or before the last of
/// the start that is named before it. That is not 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct EarlierClaims {
    pub salt: Salt,
    pub age: u8,
}

impl Basis {
    /// Names as many of these starts as it can. Each is a salt and its last run, from the latest back.
    pub fn name_earlier(&mut self, mut run: Run, starts: impl Iterator<Item = (Salt, Run)>) {
        for ((named, bits), (salt, last)) in self.earlier.iter_mut().zip(AGE_BITS).zip(starts) {
            // A greater age only names fewer rows.
            let age = run.saturating_sub(last).max(1);
            if age >> bits > 0 {
                return;
            }
            run = run.saturating_sub(age);
            *named = Some(EarlierClaims {
                salt,
                age: age as u8,
            });
        }
    }
}

/// As many of `runs` as a claim can name.
pub(crate) fn named(runs: Run) -> u8 {
    runs.min(MOST_RUNS) as u8
}

/// What a claim in `run` says of an owner that has entered the runs before `end`. After a long outage,
/// that is nearer to the run or to its `snapshots` than to its `commits`.
pub(crate) fn owned([commits, snapshots]: [Run; 2], end: Run, run: Run) -> u8 {
    named(
        match (
            end.saturating_sub(commits),
            OWNED_LATELY + run.saturating_sub(end),
        ) {
            (runs @ ..OWNED_LATELY, _) => runs,
            (_, lately @ ..OWNED_SNAPSHOT) => lately,
            _ if (commits + OWNED_LATELY..=end).contains(&snapshots) => OWNED_SNAPSHOT,
            _ => OWNED_LATELY - 1,
        },
    )
}

impl Claim {
    /// Whether the same start wrote `row`, as this claim in `run` says.
    pub fn has_written(&self, run: Run, row: Name) -> bool {
        let runs = self.basis.map_or(0, |it| it.claimed);
        row.salt.is_of(self.salt) && row.run >= Some(run.saturating_sub(runs.into()))
    }

    /// Whether its log has `row`, given the last run that it has `committed`. Only then may its values
    /// take the row's place.
    pub fn goes_on_from(
        &self,
        (run, committed): (Run, Option<Run>),
        snapshot: Option<Run>,
        row: Name,
    ) -> bool {
        let Some(basis) = self.basis else {
            return false;
        };
        let (commits, written) = (count(committed), count(row.run));
        let is_owners = row.term <= commits;
        let mut age = 0;
        let is_earlier = |it: EarlierClaims| {
            age += Run::from(it.age);
            row.salt.is_of(it.salt) && written + age <= run + 1
        };
        let owned_until = match Run::from(basis.owned) {
            runs @ ..OWNED_LATELY => commits + runs,
            OWNED_SNAPSHOT => count(snapshot),
            lately => run.saturating_sub(lately - OWNED_LATELY),
        };
        written <= commits
            || is_owners && written <= owned_until
            || self.has_written(run, row)
            || basis.earlier.into_iter().flatten().any(is_earlier)
    }

    /// The numbers after its salt, with their widths. All but the salts are mostly 0 or 1.
    fn numbers(&self) -> impl Iterator<Item = (u64, u32)> + use<> {
        let has = [
            self.basis.is_some(),
            self.is_newcomer,
            self.basis.map_or(self.gives_way, |it| it.is_owner),
            self.is_early,
        ];
        let flags = (0..).zip(has).map(|(bit, it)| u64::from(it) << bit).sum();
        let runs = self.basis.into_iter().flat_map(|it| {
            let count = it.earlier.iter().flatten().count();
            let earlier = it.earlier.into_iter().zip(AGE_BITS).take(count + 1);
            let earlier = earlier.flat_map(|(it, bits)| {
                let salt = it.map(|it| (it.salt.into(), SALT_BITS));
                [(it.map_or(0, |it| it.age.into()), bits)]
                    .into_iter()
                    .chain(salt)
            });
            let runs = [it.owned, it.claimed].map(|runs| (runs.into(), RUNS_BITS));
            runs.into_iter().chain(earlier)
        });
        [(flags, FLAG_BITS)].into_iter().chain(runs)
    }

    /// Leaves out the earliest start that it names, if there is one.
    pub fn drop_a_start(&mut self) -> bool {
        let earlier = self.basis.iter_mut().flat_map(|it| &mut it.earlier);
        earlier.rev().any(|it| it.take().is_some())
    }

    fn of_numbers<E>(salt: Salt, mut take: impl FnMut(u32) -> Result<u64, E>) -> Result<Self, E> {
        let flags = take(FLAG_BITS)?;
        let mut basis = None;
        if flags & 1 != 0 {
            let (owned, claimed) = (take(RUNS_BITS)? as u8, take(RUNS_BITS)? as u8);
            let mut earlier = [None; AGE_BITS.len()];
            for (start, bits) in earlier.iter_mut().zip(AGE_BITS) {
                let age = take(bits)? as u8;
                if age == 0 {
                    break;
                }
                let salt = take(SALT_BITS)? as Salt;
                *start = Some(EarlierClaims { salt, age });
            }
            basis = Some(Basis {
                is_owner: flags & 4 != 0,
                owned,
                claimed,
                earlier,
            });
        }
        Ok(Claim {
            salt,
            is_newcomer: flags & 2 != 0,
            is_early: flags & 8 != 0,
            gives_way: flags & 5 == 4,
            basis,
        })
    }

    pub fn is_owner(&self) -> bool {
        self.basis.is_some_and(|it| it.is_owner)
    }

    pub fn bits(&self) -> u32 {
        let lens = self.numbers().map(|(it, width)| match width {
            SALT_BITS => width,
            _ => number_len(it, width),
        });
        SALT_BITS + lens.sum::<u32>()
    }

    pub fn write(&self, bits: &mut BitWriter<'_>) {
        bits.put(self.salt.into(), SALT_BITS);
        self.numbers().for_each(|(it, width)| match width {
            SALT_BITS => bits.put(it, width),
            _ => bits.put_number(it, width),
        });
    }

    pub fn read(bits: &mut BitReader<'_>) -> Result<Self, Malformed> {
        let salt = bits.take(SALT_BITS)? as Salt;
        Claim::of_numbers(salt, |width| match width {
            SALT_BITS => bits.take(width),
            _ => bits.take_number(width),
        })
    }

    /// The claim at fixed widths, for a table of numbers. The first is not 0.
    pub fn to_words(self) -> [u32; CLAIM_WORDS] {
        let (mut rest, mut at) = (0u128, 0);
        for (number, bits) in self.numbers() {
            (rest, at) = (rest | u128::from(number) << at, at + bits);
        }
        core::array::from_fn(|word| match word {
            0 => 1 | self.salt << 1,
            _ => (rest >> (32 * (word - 1))) as u32,
        })
    }

    pub fn from_words([first, rest @ ..]: [u32; CLAIM_WORDS]) -> Option<Self> {
        let mut rest = (rest.iter()).rfold(0, |all, &word| all << 32 | u128::from(word));
        let take = |bits: u32| {
            let number = rest & ((1 << bits) - 1);
            rest >>= bits;
            Ok::<_, core::convert::Infallible>(number as u64)
        };
        let Ok(claim) = (first != 0).then(|| Claim::of_numbers(first >> 1, take))?;
        Some(claim)
    }
}
