use quiet_mesh_core::*; use quiet_mesh_sim::*; use quiet_mesh_scenario::*;
use rand::prelude::*;
fn one(s:&Scenario,base:&Setup,down:&[u16])->(usize,usize,usize,usize){
 let mut sim=Sim::new(base); let rovers=s.rovers();
 sim.play_run(&mut ()); for &id in down {sim.crash(id)}
 let t=sim.fleet().timing().clone();
 let mut invited=0;
 loop { let b=t.block_at(sim.next_block().1).unwrap(); if b.kind==PhaseKind::Blobs {invited=rovers.iter().filter(|&&i|!sim[i].node.reservations().is_empty()).count();break} sim.step(&mut ()); }
 if std::env::var("D").is_ok() { let mut turns=std::collections::BTreeMap::new(); let lay=sim.fleet().fence().unwrap().clone();
  loop { let b=t.block_at(sim.next_block().1).unwrap(); sim.step(&mut ());
   if b.kind==PhaseKind::Spread&&b.in_phase==0 {println!("R spread slots {}",b.slots); for i in s.west_to_east(Role::Relay) { if let Some(p)=sim.node(i).and_then(|n|n.plan(b.index)) {turns.insert(i,p.speak.iter().filter(|&&x|x<64).fold(0u64,|a,x|a|1<<x));}}}
   if b.kind==PhaseKind::Decision {break} }
  for i in s.west_to_east(Role::Relay) { let st=&s.stations[i as usize]; let n=sim.node(i).map(|n|n.status()); println!("D {:5.0} {:5.0} {} r{:2} {:064b} {:?}",st.place.x_m,st.place.y_m,if st.colour.is_some(){"L"}else{"g"},lay.rank(sim.fleet().index_of(i).unwrap()),turns.get(&i).unwrap_or(&0),n.map(|n|(n.entries,n.votes,n.decided))); } }
 let run=sim.play_run(&mut ());
 if std::env::var("D").is_ok() {println!("D {:?}",rovers.iter().map(|&i|sim[i].node.status().last_run.map(|r|format!("{:?} {:?}",r.stall,r.rovers_heard))).collect::<std::collections::BTreeSet<_>>());}
 let ds=Vec::from_iter(rovers.iter().filter_map(|&i|sim.outcome(i,run).unwrap().and_then(|o|o.decision)));
 (invited,sim.fleet().quorum(),ds.first().map_or(0,|d|d.result["count"].as_u64().unwrap() as usize),ds.len())
}
#[test] fn sweep() {
 let mut all=vec![("survey".to_string(),Scenario::load("/tmp/transport/flood").unwrap())];
 for (n,len) in [(30,2200.0),(30,3000.0),(30,4000.0),(30,5000.0),(30,7000.0),(40,10000.0)] { let mut s=generate::fenced_canyon(n,len,1); generate::scatter(&mut s,1,1); all.push((format!("{len}"),s)); }
 if std::env::var("BIG").is_ok_and(|x|x=="1") { all.clear(); for (n,len) in [(300,4000.0),(300,8000.0),(400,15000.0),(800,30000.0)] { let mut s=generate::fenced_canyon(n,len,1); generate::scatter(&mut s,1,1); all.push((format!("{n}/{len}"),s)); } }
 if std::env::var("BIG").is_ok_and(|x|x=="2") { all.clear(); all.push(("long".into(),Scenario::load("/tmp/transport/long").unwrap())); all.push(("w300".into(),Scenario::load("/tmp/transport/w300").unwrap())); all.push(("w100".into(),Scenario::load("/tmp/transport/w100").unwrap())); }
 if std::env::var("BIG").is_ok_and(|x|x=="3") {  all.push(("w300".into(),Scenario::load("/tmp/transport/w300").unwrap())); all.push(("w100".into(),Scenario::load("/tmp/transport/w100").unwrap())); for (n,len) in [(300,4000.0),(300,8000.0)] { let mut s=generate::fenced_canyon(n,len,1); generate::scatter(&mut s,1,1); all.push((format!("{n}/{len}"),s)); } }
 if let Ok(o)=std::env::var("ONLY") {all.retain(|x|o.split(",").any(|o|x.0==o));}
 let n:u64=std::env::var("N").unwrap().parse().unwrap();
 std::thread::scope(|sc| for (name,s) in &all { sc.spawn(move||{
  let n=if name.starts_with("600") {n/3} else {n};
  let base=player::setup(s,std::sync::Arc::new(Census),1).unwrap();
  let relays=s.west_to_east(Role::Relay);
  let ls=Vec::from_iter(relays.iter().copied().filter(|&i|s.stations[i as usize].colour.is_some()));
  let (mut served,mut aborted,mut short,mut untold)=(0,vec![],vec![],vec![]);
  let s0:u64=std::env::var("S").map_or(0,|x|x.parse().unwrap()); for seed in s0..s0+n { let mut r=SmallRng::seed_from_u64(seed);
   let w=if std::env::var("W").is_ok() {r.random_range(9..=17).min(ls.len()/2)} else {r.random_range(5..=(ls.len()*45/100).clamp(6,11))}; let a=if r.random_bool(0.2) {[0,ls.len()-w][r.random_range(0..2)]} else {r.random_range(0..=ls.len()-w)};
   let mut down=Vec::from_iter(ls[a..a+w].iter().copied().filter(|_|r.random_bool(0.97)));
   down.extend(relays.iter().copied().filter(|i|!ls.contains(i)&&r.random_bool(0.07)));
   let (inv,q,count,told)=one(s,&base,&down);
   if inv>=q { served+=1; if count==0 {aborted.push(seed)} else if count<inv {short.push((seed,inv-count))} else if told<inv {untold.push((seed,inv-told))} }
  } println!("R {name:7} served {served} aborted {} short {} untold {}   {:?} {:?} {:?}",aborted.len(),short.len(),untold.len(),&aborted[..aborted.len().min(6)],&short[..short.len().min(4)],&untold[..untold.len().min(4)]);
 });});
}
