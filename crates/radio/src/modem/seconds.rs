//! Which GPS second a pulse began, by the reports of gpsd's receivers.

use std::collections::BTreeMap;

use gpsd_proto::{Mode, Tpv};

/// No run of this release is earlier: 2026-01-01, in Unix time.
const EARLIEST: i64 = 1_767_225_600;

/// 1980-01-06, in Unix time.
const GPS_EPOCH: i64 = 315_964_800;

/// Since 2017. gpsd gives none for a receiver that speaks only NMEA.
const LEAP_SECONDS: i32 = 18;

/// A report that was held up names the wrong pulse, so this many in a row must agree.
const AGREEING: u32 = 3;

/// A fix that is stamped so little before a pulse is reported after it, since no report is so quick.
const EARLY_MS: i64 = 10;

/// A fix that is stamped any later in its second may be reported on either side of the next pulse.
const LATE_MS: i64 = 250;

/// A dispute stands for so many pulses after it was last seen. A cold receiver has the leap seconds by then.
const DISPUTE_PULSES: u32 = 900;

/// The statuses of a fix by dead reckoning, and of a simulated one.
const NO_SATELLITES: [Option<i32>; 2] = [Some(5), Some(8)];

/// Why a report names no second. The later ones came nearer to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
enum Unfit {
    #[error("it reports nothing")]
    Missing,
    #[error("it has no fix")]
    NoFix,
    #[error("it has no date")]
    NoDate,
    #[error("its fixes are not stamped near a whole second")]
    BetweenSeconds,
    #[error("its date is before 1980")]
    TooEarly,
}

/// The Unix time of a second of GPS time. None for a date that cannot be true, as of a modem on a bench that counts from 0.
pub fn unix_second(gps_second: i64) -> Option<i64> {
    Some(gps_second.checked_add(GPS_EPOCH - i64::from(LEAP_SECONDS))?).filter(|&it| it >= EARLIEST)
}

/// A latitude and a longitude, and how many metres out the receiver says that they may be.
pub(super) type Position = ((f64, f64), Option<f64>);

struct Receiver {
    /// The second of its latest report since the last pulse.
    report: Result<u64, Unfit>,
    fix: Option<Position>,
    /// The second of pulse 0 by its last reports, and how many of them agree.
    streak: (u64, u32),
}

/// gpsd reports all of its devices in one stream. Each is held to its own reports.
#[derive(Default)]
pub(super) struct Seconds {
    receivers: BTreeMap<String, Receiver>,
    /// The pairs that have kept different times, each with the pulses for which that still stands.
    disputes: BTreeMap<[String; 2], u32>,
    /// As of the last pulse.
    pub fix: Option<Position>,
}

impl Seconds {
    pub fn note(&mut self, report: &Tpv) {
        let device = report.device.clone().unwrap_or_default();
        let receiver = self.receivers.entry(device).or_insert(Receiver {
            report: Err(Unfit::Missing),
            fix: None,
            streak: (0, 0),
        });
        match second_of(report) {
            // A receiver may report several times in a second.
            Err(Unfit::NoDate | Unfit::BetweenSeconds) if receiver.report.is_ok() => {}
            second => (receiver.report, receiver.fix) = (second, position_of(report)),
        }
    }

    /// The stream has broken, which settles no dispute.
    pub fn forget_reports(&mut self) {
        (self.receivers, self.fix) = Default::default();
    }

    /// The second that pulse `count` has just begun, or why that is not sure.
    pub fn name(&mut self, count: u64) -> Result<u64, String> {
        let mut fault = Unfit::Missing;
        self.receivers.retain(|_, it| {
            let report = std::mem::replace(&mut it.report, Err(Unfit::Missing));
            let Ok(last) = report.inspect_err(|&unfit| fault = fault.max(unfit)) else {
                return false;
            };
            let (zero, (before, agreeing)) = ((last + 1).wrapping_sub(count), it.streak);
            it.streak = (zero, AGREEING.min(1 + agreeing * u32::from(zero == before)));
            true
        });
        self.fix = self.receivers.values().find_map(|it| it.fix);
        self.follow_disputes();
        if let Some([one, other]) = self.disputes.keys().next() {
            return Err(format!(
                "its receivers {one:?} and {other:?} have given different times"
            ));
        }
        match self.receivers.values().find(|it| it.streak.1 == AGREEING) {
            Some(sure) => Ok(sure.streak.0.wrapping_add(count)),
            None if self.receivers.is_empty() => Err(fault.to_string()),
            None => Err("its reports do not yet keep step with the modem's pulses".into()),
        }
    }

    /// The receiver that stumbles may be the one that is right.
    fn follow_disputes(&mut self) {
        self.disputes.retain(|pair, left| {
            let [one, other] = pair
                .each_ref()
                .map(|it| Some(self.receivers.get(it)?.streak.0));
            *left -= 1;
            *left > 0 && (one.is_none() || one != other)
        });
        let sure = || self.receivers.iter().filter(|it| it.1.streak.1 == AGREEING);
        for (one, own) in sure() {
            let rivals = sure().filter(|it| it.0 > one && it.1.streak != own.streak);
            (self.disputes).extend(rivals.map(|it| ([one.clone(), it.0.clone()], DISPUTE_PULSES)));
        }
    }
}

fn position_of(report: &Tpv) -> Option<Position> {
    let by_axes = report.epx.zip(report.epy).map(|(x, y)| x.hypot(y));
    let error_m = report.eph.or(by_axes).filter(|&it| it > 0.0);
    Some((report.lat.zip(report.lon)?, error_m.map(f64::from)))
}

/// That of the pulse before the report.
fn second_of(report: &Tpv) -> Result<u64, Unfit> {
    if matches!(report.mode, Mode::NoFix) || NO_SATELLITES.contains(&report.status) {
        return Err(Unfit::NoFix);
    }
    let utc: Option<jiff::Timestamp> = report.time.as_ref().and_then(|it| it.parse().ok());
    let ms = utc.ok_or(Unfit::NoDate)?.as_millisecond() + EARLY_MS;
    if ms.rem_euclid(1000) > EARLY_MS + LATE_MS {
        return Err(Unfit::BetweenSeconds);
    }
    let leap = report.leapseconds.unwrap_or(LEAP_SECONDS);
    let second = ms.div_euclid(1000) - GPS_EPOCH + i64::from(leap);
    second.try_into().or(Err(Unfit::TooEarly))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// A fix that is stamped so long after the pulse that began GPS second `count`.
    fn fix(device: &str, count: u64, after_ms: i64) -> Tpv {
        let unix = GPS_EPOCH - i64::from(LEAP_SECONDS) + count as i64;
        let time = jiff::Timestamp::from_millisecond(1000 * unix + after_ms).unwrap();
        let report =
            json!({"device": device, "mode": 3, "time": time.to_string(), "lat": 1, "lon": 2});
        serde_json::from_value(report).unwrap()
    }

    fn no_fix(device: &str) -> Tpv {
        serde_json::from_value(json!({"device": device, "mode": 1})).unwrap()
    }

    /// What pulse 5 is named, with these reports after each pulse before it.
    fn fifth(reports: impl Fn(u64) -> Vec<Tpv>) -> Result<u64, String> {
        let mut seconds = Seconds::default();
        let mut named = Vec::from_iter((1..5).map(|count| {
            reports(count).iter().for_each(|it| seconds.note(it));
            seconds.name(count + 1)
        }));
        assert!(named[..2].iter().all(Result::is_err));
        named
            .pop()
            .unwrap()
            .inspect(|_| assert_eq!(seconds.fix, Some(((1.0, 2.0), None))))
    }

    #[test]
    fn a_pulse_gets_its_true_second_or_none_however_its_fix_is_stamped() {
        for after_ms in -700..990 {
            let named = fifth(|count| vec![fix("a", count, after_ms)]).ok();
            assert_eq!(
                named,
                (-10..=250).contains(&after_ms).then_some(5),
                "{after_ms} ms"
            );
        }
    }

    #[test]
    fn so_it_does_at_ten_fixes_a_second_whatever_their_delay() {
        for first_ms in [-701, -700, -200, -1, 0, 50] {
            let reports =
                |count| Vec::from_iter((0..10).map(|nth| fix("a", count, first_ms + 100 * nth)));
            assert_eq!(fifth(reports), Ok(5));
        }
    }

    /// It connects at its first pulse, so it has two reports by the third.
    #[test]
    #[should_panic(expected = "do not yet keep step")]
    fn known_issue_a_rover_that_wakes_3_s_before_a_run_has_the_time_by_then() {
        let mut seconds = Seconds::default();
        let named = (1..3).map(|count| {
            seconds.note(&fix("a", count, 0));
            seconds.name(count + 1)
        });
        assert_eq!(Vec::from_iter(named).pop(), Some(Ok(3)));
    }

    #[test]
    fn a_dispute_stands_until_the_receivers_agree_or_one_has_long_been_gone() {
        let first_named = |rival_at: fn(u64) -> Option<u64>| {
            let mut seconds = Seconds::default();
            (1..2000).find(|&count| {
                seconds.note(&fix("a", count, 0));
                seconds.note(&rival_at(count).map_or(no_fix("b"), |it| fix("b", it, 0)));
                seconds.name(count + 1).is_ok()
            })
        };
        assert_eq!(first_named(|it| (it != 6).then_some(it + 2)), None);
        assert_eq!(first_named(|it| Some(it + u64::from(it < 9))), Some(9));
        assert_eq!(first_named(|it| (it <= 6).then_some(it + 2)), Some(906));
    }

    #[test]
    fn another_receiver_matters_only_if_it_is_sure_of_another_time() {
        assert_eq!(
            fifth(|it| vec![no_fix("a"), fix("b", it, 0), no_fix("c")]),
            Ok(5)
        );
        assert_eq!(fifth(|it| vec![fix("a", it, 0), fix("b", it, 0)]), Ok(5));
        let rivals = fifth(|it| vec![fix("a", it, 0), fix("b", it + 2, 0)]);
        assert!(rivals.unwrap_err().contains(r#""a" and "b""#));
        let lost = fifth(|it| vec![fix("a", it, 0), no_fix("a")]);
        assert_eq!(lost, Err("it has no fix".into()));
    }

    #[test]
    fn a_fix_has_the_error_that_its_receiver_states() {
        let stated = [
            r#","eph":12,"epx":3,"epy":4"#,
            r#","epx":3,"epy":4"#,
            r#","eph":0"#,
            "",
        ];
        let errors = stated.map(|it| {
            let report = format!(r#"{{"mode":3,"lat":1,"lon":2{it}}}"#);
            position_of(&serde_json::from_str(&report).unwrap())
                .unwrap()
                .1
        });
        assert_eq!(errors, [Some(12.0), Some(5.0), None, None]);
    }
}
