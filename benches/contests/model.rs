//! A quick model of the contests, for `journal/the-contests-at-their-floor.md`. Build it with `rustc -O`.
//!
//! It reads cells that were recorded in whole runs: a line `R NUMBER LISTENER:LOANS:ADMITTED...` for each rover, and
//! `END` after each run. The argument picks the designs: `c` for the census, `w` for the window, `t` for the
//! settings in the environment, and `b` for a listener that infers who is absent.

use std::collections::*;
struct R(u64);
impl R {
    fn n(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9E3779B97F4A7C15);
        let mut z = self.0;
        z = (z ^ z >> 30).wrapping_mul(0xBF58476D1CE4E5B9);
        z = (z ^ z >> 27).wrapping_mul(0x94D049BB133111EB);
        z ^ z >> 31
    }
    fn f(&mut self) -> f64 {
        (self.n() >> 11) as f64 / (1u64 << 53) as f64
    }
    fn b(&mut self, n: usize) -> usize {
        (self.f() * n as f64) as usize
    }
    fn c(&mut self, p: f64) -> bool {
        self.f() < p
    }
}
fn cost(n: usize, c: f64) -> f64 {
    11. / 6.
        + (1..=n)
            .map(|j| (1. - (1. - c).powi(j as i32)) / j as f64)
            .sum::<f64>()
}
struct Run {
    rovers: Vec<Vec<usize>>,
    halves: Vec<usize>,
}
fn load(fs: &[&str], fix: bool) -> Vec<Run> {
    let mut all = vec![];
    for f in fs {
        let mut r = Run {
            rovers: vec![],
            halves: vec![2; 400],
        };
        for l in std::fs::read_to_string(f).unwrap().lines() {
            let w: Vec<_> = l.split_whitespace().collect();
            if w[0] == "END" {
                r.rovers.retain(|c| !c.is_empty());
                if fix {
                    let mut k = HashMap::new();
                    for c in &r.rovers {
                        if c.len() == 1 {
                            *k.entry(c[0]).or_insert(0) += 1
                        }
                    }
                    for (c, n) in k {
                        if n > 10 {
                            r.halves[c] = r.halves[c].max(3)
                        }
                    }
                }
                all.push(std::mem::replace(
                    &mut r,
                    Run {
                        rovers: vec![],
                        halves: vec![2; 400],
                    },
                ));
                continue;
            }
            let c = w[2..]
                .iter()
                .map(|x| {
                    let v: Vec<usize> = x.split(':').map(|y| y.parse().unwrap()).collect();
                    r.halves[v[0]] = 2 + v[1];
                    v[0]
                })
                .collect();
            r.rovers.push(c);
        }
    }
    all
}
#[derive(Clone, Copy)]
enum B {
    Open(f64, usize),
    Poll(usize),
    Listed(f64, usize, usize),
}
// returns wins needed met. seeds: per cell list.
fn play(
    run: &Run,
    blocks: &[B],
    need: usize,
    polls: bool,
    seeds: Option<&Vec<Vec<usize>>>,
    absent: usize,
    r: &mut R,
    memo: &mut HashMap<(usize, u64), f64>,
) -> (usize, Vec<Vec<usize>>) {
    let n = run.rovers.len();
    let mut known: Vec<Vec<usize>> = seeds.cloned().unwrap_or(vec![vec![]; 400]);
    let mut stop = vec![false; n];
    for k in &known {
        for &i in k {
            stop[i] = true
        }
    }
    let mut wait: Vec<Vec<(usize, u32)>> = known
        .iter()
        .map(|k| k.iter().map(|&i| (i, 0)).collect())
        .collect();
    let mut done = vec![false; n];
    let mut wins: HashMap<(usize, usize), usize> = HashMap::new();
    let mut inn = vec![vec![]; 400];
    for (i, c) in run.rovers.iter().enumerate() {
        for &c in c {
            inn[c].push(i)
        }
    }
    let mut left: Option<usize> = None;
    let st = env("ST", 0.) > 0.;
    let kk: f64 = env("K", 0.);
    let mem = env("MEM", 0.) as usize;
    let mut log: Vec<Vec<(usize, f64)>> = vec![vec![]; 400];
    let cap = env("CAP", 9.);
    for (bi, &b) in blocks.iter().enumerate() {
        let mut fresh = vec![];
        if let (B::Listed(..), None) = (b, left) {
            left = Some(800 - n + absent + (0..n).filter(|&i| !done[i]).count())
        }
        let nc: Vec<f64> = (0..400)
            .map(|c| inn[c].iter().filter(|&&i| !stop[i]).count() as f64 / run.halves[c] as f64)
            .collect();
        let need_: Vec<f64> = (0..n)
            .map(|i| {
                1. / run.rovers[i]
                    .iter()
                    .map(|&c| {
                        if st {
                            run.halves[c] as f64
                        } else {
                            1. / nc[c].max(0.1)
                        }
                    })
                    .sum::<f64>()
                    .min(if st { cap } else { 1e9 })
            })
            .collect();
        for c in 0..400 {
            if inn[c].is_empty() {
                continue;
            }
            let top = inn[c]
                .iter()
                .filter(|&&i| !stop[i])
                .map(|&i| need_[i])
                .fold(0., f64::max);
            let top = if mem > 0 {
                log[c]
                    .iter()
                    .filter(|x| x.0 + mem >= bi)
                    .map(|x| x.1)
                    .fold(0., f64::max)
            } else {
                top
            };
            match b {
                B::Open(ce, rounds) | B::Listed(ce, rounds, _) => {
                    let (ros, share) = if let B::Listed(_, _, s) = b {
                        (s, (s as f64 / left.unwrap() as f64).min(1.) * 0.99)
                    } else {
                        (800, 1.)
                    };
                    let k = *memo
                        .entry((ros, ce.to_bits()))
                        .or_insert_with(|| cost(ros, ce));
                    let mut who: Vec<usize> = inn[c]
                        .iter()
                        .copied()
                        .filter(|&i| !stop[i] && r.c(share * (need_[i] / top).powf(kk)))
                        .collect();
                    for _ in 0..rounds * run.halves[c] / 2 {
                        if who.is_empty() {
                            break;
                        }
                        if r.c((1. - (1. - ce).powi(who.len() as i32)) / k) {
                            let j = r.b(who.len());
                            let i = who[j];
                            let quiet = (1. - (1. - ce / 4.).powi(who.len() as i32))
                                / (1. - (1. - ce).powi(who.len() as i32));
                            if r.c(quiet) {
                                who.swap_remove(j);
                            }
                            if r.c(0.9) {
                                log[c].push((bi, need_[i]));
                                let w = wins.entry((c, i)).or_insert(0);
                                *w += 1;
                                if *w >= need {
                                    if !known[c].contains(&i) {
                                        known[c].push(i);
                                        wait[c].push((i, 0));
                                    }
                                    if !polls {
                                        done[i] = true
                                    }
                                }
                            }
                        }
                    }
                    fresh.extend(known[c].iter().rev().take(5).copied());
                }
                B::Poll(rounds) => {
                    wait[c].sort_by_key(|x| x.1);
                    let l: Vec<usize> = wait[c].iter().take(12).map(|x| x.0).collect();
                    wait[c].iter_mut().take(6).for_each(|x| x.1 += 1);
                    let mut t = 0;
                    if l.is_empty() {
                        continue;
                    }
                    for _ in 0..rounds * run.halves[c] / 2 {
                        if r.c(6. / 17.) {
                            let i = l[t % l.len()];
                            t += 1;
                            if r.c(0.89) {
                                done[i] = true;
                                wait[c].retain(|x| x.0 != i)
                            }
                        }
                    }
                }
            }
        }
        for i in fresh {
            if r.c(0.9) {
                stop[i] = true
            }
        }
    }
    (done.iter().filter(|x| !**x).count(), known)
}
fn env(k: &str, d: f64) -> f64 {
    std::env::var(k).map_or(d, |x| x.parse().unwrap())
}
fn opens(t: usize, crowd: f64) -> Vec<B> {
    let (sp, pw, mx) = (env("S", 3.), env("P", 1.), env("M", 1.));
    (0..t)
        .map(|i| {
            B::Open(
                (sp / (crowd * (1. - (i as f64 + 0.5) / t as f64).powf(pw))).min(mx),
                16,
            )
        })
        .collect()
}
fn mixed(k: usize, slots: usize, crowd: f64) -> Vec<B> {
    let p = slots.div_ceil(16);
    let o = opens(k, crowd);
    let span = k + p - p.div_ceil(4);
    let kb = |n: usize| (n * k).div_ceil(span).min(k);
    (0..k + p)
        .map(|n| {
            if kb(n + 1) > kb(n) {
                o[kb(n)]
            } else {
                B::Poll(slots.div_ceil(p))
            }
        })
        .collect()
}
// one cell, shared coins, listener picks the likeliest ids
fn bayes(n: usize, t: usize, l0: f64, l1: f64, pick: bool, r: &mut R) -> f64 {
    let mut lost = 0;
    let trials = 300;
    let sizes: Vec<usize> = (0..t)
        .map(|i| (l0 * (l1 / l0).powf(i as f64 / (t - 1) as f64)) as usize)
        .collect();
    for _ in 0..trials {
        let here = |i: usize| i < n;
        let mut w = vec![1f64; 800];
        let mut found = vec![false; 800];
        let mut hist: Vec<(Vec<usize>, bool)> = vec![];
        for (bi, &g) in sizes.iter().enumerate() {
            let mut ids: Vec<usize> = (0..800).filter(|&i| !found[i]).collect();
            for i in (1..ids.len()).rev() {
                let j = r.b(i + 1);
                ids.swap(i, j)
            }
            if pick && bi > 0 {
                // mean field posterior
                let rem = (n as f64 - found.iter().filter(|x| **x).count() as f64).max(1.);
                for _ in 0..2 {
                    let tot: f64 = ids.iter().map(|&i| w[i]).sum();
                    let p: Vec<f64> = (0..800)
                        .map(|i| {
                            if found[i] {
                                1.
                            } else {
                                (w[i] * rem / tot).min(0.9)
                            }
                        })
                        .collect();
                    let mut v = vec![1f64; 800];
                    for (s, ok) in &hist {
                        if *ok {
                            for &i in s {
                                v[i] = 0.
                            }
                        } else {
                            let k = s.iter().filter(|&&i| found[i]).count();
                            if k > 1 {
                                continue;
                            }
                            let q: f64 = s
                                .iter()
                                .filter(|&&i| !found[i])
                                .map(|&i| 1. - p[i])
                                .product();
                            let o: f64 = s
                                .iter()
                                .filter(|&&i| !found[i])
                                .map(|&i| p[i] / (1. - p[i]))
                                .sum();
                            for &i in s {
                                if !found[i] {
                                    let q = q / (1. - p[i]);
                                    let o = o - p[i] / (1. - p[i]);
                                    v[i] *= if k == 0 {
                                        (1. - 0.9 * q) / (1. - 0.9 * q * o)
                                    } else {
                                        1. / (1. - 0.9 * q)
                                    }
                                }
                            }
                        }
                    }
                    w = v;
                }
                ids.sort_by(|a, b| w[*b].total_cmp(&w[*a]));
            }
            ids.truncate(if pick {
                (g as f64 * env("W", 3.)) as usize
            } else {
                800
            });
            let all = ids.len();
            let g = g.min(all);
            let h: f64 = (1..=g).map(|j| 1. / j as f64).sum();
            let mut new = vec![];
            let deaf: Vec<bool> = (0..n).map(|_| r.c(0.01)).collect();
            for _ in 0..16 {
                let mut u = r.f() * (h + 11. / 6.);
                if u >= h {
                    continue;
                }
                let mut m = 1;
                while u > 1. / m as f64 && m < g {
                    u -= 1. / m as f64;
                    m += 1
                }
                for i in 0..m {
                    let j = i + r.b(all - i);
                    ids.swap(i, j)
                }
                let s = ids[..m].to_vec();
                let p: Vec<_> = s.iter().filter(|&&i| here(i) && !deaf[i]).collect();
                let ok = p.len() == 1 && r.c(0.9);
                if ok {
                    new.push(*p[0])
                }
                hist.push((s, ok));
            }
            for i in new {
                found[i] = true
            }
        }
        lost += (0..n).filter(|&i| !found[i]).count();
    }
    100. * lost as f64 / (n * trials) as f64
}
fn main() {
    let r = &mut R(1);
    let m = &mut HashMap::new();
    let sets = [
        ("packed", load(&["p1.txt", "p2.txt"], false)),
        ("camps", load(&["c.txt"], false)),
        ("lora", load(&["l.txt"], false)),
        ("packed1.5", load(&["p1.txt", "p2.txt"], true)),
        (
            "one",
            vec![Run {
                rovers: vec![vec![0]; 38],
                halves: vec![2; 400],
            }],
        ),
    ];
    let mut show =
        |name: String,
         ms: f64,
         f: &dyn Fn(&Run, &mut R, &mut HashMap<(usize, u64), f64>) -> usize| {
            print!("{name:34} {ms:5.0} ms ");
            for (s, runs) in &sets {
                let (mut l, mut t) = (0, 0);
                for _ in 0..(if runs.len() == 1 { 2000 } else { 4 }) {
                    for run in runs {
                        l += f(run, r, m);
                        t += run.rovers.len()
                    }
                }
                print!(" {s} {:5.2}", 100. * l as f64 / t as f64)
            }
            println!()
        };
    let ms = |slots: usize, len: f64| slots as f64 * 16. * (60. + len * 8. / 6.) / 1e3;
    let a: Vec<String> = std::env::args().collect();
    if a[1] == "t" {
        for t in [20, 22] {
            show(format!("contests {t}"), ms(16 * t, 36.), &|run, r, m| {
                play(run, &opens(t, 40.), 1, false, None, 0, r, m).0
            })
        }
    } else if a[1] == "c" {
        for t in [16, 18, 20, 22, 24, 26] {
            show(format!("contests {t}"), ms(16 * t, 36.), &|run, r, m| {
                play(run, &opens(t, 40.), 1, false, None, 0, r, m).0
            })
        }
        for (k, p) in [(22, 112), (22, 144)] {
            show(
                format!("knocks {k} polls {p}"),
                ms(16 * k, 11.) + ms(p, 36.),
                &|run, r, m| {
                    let mut b = opens(k, 40.);
                    b.extend(vec![B::Poll(16); p / 16]);
                    play(run, &b, 1, true, None, 0, r, m).0
                },
            )
        }
        for need in [1, 2] {
            show(
                format!("29 B frames, {need} parts"),
                ms(16 * 22, 29.),
                &|run, r, m| play(run, &opens(22, 40.), need, false, None, 0, r, m).0,
            )
        }
        for (t1, t2, seats) in [(12, 7, 160), (14, 5, 128), (14, 6, 128), (16, 3, 96)] {
            for absent in [0, 400] {
                show(
                    format!("list after {t1} +{t2} seats {seats} off {absent}"),
                    ms(16 * (t1 + t2), 36.) + 31.,
                    &|run, r, m| {
                        let mut b = opens(22, 40.)[..t1].to_vec();
                        b.extend((0..t2).map(|i| {
                            B::Listed(
                                (3. / ((22 - t1) as f64
                                    * 1.8
                                    * (1. - (i as f64 + 0.5) / t2 as f64)))
                                    .min(1.),
                                16,
                                seats,
                            )
                        }));
                        play(run, &b, 1, false, None, absent, r, m).0
                    },
                )
            }
        }
    } else if a[1] == "w" {
        show("window 16 open".into(), ms(256, 240.), &|run, r, m| {
            play(run, &opens(16, 40.), 1, false, None, 0, r, m).0
        });
        show(
            "window unseeded 22+144".into(),
            ms(352, 11.) + ms(144, 240.),
            &|run, r, m| play(run, &mixed(22, 144, 40.), 1, true, None, 0, r, m).0,
        );
        for (k, p) in [
            (9, 135),
            (9, 112),
            (9, 96),
            (9, 80),
            (6, 112),
            (4, 112),
            (6, 96),
        ] {
            for dead in [0., 0.03] {
                show(
                    format!("seeded {k}+{p} dead {dead}"),
                    ms(16 * k, 11.) + ms(p, 240.),
                    &|run, r, m| {
                        let mut s = play(run, &opens(22, 40.), 1, false, None, 0, r, m).1;
                        let mut run2 = Run {
                            rovers: run.rovers.clone(),
                            halves: run.halves.clone(),
                        };
                        for c in 0..400 {
                            if r.c(dead) && run.rovers.iter().all(|x| x[..] != [c]) {
                                s[c].clear();
                                for x in &mut run2.rovers {
                                    if x.contains(&c) && x.len() > 1 {
                                        x.retain(|y| *y != c);
                                        for &y in x.iter() {
                                            run2.halves[y] = run2.halves[y].max(3)
                                        }
                                    }
                                }
                            }
                        }
                        play(&run2, &mixed(k, p, 20.), 1, true, Some(&s), 0, r, m).0
                    },
                )
            }
        }
    } else {
        for t in [20, 22] {
            for (l0, l1) in [(50., 500.), (50., 250.), (50., 120.), (50., 60.)] {
                println!(
                    "t {t} seats {l0}..{l1}: blind {:.2} bayes {:.2}",
                    bayes(38, t, l0, l1, false, r),
                    bayes(38, t, l0, l1, true, r)
                );
            }
        }
    }
}
