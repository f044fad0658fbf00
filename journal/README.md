# The journal

Each entry records one decision: the problem, the options with their figures, what failed, and the wrong guesses. An entry is left as
it was written, so its figures, commands and terms are those of its day. [The manual](../docs/overview.md) has today's. A hash names
a commit in this repository.

## Twelve decisions that shape the design

| | Decision | Why | It replaced |
|---|---|---|---|
| 1 | [Fixed relays carry the run](a-fence-that-relays.md) | A post with no rover in range hears nothing, under any schedule | [Decoys](apertures.md) |
| 2 | [Listeners muffle their receivers](thin-fence-muffled-listeners.md) | Far covers can then pass over a cell, so a seventh of the relays do | [A gate on each rover's fix](opening-cells-closer.md) |
| 3 | [Two callers speak with each listener](fence-callers.md) | A deaf post, or a loss of power, must not bare a rover | [Spares](spares-for-each-relay.md) |
| 4 | [Covers are measured, and raised where others are down](raising-the-covers.md) | A survey does not tell what rough ground or a dead relay leaves open | [A fence proved from its map](laying-a-fence.md) |
| 5 | [Rovers speak by exact laws](the-laws-of-speaking-on-the-thin-fence.md) | A bias adds up over 300 runs | [Sized phases](sizing-the-phases.md) |
| 6 | [News travels in waves, and deputies lock one motion](the-thin-carrier.md) | The earlier carrier rested on a gate and turns, and took 2.4 s | [Two attempts](two-attempts-and-an-endorsement.md) |
| 7 | [Relays are blind](blind-relays.md) | They stand where the rival walks | Relays that held every key |
| 8 | [A quorum saves the book](the-book.md) | Nothing less keeps a committed run from being undone | [Building on the newest commit](what-a-run-takes-over.md) |
| 9 | [Each rover keeps one log](one-log.md) | A fate that is worked out from clues is sometimes false | [Three sums](recovering-from-a-lost-disk.md) |
| 10 | [One change at a time, decided in the core](changes-in-the-core.md) | No search could play epochs that waited, cancelled each other and began by the clock | [A chain of waiting epochs](one-chain-of-epochs.md) |
| 11 | [Old formats stay at the door](old-formats-at-the-door.md) | Every release's data must open, in a core that knows one format | Types that were generic over their past |
| 12 | [The audit plays the core's own relays](a-rival-for-the-thin-fence.md) | A classifier misses rare failures, so it counts the runs that bare a rover | [A model of the fence](a-rival-built-for-the-fence.md) |

[Hiding where powers add](hiding-where-powers-add.md) is the main attempt that failed. The tables below list every entry, with its state:

| State | Means |
|---|---|
| Stands | The product works as the entry decided |
| In part | The row says what stands, and what replaced the rest |
| Replaced | The design has left the product |
| Record | The entry reports a measurement or a check, and decides little |

## Since 0.15.0

| Entry | Decides | State |
|---|---|---|
| [A voter's mark](a-voter-s-mark.md) | A voter syncs a record of its last vote, and one rule says when it counts | Stands |
| [What names a machine](what-names-a-machine.md) | The best serial decides, and a voter with none is refused at its first start | Stands |
| [Totals beside additions](totals-beside-additions.md) | A total names the revision of the tally that it allows for | Stands |
| [A key with no date](keys-with-no-date.md) | A list of keys outlives the log. With no list, the station refuses for a day a key that it may have forgotten | Stands |
| [Fates that stay unknown](fates-that-stay-unknown.md) | What was tried for each, and why it was left | Record |
| [A row with a wider salt and a check](a-row-with-a-wider-salt-and-a-check.md) | 31 bits of salt and 16 of check, and the air that they take | Stands |
| [A theft is a standing goal](a-theft-is-a-standing-goal.md) | It is listed first and carried by every change, and commands decide only on a settled fleet | Stands |
| [Keys that rivals cannot share](keys-that-rivals-cannot-share.md) | Salts keep a void folder from opening later announcements | Stands |
| [Counting rests](counting-rests.md) | The operator signs bounds on a change of pace, and a witness narrows them | Stands |
| [Which records a broker has had](which-records-a-broker-has-had.md) | How gateways publish every record, and when one comes twice | Stands |
| [How long a change may be deferred](how-long-a-change-may-be-deferred.md) | A theft never, a season or a period until its last run, and any other for good | Stands |
| [A beacon that is passed on](a-beacon-that-is-passed-on.md) | Relays that missed a change repeat the new beacon, and so take part in its run | Stands |
| [Where the air goes](where-the-air-goes.md) | Each phase's air and floor, before and after the work on speed, and the shares on new grounds | Record |
| [A second attempt with its own acceptors](a-second-attempt-with-its-own-acceptors.md) | Voters enter late, and the retry names acceptors anew, so no one place can lose a run | Stands |
| [Exchanging the reports](exchanging-the-reports.md) | The window crosses the fence once, with no proposer | Stands |
| [Carrying many rows](carrying-many-rows.md) | Waves that go through the centre, and what stands between 10,000 rovers and their floor | Stands |
| [The contests at their floor](the-contests-at-their-floor.md) | Rovers with more cells give way, the window polls, and the shorter contests that lost | Stands |
| [A state from two cells](a-state-from-two-cells.md) | No one cell needs time for an algorithm's whole state | Stands |
| [The ends of a fence, and its last relays](the-ends-of-a-fence-and-its-last-relays.md) | A listener at each dead end, the best of four searches, and the pruning that lost | Stands |
| [Costs that grew with what was held](costs-that-grew-with-what-was-held.md) | The outbox saves its changes, and the gateway reads only what is new | Stands |
| [The limit at full size](the-limit-at-full-size.md) | What gives first at 20,000 stations, with reports, and on the real clock | Record |
| [A day on new grounds](a-day-on-new-grounds.md) | The shares of 800 rovers on real processes, through a day of faults and changes | Record |
| [Tests that changed in 0.16.0](tests-that-changed-in-0.16.0.md) | A second reader's verdict on each, and what is still weaker | Record |
| [The independent tests of 0.16.0](leads-of-the-tests-of-0.16.0.md) | What held, and the leads that have no case yet | Record |
| [One rule for senders](one-rule-for-senders.md) | A key in doubt keeps its true date, and says that it is unsure | Stands |
| [Room for a run that no rover has read](room-for-an-unread-run.md) | Why calm runs counted a quarter of the rovers, and the air that mends it | Stands |
| [A beacon that opens gossip](a-beacon-that-opens-gossip.md) | With no fence, a rover that has missed a change counts in its first run | Stands |
| [A change never waits for a rover](a-change-never-waits-for-a-rover.md) | Voters whose disks have been unsound abstain, and the change lapses | Stands |
| [What decides a transmission](what-decides-a-transmission.md) | One part owns a relay's scheduler, and holds nothing of a rover | Stands |
| [Seeded twins](seeded-twins.md) | Drawn faults and commands, on fleets that differ only in their rovers | Stands |
| [Three failures against deaf posts](three-failures-against-deaf-posts.md) | A wider default margin that worked, and took too many relays | Replaced |
| [Three rules for old epochs](three-rules-for-old-epochs.md) | Why they stay in the core | Stands |
| [The hiding scores of 0.16.0](the-hiding-scores-of-0.16.0.md) | The audit's rows played again, and its narrow controls | Record |
| [Three more days at full size](three-more-days-at-full-size.md) | The shares of 800 rovers, with base camp at an end | Record |
| [Putting the seasons' judges back](putting-the-seasons-judges-back.md) | Each eased rule, what it then found, and the score | Record |
| [The fence's eased tests](the-fence-s-eased-tests.md) | Which are back, and which stay weaker | Record |
| [A second reading](a-second-reading-of-0.16.0.md) | The tests, judges and promises that changed after 0.16.0 | Record |
| [Signing base camp's answers](signing-base-camp-s-answers.md) | What it would cost to keep a stolen rover from forging them | Record |

## Since 0.14.0

Older entries use older words, which the first of these lists.

| Entry | Decides | State |
|---|---|---|
| [A broker only carries](a-broker-only-carries.md) | The gateway checks its keys against the station's log, and keeps none at the broker | Stands |
| [Who asks for a retry](who-asks-for-a-retry.md) | Reports and proposals travel alike, and no relay asks on its snapshot's account | Stands |
| [A field lead's day](a-field-lead-s-day.md) | What was sent against what base camp held, under faults, and seven mends | Record |
| [A newcomer on 0.15.0](a-newcomer-on-0.15.0.md) | Where the manual lost a first reader, as a field lead and as a developer, and the mends | Record |
| [A season's first run](a-season-s-first-run.md) | A rover works out what it carries into a new season, and is counted at once | Stands |
| [Two hundred seasons](two-hundred-seasons.md) | Each failure of new seasons and of the search, its cause and its mend | Record |
| [A firmware for two thousand](a-firmware-for-two-thousand.md) | A roster in runs, one copy of the snapshot's bytes, and pulses that are counted in a sleep | Stands. 2,000 do not fit yet |
| [The field's words](the-field-s-words.md) | The core's metaphors give way to the field's words, and the fence has one folder | Stands |
| [The thinner fence](the-thinner-fence.md) | Even listeners, guards in pairs, more reach and more colours: under 200 relays for 280 | Stands |
| [Floods on the thinner fence](floods-on-the-thinner-fence.md) | Forwarders for flooded acceptors, a round in the middle of each tally, and a third block of raises | Stands |
| [Where the time goes](where-the-time-goes.md) | The main job's time, phase by phase, beside its limit and the air's floor | Stands |
| [A cheaper station](a-cheaper-station.md) | Four threads, a cheaper start and a demo in memory, and what keeps the rest | In part. [Two threads](two-threads-and-fewer-wakes.md) went on from it |
| [Two threads, and fewer wakes](two-threads-and-fewer-wakes.md) | The radio's thread does a virtual clock's disk work, a hold wakes few, and what a simulated run and `plan` repeated | Stands, a little short of its aims |
| [Votes through a power cut](votes-through-a-power-cut.md) | The relays' syncs alone keep a commit across a change of shift | Record |
| [Timetables that take turns](timetables-that-take-turns.md) | One conductor plays each side of a break in its own part of the period | Stands, but not on shards |
| [Changes in the core](changes-in-the-core.md) | One pending epoch, and a search that plays changes over the air | In part. [A commit](a-change-is-a-commit.md) replaced its rule for when an epoch begins |
| [A CI that hides nothing](a-ci-that-hides-nothing.md) | nextest, one set of tools, depth for the fence, and planted bugs that are played | Stands |
| [A fourth search for lines to cut](a-fourth-search-for-lines-to-cut.md) | The redesigns left little behind, so only features can shrink the tree. What each weighs | Record |
| [Where the finds went](where-the-finds-went.md) | `finds/` goes, and each of its 216 cases is mapped to a test | Stands |
| [Leads of the independent tests](leads-of-the-independent-tests.md) | What they suspected, and had no case for | Record |
| [The old cases on 0.15.0](the-old-cases-on-0.15.0.md) | 248 cases against earlier releases were played again, and which set-ups have gone | Record |
| [The check from outside on 0.15.0](the-check-from-outside-on-0.15.0.md) | Real processes under faults, once with 800 rovers, judged by a checker of its own, and all 303 old cases | Record |
| [A change is a commit](a-change-is-a-commit.md) | A proposal names a command, and nothing that goes over the air begins by the clock | Stands |
| [A beacon before the entries](a-beacon-before-the-entries.md) | A station that was away joins the run whose beacon it hears. Two leaks, a night with no disks, and a theft behind another change | Stands |
| [Relays that vote](relays-that-vote.md) | The fixed stations vote, and save the sealed proposal first. What a model check found, and how the vote passes to and from a fence | Stands |
| [Carrying the relays' votes](carrying-the-relays-votes.md) | Entries and votes cross as bitmaps, the poll goes, and no rover bears on a commit | Stands |
| [Judging a fence that votes](judging-a-fence-that-votes.md) | Whom a fence owes a run, why nine seasons missed commits, and what each kind of voter commits | Stands |
| [A table that relays keep](a-table-that-relays-keep.md) | A proposal carries the state and each step since, rows keep their epoch's key, and receipts wait out a night | Stands |
| [Frames as types](frames-as-types.md) | Each frame is a type, reading past its end is an error, and a relay is split by phase | Stands |
| [The firmware's wires](the-firmware-s-wires.md) | No wire can stop the firmware, or make its time wrong | Stands |
| [Binding a folder to its machine](binding-a-folder-to-its-machine.md) | A folder starts only on the machine of its first start, until `bind` moves it | Stands |
| [Running totals](running-totals.md) | A tally's writer sends its count, and the tally takes the greater | Stands |
| [A stated timetable](a-stated-timetable.md) | A roster states its period and its timetable's choices, and the converter works out the period of 0.14.0 | Stands |
| [Tests that changed in 0.15.0](tests-that-changed-in-0.15.0.md) | Each test that was replaced or removed, and why, and which checks are weaker | Record |
| [A fence is judged by its relays](judging-a-fence-by-its-relays.md) | `provision`, `plan` and each change measure what lost power would expose | Stands |
| [The parts list, against its sources](the-parts-list-against-its-sources.md) | Every relay hears low, and the planner allows for losses and weak radios | Stands |
| [The operator keeps only a key](the-operator-keeps-only-a-key.md) | A command reads its parent from a station, and the key tree's record travels with the announcement | Stands |
| [Urgent messages](urgent-messages.md) | Urgent orders share their cell's turns and ride in the padding, where relays also keep orders overnight | Stands |
| [Lending a listener's slots](lending-a-listener-s-slots.md) | The neighbours of a listener that is down borrow its slots, and tags are half as long | Stands, at a cost to packed camps |
| [Receipts that add up](receipts-that-add-up.md) | Receipts add up across runs, and a run commits each withdrawal | Stands |
| [Every finding has an age](every-finding-has-an-age.md) | The pages call nothing current unless that is shown | Stands, in the console |
| [One console, and a history that only grows](one-console.md) | One set of findings for four readers, who may order and see tallies, and SQLite with a list for each run | Stands |
| [Quick crossings](quick-crossings.md) | The second crossings are retries that fixed stations ask for, and waves go to the hearers that need them | Stands |
| [The last of the air](the-last-of-the-air.md) | Slow waves are tried again, and spare air goes to the contests | Stands |
| [Reports](reports.md) | The window is the run played again, and base camp answers in two bits a rover | Stands |
| [Records and urgent messages at base camp](records-at-base-camp.md) | A window is one transaction, a retained record is its own cursor, and two gateways take turns | Stands |
| [What no design can tell apart](what-no-design-can-tell-apart.md) | Each loss or wrong answer that stays has two histories, except three whose fixes are priced | Stands |
| [The hiding, attacked on 0.15.0](the-hiding-attacked-on-0.15.0.md) | Other classifiers on the real frames of 800 rovers, and three leaks that twins showed | Record |

## The thin fence

This is the fence since 0.9.0. Read its second reader first, then its callers and its carrier.

| Entry | Decides | State |
|---|---|---|
| [Read by a second reader](thin-fence-read-by-a-second-reader.md) | Single deaf posts beat a muffled cell with no callers, and muffling is outside the brief's channel | Record |
| [Muffled listeners](thin-fence-muffled-listeners.md) | A listener attenuates its own receiver, so covers go past it and leave no hole | Stands, now with [callers](fence-callers.md) |
| [In rough terrain](thin-fence-in-rough-terrain.md) | Covers count for more where the answers show shadowing | Stands. [Soundings](fence-soundings.md) has later figures |
| [Measuring](thin-fence-measuring.md) | Every colour is measured in every run | Stands |
| [Where its stations stand](thin-fence-placing.md) | Annealing under a smooth forecast, judged by the rule | Stands |
| [Planning the thin fence](planning-the-thin-fence.md) | `plan` prices choices, grows a fence, and judges one as built | Stands |
| [What gives the reach](thin-fence-hardware.md) | One law of path loss, and the mast, amplifier and attenuator for each radio | Stands |
| [The laws of speaking](the-laws-of-speaking-on-the-thin-fence.md) | Contests and polls with callers, and their floor | Stands |
| [Its carrier](the-thin-carrier.md) | Waves of speakers, and deputies that lock the motion | Stands |
| [The default fence: callers, margins and colours](fence-callers.md) | Two callers speak with each listener, in ten colours | Stands |
| [Soundings: a fence on rough ground](fence-soundings.md) | The paths between relays are part of a fence on rough ground | Stands |
| [Detours round a flood](fence-detours.md) | Guards carry the waves round a gap | Stands |
| [Parcels, missed results, and the last second of air](parcels-and-missed-results.md) | One kind of parcel for the book, orders, announcements and results | Stands |
| [Plans and pledges on the fence](plans-and-pledges.md) | A node makes its own plans, and its radio is pledged three times | Stands |
| [The fence on real processes](the-fence-on-real-processes.md) | Pledges, the understudy, and where the demo's time went | Stands |
| [Blind relays](blind-relays.md) | Sealed rows, aliases, and keys by square | Stands |
| [Raising the covers](raising-the-covers.md) | A listener that is short of covers has them raised, and listeners stand closer, in eleven colours | Stands |
| [The floor of the contests](the-floor-of-the-contests.md) | No better law was found. Cells with none save a third of the air, and give back a promise | Record |
| [Faster waves](faster-waves.md) | What a crossing costs, and each phase's floor | Stands |
| [The worst runs](the-worst-runs-on-the-fence.md) | Eleven deputies, one-way links, and floods in mid-run | Stands |
| [Noticing a relay that was moved](noticing-a-moved-relay.md) | Paths are compared with the survey, and fitted to another place | Stands |
| [A listener at the end of a short floor](a-listener-at-the-end-of-a-short-floor.md) | It asks its colour's listeners for room | Stands |
| [Margins against posts in hollows](margins-against-hollows.md) | What it would take to hide from them | Record |
| [Its trade-offs](the-thin-fence-s-trade-offs.md) | A secret moment and endorsements both lose | Stands |
| [A fleet that changes in the stand-in](a-fleet-that-changes-in-the-stand-in.md) | A station tells the channel that it will be back | Stands |
| [The raised fence, checked from outside](the-raised-fence-checked-from-outside.md) | No wrong answer or leak, but a refused theft and a lost run | Record |
| [The raised fence, audited](the-raised-fence-audited.md) | The scores of 0.9.0, and three that did not hold for 800 rovers | Record |
| [The hiding scores of 0.10.0](the-hiding-scores-of-0.10.0.md) | The README's scores, and speed beside 0.9.0 | Record |
| [A quicker placer and plan](a-quicker-placer-and-plan.md) | What made them quick, and real rivers | Stands |
| [What a simulated run costs](what-a-run-on-the-fence-costs.md) | The floor, each change's gain, and growth to 30,000 rovers | Record |
| [The demo near its floor](the-demo-near-its-floor.md) | Where its nine seconds go | Record |
| [Dropping late frames](dropping-late-frames.md) | On the real clock a station has one turnaround for a frame | Stands |
| [A channel that follows the roster](a-channel-that-follows-the-roster.md) | The stand-in grows with no restart | Stands |
| [Ten thousand rovers as processes](ten-thousand-rovers-as-processes.md) | Exact sums while machines fail | Record |

## Out of the stand-in

| Entry | Decides | State |
|---|---|---|
| [The gateway](the-gateway.md) | Where results wait, and how an input counts once through wipes | Stands |
| [Base camp as a new user](base-camp-as-a-new-user.md) | What a test from outside found in it | Record |
| [A rover on a microcontroller](a-rover-on-a-microcontroller.md) | Fitting the core's code, stack, heap and time to an nRF52840 | Stands |
| [A modem on the fence](a-modem-on-the-fence.md) | The serial line, time from gpsd, and keyed sync words | Stands |
| [A channel in which powers add](a-channel-in-which-powers-add.md) | One threshold, held to ns-3 | Stands |
| [Hiding where powers add](hiding-where-powers-add.md) | No covers hide the shape there, so that fence has none | Stands |

## The earlier fence

Up to 0.8.0, relays took turns, and each rover decided from its own fix where it might speak.

| Entry | Decides | State |
|---|---|---|
| [A fence that relays](a-fence-that-relays.md) | Fixed relays carry the run, and an exact gate lets a rover speak | In part. Relays still carry the run. [The thin fence](#the-thin-fence) replaced the gate |
| [Laying a fence](laying-a-fence.md) | Rows follow the floor's contours, and the gate's own rule proves them | Replaced by [the placer](thin-fence-placing.md) |
| [What a layout can buy](what-a-layout-can-buy.md) | Guards further out shorten the period and break the fence more often, so they stay | Record |
| [Opening cells closer](opening-cells-closer.md) | A guard stops short of the nearest open listener, so fewer colours do | Replaced by [the placer](thin-fence-placing.md) |
| [Ordering the turns](ordering-the-turns.md) | A beam search orders the relays, and allows a few collisions | Replaced by [the thin carrier](the-thin-carrier.md) |
| [Turns for links that fail](turns-for-links-that-fail.md) | The order is chosen for the expected crossing, which also sizes the phases | Replaced by [the thin carrier](the-thin-carrier.md) |
| [One motion on the fence](one-motion-on-the-fence.md) | The entries name a committee, and its majority endorses | Replaced by [two attempts](two-attempts-and-an-endorsement.md), and then by [the thin carrier](the-thin-carrier.md) |
| [Sizing the phases](sizing-the-phases.md) | Contests and polls, sums chosen by gaps, and 0.47 s of air | In part. Contests and polls stand, and [the thin carrier](the-thin-carrier.md) replaced the phases |
| [A leader in each contest](a-leader-in-each-contest.md) | An exact law that needs six rounds a frame, not nine | In part. The leader stands, in [the laws with callers](the-laws-of-speaking-on-the-thin-fence.md) |
| [Borrowing turns](borrowing-turns.md) | Relays keep to their own turns, and the spreading is at its floor for those | Replaced by [the thin carrier](the-thin-carrier.md) |
| [The first census on cells](first-census-on-cells.md) | The first commit that did the whole job | Record |
| [A listener that falls silent](a-listener-that-falls-silent.md) | A rover seeks a second seat in quiet cells, and contends again after two missing echoes | Stands |
| [Cells under shadowing](cells-under-shadowing.md) | What rough terrain would take | Record. [Soundings](fence-soundings.md) took it up |
| [Choosing a radio](choosing-a-radio.md) | `plan` plans and plays a fleet for each radio, and recommends by a season's energy | Stands |
| [Two attempts and an endorsement](two-attempts-and-an-endorsement.md) | Rovers endorse the motion, and a run rests on no one relay | Replaced by [the thin carrier](the-thin-carrier.md) |
| [Spares for each relay](spares-for-each-relay.md) | Two more stations at each place cover and call when a relay loses power | Replaced by [callers](fence-callers.md) |
| [A relay on its radio's thread](a-relay-on-its-radios-thread.md) | Whether what a relay holds can delay its radio | Record |
| [Figures of the earlier fence](figures-of-the-earlier-fence.md) | Its air time, commits and real clock | Record |

## Hiding with rovers alone

| Entry | Decides | State |
|---|---|---|
| [Planning covers cheaply](planning-covers-cheaply.md) | Exact coins from about 10 random bits; sleeping with planned places | In part. The coins stand, and [apertures](apertures.md) replaced planned places |
| [Posts that share stations](posts-that-share-stations.md) | Windows over planned places | Replaced by [apertures](apertures.md) |
| [Apertures](apertures.md) | The key decides where a frame is heard | In part. It stands with no fence. [Relays](a-fence-that-relays.md) replaced its decoys, and [long links](long-links-for-rovers-alone.md) its tuning |
| [A ground from positions](a-ground-from-positions.md) | A proposed ground has one width and smooth lines | In part. [Choosing a radio](choosing-a-radio.md) replaced its last section |
| [A range for each transmission](a-range-for-each-transmission.md) | A plan has 16 bits of range for each slot | Stands |
| [Long links and bends](long-links-for-rovers-alone.md) | Cuts follow a bound on links, at a price in hiding | Stands |

## Gossip and its vote

These apply to a fleet with no fence.

| Entry | Decides | State |
|---|---|---|
| [Carrying entries](carrying-entries.md) | Short rows, and parities across a bridge | In part. [One speaker, for its whole class](one-speaker-for-its-whole-class.md) replaced its size of frame |
| [Voting in one crossing](voting-in-one-crossing.md) | Vote once the table has been quiet | Replaced by [a vote at public slots](a-vote-at-public-slots.md) |
| [A cut that heals during the vote](a-cut-that-heals-during-the-vote.md) | Relay what a proposal lacks, and wait longer after a lull | In part. The relaying stands, and [public slots](a-vote-at-public-slots.md) replaced the waits |
| [Following a smaller table](following-a-smaller-table.md) | Which proposal to follow, and a quiet that grows with distance | Replaced by [a vote at public slots](a-vote-at-public-slots.md) |
| [A bare quorum runs out of time](a-bare-quorum-runs-out-of-time.md) | News of the vote goes first | In part. That stands, and [public slots](a-vote-at-public-slots.md) replaced the waits |
| [A vote at public slots](a-vote-at-public-slots.md) | The most central station proposes, and every other is a deputy | Stands. [The book](the-book.md) added a second vote |
| [Sizing a run](sizing-a-run.md) | 30 s on apertures, and 299 s on `one-speaker` | Replaced by [long links](long-links-for-rovers-alone.md) and [one speaker, for its whole class](one-speaker-for-its-whole-class.md) |
| [The shortest run on apertures](the-shortest-run-on-apertures.md) | No run is shorter than 768 laps | Stands. [Long links](long-links-for-rovers-alone.md) took up its open question |
| [One speaker, for its whole class](one-speaker-for-its-whole-class.md) | Laps follow from depth, and frames from the narrowest cut | Stands |
| [Where a run of rovers alone goes](where-a-run-of-rovers-alone-goes.md) | The votes on apertures get less time, and frames keep one size | Stands |
| [One rule for a frame](one-rule-for-a-frame.md) | Subjects queue by urgency, and each takes three frames in four | Stands |
| [Learning a missed result](learning-a-missed-result.md) | Old results travel in frames that a run can spare | In part. [Coded pieces](streaming-a-blob.md) replaced its plain ones |
| [Streaming a blob](streaming-a-blob.md) | Long data travels as random XORs of its pieces | In part. The coding stands, and [one rule](one-rule-for-a-frame.md) replaced its shares of frames |

## Right answers

| Entry | Decides | State |
|---|---|---|
| [The book](the-book.md) | A quorum saves all that a result depends on, and one motion a run | Stands |
| [One log in the place of three sums](one-log.md) | A fate is looked up in a log with one horizon, and a claim carries values | Stands |
| [The log's last wrong answers](the-log-s-last-wrong-answers.md) | Each is traced, and scripted in the place of its seed | Stands |
| [Old formats stay at the door](old-formats-at-the-door.md) | One converter, in a crate that the core never imports | Stands |
| [What a run takes over](what-a-run-takes-over.md) | A run builds on the newest commit that its entries name | Replaced by [the book](the-book.md) and [receipts for orders](receipts-for-orders.md) |
| [Receipts for orders](receipts-for-orders.md) | The next run's entries show who has an order | Stands |
| [Recovering from a lost disk](recovering-from-a-lost-disk.md) | Entries rank by their run, and later inputs stay apart on the disk | Replaced by [the book](the-book.md) and [one log](one-log.md) |
| [A copy that runs in turn](a-copy-that-runs-in-turn.md) | Terms in entries shut out an older copy | Replaced by [the book](the-book.md)'s claims |
| [Telling a fate after a flood](telling-a-fate-after-a-flood.md) | Lists of inputs around each restart | Replaced by [counting each input once](counting-each-input-once.md) |
| [A station that keeps restarting](a-station-that-keeps-restarting.md) | A bound on the ledger's batches, and on those lists | Replaced by [one log](one-log.md) |
| [Counting each input once](counting-each-input-once.md) | Numbered inputs, receipts, and keys on the disk | In part. Those stand, and [one log](one-log.md) replaced the working out of fates |
| [Old data that looks current](old-data-that-looks-current.md) | A copy of the station's own entry beside its identity; no empty run at an epoch | In part. [One log](one-log.md) replaced the own entry, and [asking the clock](asking-the-clock.md) the wait after a pause |
| [Running a user's algorithm](running-a-users-algorithm.md) | Readings that are not set; a panic aborts the run | Stands. [A thread of its own](keeping-an-algorithm-off-the-air.md) has since answered its last section |

## Keys, epochs and nonces

| Entry | Decides | State |
|---|---|---|
| [One chain of epochs](one-chain-of-epochs.md) | Keys change by the clock, and voters in the book | Stands, with [shorter announcements](a-theft-in-three-runs.md) |
| [A theft in three runs](a-theft-in-three-runs.md) | A key tree that changes little, and announcements that travel as a difference | Stands |
| [Keys and epochs on disk](keys-and-epochs-on-disk.md) | Two copies overwritten in turn; the next epoch waits beside the current one | Stands, but for planned places |
| [An epoch over the air](an-epoch-over-the-air.md) | A signed announcement, encrypted for all but the retired | In part. The announcement stands, and [one chain](one-chain-of-epochs.md) replaced its limit on retirements |
| [Epochs that keep apart](epochs-that-keep-apart.md) | A new fence or timing takes a part of the period that no earlier epoch used | Stands |
| [Superseding an epoch](superseding-an-epoch.md) | The latest epoch wins, and needs the old quorum too | Replaced by [one chain](one-chain-of-epochs.md) |
| [A salt in every frame](a-salt-in-every-frame.md) | A call sign of 24 bits | Stands |
| [A note of used slots](a-note-of-used-slots.md) | An unsynced note that names the kernel's boot | Replaced by [one rule for relays](doing-without-the-note.md) |
| [Doing without the note](doing-without-the-note.md) | A relay that restarts sits out its run, and the salt does the rest | In part. The salt stands, and [plans and pledges](plans-and-pledges.md) has today's rule for a restart |
| [Three defences of a nonce](three-defences-of-a-nonce.md) | The cipher, the salt and the note each cover a case of their own | In part. [The note has gone](doing-without-the-note.md) |
| [The quorum of an epoch taken back](the-quorum-of-an-epoch-taken-back.md) | It counts only if someone holds its book | Replaced by [one chain](one-chain-of-epochs.md) |

## The station

| Entry | Decides | State |
|---|---|---|
| [Three threads and one lock](three-threads-and-one-lock.md) | No lock is held across IO | In part. [The next entry](keeping-an-algorithm-off-the-air.md) split the lock |
| [Keeping an algorithm off the air](keeping-an-algorithm-off-the-air.md) | The schedule has a lock of its own, and the node a thread | Stands with no fence. On one, [the node makes the plans](plans-and-pledges.md) |
| [One station must not drag the fleet](one-station-must-not-drag-the-fleet.md) | Doubt a long step of the clock; the channel follows a majority | Stands. [Asking the clock](asking-the-clock.md) doubts shorter steps too |
| [Asking the clock](asking-the-clock.md) | The radio confirms the time before a station names the latest run | Stands |
| [A store that says when it is damaged](a-store-that-says-when-it-is-damaged.md) | Two syncs a write, and a guard on redb's flags | Replaced by [one sync a save](one-sync-a-save.md) |
| [One sync a save](one-sync-a-save.md) | A count of commits in the store's first page | Replaced by [a store that only appends](a-store-that-only-appends.md) |
| [A store that only appends](a-store-that-only-appends.md) | Frames in one file, in the place of redb | Stands |
| [HTTP from a library](http-from-a-library.md) | `hyper` on one thread, where the oldest connection makes way | Stands |
| [What a station tells its crew](what-a-station-tells-its-crew.md) | Corrections, a stream that resumes, and which relay to mend | Stands. [A trial](a-trial-from-the-docs.md#what-did-not) found a way to correct a retired rover's tally |
| [A way onto hardware](a-way-onto-hardware.md) | A second driver, and a core without `std` | Stands |

## The stand-in, planning and the tree

| Entry | Decides | State |
|---|---|---|
| [The channel as a dataflow](the-channel-as-a-dataflow.md) | Resolve a block at once, and ask only for frames that somebody hears | Stands. [On a fence](playing-a-fence-on-processes.md) a rover's plan now depends on what it heard |
| [Playing a fence on processes](playing-a-fence-on-processes.md) | Plans are made ahead, pledged or cued, and frames wait out the turnaround | In part. The three kinds of plan stand. [The fence on real processes](the-fence-on-real-processes.md) replaced the rest |
| [A channel in shards](a-channel-in-shards.md) | Each machine has a whole channel for one stretch of the ground | Stands. [The floor of a border](the-floor-of-a-border.md) has later figures |
| [The floor of a border](the-floor-of-a-border.md) | Borders pass where a period crosses least, and shards beat and hand over pledges | In part. Beats and pledges stand, and the period went with the earlier fence |
| [What a demo waits for](what-a-demo-waits-for.md) | An identity keeps the fence's turns, and the channel's loop gets a core | In part. The channel's core stands, and the turns went with the earlier fence |
| [The last block on the real clock](the-last-block-on-the-real-clock.md) | The last block is announced on time, like the deadline | Stands. On a fence, air that is behind may delay it |
| [Keeping the real clock](keeping-the-real-clock.md) | Rovers overhear the relays' turns, waits do not add up, and a wake sets the floor | Stands. Its figures are of the earlier fence |
| [One player, two stages](one-player-two-stages.md) | `cluster` and `simulate` follow one list of cues | Stands |
| [What a cluster spends its time on](what-a-cluster-spends-its-time-on.md) | Waking a core is the cost, so the launcher packs its children | Stands, [on 16 cores](what-a-demo-waits-for.md#cores) where it chose 6 |
| [One stream for the live page](one-stream-for-the-live-page.md) | The map and each state come in order, on one connection | Stands |
| [What a simulated run costs](what-a-simulated-run-costs.md) | Where the simulator's time went | Record |
| [Reading files that people saved](reading-files-people-saved.md) | One table under every format, and whatever could be misread is refused | Stands |
| [Measuring and sizing a mesh](measuring-and-sizing-a-mesh.md) | Exact depth and cut; a class with room to spare | In part. [Laying a fence](laying-a-fence.md) replaced its placing of decoys |
| [Folders are layers](folders-are-layers.md) | Which crates there are | Stands |
| [What the tree is made of](what-the-tree-is-made-of.md) | What two passes removed; lengths lie below the carriers; which second copies stay | Stands |
| [The leads on planning and the stand-in](the-leads-on-planning-and-the-stand-in.md) | Which were bugs | Record |
| [Shrinking the scenario readers](shrinking-the-scenario-readers.md) | Four layers in the place of a circle, and what could not be cut | Stands |
| [A third search for lines to cut](a-third-search-for-lines-to-cut.md) | It found 279 of a hoped-for 3,000, and broke six circles | Record |
| [Scenario, plan and audit, read whole](the-tools-read-whole.md) | 678 lines of a hoped-for 6,000, and why `generate` stays slower | Record |
| [Rewriting the rigs](rewriting-the-rigs.md) | Why reading 30,000 lines saved only about 250 | Record |

## The audit

| Entry | Decides | State |
|---|---|---|
| [A rival worth beating](a-rival-worth-beating.md) | Planted leaks are the measure of a rival | In part. The controls stand, and [a later rival](a-rival-that-plays-the-schedule-alone.md) replaced its classifiers |
| [What an audit may conclude](what-an-audit-may-conclude.md) | A bound for a pass, a test for a leak, and a verdict between | Stands. [A later rival](a-rival-that-plays-the-schedule-alone.md#what-a-verdict-means-now) added `faint` |
| [Keeping features, not taps](keeping-features-not-taps.md) | A cache of each run's counts | Replaced by [a rival that plays the schedule alone](a-rival-that-plays-the-schedule-alone.md) |
| [Strengthening the rival](strengthening-the-rival.md) | Where posts stand matters more than the learner | Record. Its target was [replaced](apertures.md), and its layouts of posts stand |
| [A rival that plays the schedule alone](a-rival-that-plays-the-schedule-alone.md) | Runs are played from the stations' own duties, under shared keys | Stands. Its figures for decoys fell to [the next rival](a-rival-built-for-the-fence.md) |
| [A rival built for the fence](a-rival-built-for-the-fence.md) | Posts are placed from the geometry, and the rival knows which relays fail | In part. The method stands, and [a later rival](a-rival-for-the-thin-fence.md) replaced its model of the fence |
| [An audit that calls the stations](an-audit-that-calls-the-stations.md) | The cells' draws and seats are the stations' code, played only near a post; the rival reads the polls | In part. The method stands, and [a later rival](a-rival-for-the-thin-fence.md) replaced its model of the fence |
| [A rival for the thin fence](a-rival-for-the-thin-fence.md) | The audit plays the core's own relays, and counts the runs that bare a rover | Stands |
| [Four guards with no control](four-guards-with-no-control.md) | Each is needed, and a bench of late and replayed frames holds it | Record, of the earlier fence |
| [Comparing taps slot by slot](comparing-taps-slot-by-slot.md) | A check of hiding that needs no classifier | Stands |

## Checks and milestones

| Entry | Decides | State |
|---|---|---|
| [The promises, checked from outside](the-promises-checked-from-outside.md) | Real processes under faults and changes, with a checker of its own | Record |
| [The hiding, attacked from outside](the-hiding-attacked-from-outside.md) | Other classifiers on the real frames of 800 rovers, twins, and the real clock | Record |
| [All the planted bugs in one build](all-the-planted-bugs-in-one-build.md) | A variable switches each of 83 on. Five survived at first | Stands |
| [Judging a history](judging-a-history.md) | Subset sums settle the inputs in doubt | Stands |
| [Searching for faults](searching-for-faults.md) | Real nodes in the search and the model check; bugs planted by edits | Stands |
| [One simulated station](one-simulated-station.md) | One host and one history for every tool; simulated stations share rows and cores | Stands |
| [Pinning the frames](pinning-and-checking-the-vote.md) | Golden frames; a model check that remembers each station's steps | Stands |
| [Checking the fence and the book](checking-the-fence-and-the-book.md) | The search asks each node for its motion, and the model check has an air with no geometry | Stands |
| [A second witness](a-second-witness.md) | A second judge, in another language, on real machines | Stands |
| [A fault driver that keeps up](a-fault-driver-that-keeps-up.md) | No question is cut short, and both drivers stay | Stands |
| [Fault tests on the fences of 0.3.0 to 0.7.0](fault-tests-on-earlier-fences.md) | The large plays of those releases | Record |
| [What a sceptical user found](what-a-sceptical-user-found.md) | Faults in combination, on the real binary | Record. [A note of used slots](a-note-of-used-slots.md) replaced its saving of the clock |
| [What the checks of 0.1.2 found](what-the-checks-of-0.1.2-found.md) | The figures of that release | Record |
| [Checking a release from outside](checking-a-release-from-outside.md) | The check of 0.1.3 | Record |
| [A trial from the docs](a-trial-from-the-docs.md) | The check of 0.2.0 as an operator meets it; a relay that is alone falls silent | In part. [Epochs that keep apart](epochs-that-keep-apart.md) replaced the silence |
| [Checking 0.2.0 from outside](checking-0.2.0-from-outside.md) | The fence over eight machines, and the fault tests that had been changed | Record |
| [Checking 0.3.0 from outside](checking-0.3.0-from-outside.md) | A deputy that stalled the fleet and its four cures, announcements across an upgrade, and a model check that depends on order | Record |
| [The first census](first-census.md) | The plainest design that did the whole job | Record |
| [The first census on apertures](first-census-on-apertures.md) | The same, with rovers that drive | Record |
| [Four doubts about progress](four-doubts-about-progress.md) | None was a bug | Record |
| [The fleet of 96 on one machine](the-fleet-of-96-on-one-machine.md) | Why it misses 99% of members | Record |
| [Tests that were eased before 0.4.0](tests-that-were-eased-before-0.4.0.md) | Which are as strict again | Record |
| [The tests that changed in 0.4.0](tests-that-changed-in-0.4.0.md) | A second reader's verdicts | Record |
| [The tests that changed in 0.5.0](tests-that-changed-in-0.5.0.md) | The same | Record |
| [The tests that changed in 0.6.0](tests-that-changed-in-0.6.0.md) | The same | Record |
| [The tests that changed in 0.7.0](tests-that-changed-in-0.7.0.md) | The same | Record |
| [The tests that changed in 0.8.0](tests-that-changed-in-0.8.0.md) | The same | Record |
| [The tests that changed in 0.9.0](tests-that-changed-in-0.9.0.md) | The same | Record |
| [The tests that changed in 0.10.0](tests-that-changed-in-0.10.0.md) | The same, and a reading of the new key tree | Record |
| [One search for machines, seasons and clocks](one-search-for-machines-seasons-and-clocks.md) | One seed plays replacements beside every other fault | Stands |
| [Owing a restarted rover its run](owing-a-restarted-rover-its-run.md) | The judges no longer excuse a restart | Stands |
| [The log, read by a second reader](the-log-read-by-a-second-reader.md) | Its finds, and their fates | Record |
| [The log, checked from outside](the-log-checked-from-outside.md) | Real processes, and a checker of its own | Record |
| [The outside cases, played on the log](the-shared-cases-on-the-log.md) | Which still pass, and which lost their set-up | Record |
| [Checking the checks of 0.6.0](checking-the-checks-of-0.6.0.md) | Which tests held their fixes, and why four old cases cannot be set up | Record |
| [Checking 0.7.0 from outside](checking-0.7.0-from-outside.md) | The last check of the four promises | Record |
| [The chain and the carrier, tested from outside](the-chain-and-the-carrier-tested-from-outside.md) | No wrong answer, but a change can fail to take force | Record |
| [The fence and blind relays, tested from outside](the-fence-and-blind-relays-tested-from-outside.md) | The fence held, and three leaks to a stolen relay are fixed | Record |
| [The fence, timed beside 0.7.0](the-fence-timed-beside-0.7.0.md) | Half the air and a seventh of the simulator's CPU, but laying is ten times slower | Record |
| [A leak that was a missing relay](a-leak-that-was-a-missing-relay.md) | The likeliest cause of a leak that was seen once | Record |
| [A station that follows the fleet](a-station-that-follows-the-fleet.md) | Joining a superseded epoch by hearsay can split a fleet | Replaced by [one chain](one-chain-of-epochs.md) |
| [Checking the checks](checking-the-checks.md) | Which tool finds each planted bug, and a rare failure that was not found | Record |
| [What the ledger cannot promise](what-the-ledger-cannot-promise.md) | Why its remaining limits have no fix | Record |
| [An abort beside a killed channel](an-abort-beside-a-killed-channel.md) | Overload explains it | Record |
| [What the fixes of 0.11.0 cost](what-the-fixes-of-0.11.0-cost.md) | Time, memory and air, and the tests that are weaker | Record |
| [The tests that are weaker in 0.12.0](tests-that-changed-in-0.12.0.md) | What each no longer asks | Record |
| [Why the announcement's Reed-Solomon code is our own](a-library-for-the-erasure-code.md) | No library fits the firmware | Record |
| [A season on real processes](a-season-on-real-processes.md) | What it plays, and what its judge excuses | Record |
| [The outside cases that can no longer be set up](cases-that-can-no-longer-be-set-up.md) | The test that stands for each | Record |
| [Planted bugs in the clients, the gateway and the fleet's commands](planted-bugs-outside-the-core.md) | Which test catches each | Record |
| [The eased tests, put back](the-eased-tests-put-back.md) | What each easing hid | Record |
| [The hiding scores with four covers](the-hiding-scores-with-four-covers.md) | Each seed and figure | Record |
| [Three suspected leaks, measured](three-suspected-leaks-measured.md) | Which of them is real | Record |
| [Controls that break the least](controls-that-break-the-least.md) | How small a flaw each check catches | Record |
| [Each file, saved in other ways](files-saved-in-other-ways.md) | What the commands made of them | Record |
| [What the fixes of 0.12.0 cost](what-the-fixes-of-0.12.0-cost.md) | Against 0.10.0 | Record |
| [The tests that changed in 0.13.0](tests-that-changed-in-0.13.0.md) | A second reader's verdicts | Record |
| [Three gains of a thief that stay](what-a-thief-still-gets.md) | The cures that were weighed | Record |
- [What the fixes since 0.10.0 cost](what-the-fixes-since-0.10.0-cost.md)
- [Shortening the manual](shortening-the-manual.md)

## Bugs

These were found in 0.3.0 or later. Each entry says whether its bug is still open.

- [A backup hid the record that it had left out](bugs/a-backup-hid-the-record-that-it-left-out.md)
- [A backup in memory let rovers forget](bugs/a-backup-in-memory-let-rovers-forget.md)
- [A benchmark failed just after midnight](bugs/a-benchmark-failed-just-after-midnight.md)
- [A burst's test took a slow disk for a stall](bugs/a-burst-s-test-took-a-slow-disk-for-a-stall.md)
- [A call for help waited behind a wiped rover](bugs/a-call-for-help-waited-behind-a-wiped-rover.md)
- [A change that outlived a loss of stores showed rovers](bugs/a-change-outlived-a-loss-of-stores.md)
- [A client vouched for a key that it doubted, and doubted one that it knew](bugs/a-client-vouched-for-a-key-that-it-doubted.md)
- [A correction that its addition covered was refused, and one that it did not was counted](bugs/a-covered-correction-was-refused.md)
- [A cursor passed for another archive's](bugs/a-cursor-passed-for-another-archive-s.md)
- [A power cut in the first start left no mark](bugs/a-cut-in-the-first-start-left-no-mark.md)
- [A dead proposal hid what the rovers had read](bugs/a-dead-proposal-hid-what-rovers-had-read.md)
- [A delivered message died with its addressee's store](bugs/a-delivered-message-died-with-its-addressee-s-store.md)
- [A doubt about a key was lost](bugs/a-doubt-about-a-key-was-lost.md)
- [A flood after the roll call shut the cells on its shores](bugs/a-flood-after-the-roll-call-shut-its-shores.md)
- [A forced vote undid runs in silence](bugs/a-forced-vote-undid-runs-in-silence.md)
- [A lapsed change passed for a theft](bugs/a-lapsed-change-passed-for-a-theft.md)
- [A change that had lapsed was called late for good](bugs/a-lapsed-change-was-called-late.md)
- [A listed theft retired the replacement](bugs/a-listed-theft-retired-the-replacement.md)
- [A new rover sat out a run after a restart](bugs/a-new-rover-sat-out-after-a-restart.md)
- [A pending run held up urgent messages](bugs/a-pending-run-held-up-urgent-messages.md)
- [A proposed ground left a gap in a ring](bugs/a-proposed-ground-left-a-gap-in-a-ring.md)
- [A reading kept an image's old run, and another tally's total refused a correction](bugs/a-reading-kept-an-image-s-old-run.md)
- [A repeated theft dropped the change that it had overtaken](bugs/a-repeated-theft-dropped-the-change-that-it-overtook.md)
- [A restart of base camp's rover held up records](bugs/a-restart-at-base-camp-held-up-records.md)
- [A restart hid the run that committed a late rest](bugs/a-restart-hid-the-commit-of-a-late-rest.md)
- [A restore cleared another camp's urgent message](bugs/a-restore-cleared-another-camp-s-message.md)
- [A restored rover aborted a run that was undone](bugs/a-restored-rover-aborted-a-run-that-was-undone.md)
- [A round by hand revived a lapsed change](bugs/a-round-by-hand-revived-a-lapsed-change.md)
- [A rover forgot the theft that it was given](bugs/a-rover-forgot-the-theft-that-it-was-given.md)
- [An input that a season's first commit had counted ended `unknown`](bugs/a-season-s-first-commit-left-an-input-unknown.md)
- [A second round by hand built on the first one's proposal](bugs/a-second-round-built-on-the-first-s-proposal.md)
- [A spare acknowledged a correction, and dropped it](bugs/a-spare-acknowledged-a-correction-and-dropped-it.md)
- [A stopped folder was read in the wrong epoch](bugs/a-stopped-folder-was-read-in-the-wrong-epoch.md)
- [A theft dropped the change that it overtook](bugs/a-theft-dropped-the-change-that-it-overtook.md)
- [A total behind a correction passed for counted](bugs/a-total-behind-a-correction-passed-for-counted.md)
- [A total had another tally's correction refused](bugs/a-total-refused-another-tally-s-correction.md)
- [A visitor that restarts never learned older results](bugs/a-visitor-that-restarts-never-learned-older-results.md)
- [An abort's reason made a relay pass for one with the snapshot](bugs/an-abort-s-reason-made-a-senior.md)
- [An idle run refused a change](bugs/an-idle-run-refused-a-change.md)
- [An image offered an order that had been withdrawn](bugs/an-image-offered-a-withdrawn-order.md)
- [A tally of which nothing was known passed for one of totals](bugs/an-unknown-makeup-passed-for-totals.md)
- [An unread run that repeated an order had no result](bugs/an-unread-run-with-a-repeat-had-no-result.md)
- [`check` was lax on `delivered`, and hard on shards](bugs/check-was-lax-on-delivered-and-hard-on-shards.md)
- [Copying a backup damaged it](bugs/copying-a-backup-damaged-it.md)
- [`dropped --other` went by an old epoch](bugs/dropped-went-by-an-old-epoch.md)
- [New relays far from the old fence miss their first run](bugs/far-new-relays-miss-their-first-run.md)
- [`fleet force` refused a relay that had just started](bugs/force-refused-a-relay-that-had-just-started.md)
- [One unreadable row stopped a restore](bugs/one-unreadable-row-stopped-a-restore.md)
- [Rovers decided whether a relay was deaf](bugs/rovers-decided-whether-a-relay-was-deaf.md)
- [Rovers lacked a text that their listener had](bugs/rovers-lacked-a-text-that-their-listener-had.md)
- [`submit` called a wait a refusal](bugs/submit-called-a-wait-a-refusal.md)
- [The firmware never went back from a wrong time](bugs/the-firmware-never-went-back.md)
- [The firmware's line had no room for a date](bugs/the-firmware-s-line-had-no-room-for-a-date.md)
- [The list of keys lacked refusals and readings](bugs/the-list-of-keys-lacked-refusals-and-readings.md)
- [Three inputs by MQTT came to nothing](bugs/three-inputs-by-mqtt-came-to-nothing.md)
- [Three more faults of senders](bugs/three-more-faults-of-senders.md)
- [Two brokers under one address passed for one](bugs/two-brokers-under-one-address.md)
- [Two commands misjudged a lapsed change](bugs/two-commands-misjudged-a-lapsed-change.md)
- [A bridge brought back an old date](bugs/a-bridge-brought-back-an-old-date.md)
- [A test waited too late for a parked rover's save](bugs/a-test-waited-too-late-for-a-save.md)
- [A backup at base camp silenced a rover's API](bugs/a-backup-silenced-a-rover-s-api.md)
- [A benchmark read an old gateway's address](bugs/a-benchmark-read-an-old-address.md)
- [A cover was rounded up onto its listener](bugs/a-cover-rounded-up-onto-its-listener.md)
- [A damaged announcement held up a theft](bugs/a-damaged-announcement-held-up-a-theft.md)
- [A deferred theft left the thief in](bugs/a-deferred-theft-left-the-thief-in.md)
- [A fence that went by hand stopped the fleet](bugs/a-fence-that-went-by-hand-stopped-the-fleet.md)
- [A flood cost base camp its reports](bugs/a-flood-cost-base-camp-its-reports.md)
- [A hung card foretold a theft](bugs/a-hung-card-foretold-a-theft.md)
- [A large shift erased an unread result](bugs/a-large-shift-erased-an-unread-result.md)
- [A late total undid a correction, where rows have no makeup](bugs/a-late-total-undid-a-correction-on-short-rows.md)
- [After a lost log, a new key was dropped or refused](bugs/a-new-key-was-acknowledged-and-dropped.md)
- [A paused gateway went by an answer from before its pause](bugs/a-paused-gateway-went-by-an-old-answer.md)
- [A paused relay passed for one that had the snapshot](bugs/a-paused-relay-passed-for-a-senior.md)
- [A rover slept through the end of a rest](bugs/a-rover-slept-through-the-end-of-a-rest.md)
- [A row opened with its check cut off](bugs/a-row-opened-with-its-check-cut-off.md)
- [A season's first run left rovers out](bugs/a-season-s-first-run-left-rovers-out.md)
- [A second list of acceptors jammed the quorum's](bugs/a-second-list-jammed-the-quorum.md)
- [A correction that had waited under 5 s took a later date](bugs/a-short-wait-took-a-later-date.md)
- [A true date passed for a wrong clock's](bugs/a-true-date-passed-for-a-wrong-clock-s.md)
- [An added rover missed its first run](bugs/an-added-rover-missed-its-first-run.md)
- [An older snapshot took the cell](bugs/an-older-snapshot-took-the-cell.md)
- [An ordinary card missed the run after a change](bugs/an-ordinary-card-missed-the-run-after-a-change.md)
- [Lost rows named live relays as down](bugs/lost-rows-named-live-relays.md)
- [A few hundred waiting MQTT calls never returned](bugs/many-mqtt-calls-never-returned.md)
- [Notes that were begun again passed for whole](bugs/new-notes-passed-for-whole.md)
- [One bad byte cost a mark](bugs/one-bad-byte-cost-a-mark.md)
- [Plays that could not fit were begun](bugs/plays-that-could-not-fit-were-begun.md)
- [Steps piled up when rovers woke in turn](bugs/steps-piled-up-when-rovers-woke-in-turn.md)
- [The channel queued a whole block for every listener](bugs/the-channel-queued-a-whole-block-for-every-listener.md)
- [Three wrong answers to corrections](bugs/three-corrections-went-wrong.md)
- [Two thefts in one millisecond](bugs/two-thefts-in-one-millisecond.md)
- [The fault test's record lacked the orders that relays brought](bugs/the-fault-test-s-record-lacked-received-orders.md)
- [A theft was pinned to hardware that never joined](bugs/a-theft-was-pinned-to-hardware-that-never-joined.md)
- [A backup could not close a season](bugs/a-backup-could-not-close-a-season.md)
- [A backup outranked a new log](bugs/a-backup-outranked-a-new-log.md)
- [A backup undid the fence's settings](bugs/a-backup-undid-the-fence-s-settings.md)
- [A beacon started an uncommitted change](bugs/a-beacon-started-an-uncommitted-change.md)
- [A bridge brought an old season's correction, and an old fleet's input](bugs/a-bridge-brought-old-messages.md)
- [A catch-up blamed a sound clock](bugs/a-catch-up-blamed-a-sound-clock.md)
- [A change during the visits split the fleet](bugs/a-change-during-the-visits-split-the-fleet.md)
- [A change that waited for a recovery showed rovers](bugs/a-change-that-waited-for-a-recovery-showed-rovers.md)
- [A change that was given up was made twice](bugs/a-change-that-was-given-up-was-made-twice.md)
- [A changeover dropped a report](bugs/a-changeover-dropped-a-report.md)
- [A client met a socket that was not ready](bugs/a-client-met-a-socket-that-was-not-ready.md)
- [A closed season did not say what it had counted](bugs/a-closed-season-gave-no-count.md)
- [A command handed in a stale forced vote](bugs/a-command-handed-in-a-stale-forced-vote.md)
- [A command revived a lapsed season](bugs/a-command-revived-a-lapsed-season.md)
- [A committed run had no result](bugs/a-committed-run-had-no-result.md)
- [A crowd and urgent orders delayed a theft](bugs/a-crowd-and-urgent-orders-delayed-a-theft.md)
- [A depot's listener had too few turns](bugs/a-depot-s-listener-had-too-few-turns.md)
- [A fence that was taken away at night stopped the fleet](bugs/a-fence-that-was-taken-away-at-night-stopped-the-fleet.md)
- [A fetched snapshot took the rows' time](bugs/a-fetched-snapshot-took-the-rows-time.md)
- [A fleet's first fence stopped it](bugs/a-fleet-s-first-fence-stopped-it.md)
- [A gateway kept `shut-out` for good](bugs/a-gateway-kept-shut-out-for-good.md)
- [A gateway offered stale dates as fresh](bugs/a-gateway-offered-stale-dates.md)
- [A jammed run shut the next](bugs/a-jammed-run-shut-the-next.md)
- [A late round stranded its stations](bugs/a-late-round-stranded-its-stations.md)
- [The channel never read the end of a long hello](bugs/a-long-hello-was-never-read.md)
- [A lost operator key undid runs](bugs/a-lost-key-undid-runs.md)
- [A lost theft dropped out of the status](bugs/a-lost-theft-dropped-out-of-the-status.md)
- [The gateway refused a data partition on a squashfs root](bugs/a-mount-point-s-parent-took-no-sync.md)
- [A named change stopped a bare quorum](bugs/a-named-change-stopped-a-bare-quorum.md)
- [A parked rover's input was heard](bugs/a-parked-rover-s-input-was-heard.md)
- [A period of one second was accepted](bugs/a-period-of-one-second-was-accepted.md)
- [`plan --out` wrote a fence that left out two fifths of its rovers](bugs/a-plan-left-out-two-fifths-of-its-rovers.md)
- [A reader stopped the history, and the reverse](bugs/a-reader-stopped-the-history.md)
- [A reader worked out a missing rover's samples](bugs/a-reader-worked-out-a-missing-rover-s-samples.md)
- [A refused correction counted later](bugs/a-refused-correction-counted-later.md)
- [A relay could garble a tally](bugs/a-relay-could-garble-a-tally.md)
- [A repeat gave up within one rest](bugs/a-repeat-gave-up-within-one-rest.md)
- [A repeated add added twice](bugs/a-repeated-add-added-twice.md)
- [A repeated apply undid a survey](bugs/a-repeated-apply-undid-a-survey.md)
- [A resent correction took from a later total](bugs/a-resent-correction-took-from-a-later-total.md)
- [A restart of the relays lost a theft](bugs/a-restart-of-the-relays-lost-a-theft.md)
- [A root with a dead card held up a theft](bugs/a-root-with-a-dead-card-held-up-a-theft.md)
- [A server's memory passed for a disk](bugs/a-server-s-memory-passed-for-a-disk.md)
- [A battery's share read as flat](bugs/a-share-read-as-a-flat-battery.md)
- [A short generation took half the spare sums](bugs/a-short-generation-took-half-the-spare-sums.md)
- [A survey in a wrong datum stopped the fleet](bugs/a-survey-in-a-wrong-datum-stopped-the-fleet.md)
- [A theft failed behind a dropped replacement](bugs/a-theft-failed-behind-a-dropped-replacement.md)
- [A theft from a backup hit a relay](bugs/a-theft-from-a-backup-hit-a-relay.md)
- [A theft lost to a repeated change](bugs/a-theft-lost-to-a-repeated-change.md)
- [A theft needed the key on a station](bugs/a-theft-needed-the-key-on-a-station.md)
- [A theft via a woken rover did nothing](bugs/a-theft-via-a-woken-rover-did-nothing.md)
- [A theft was done before its hardware joined](bugs/a-theft-was-done-before-its-hardware-joined.md)
- [A theft was refused after an upgrade](bugs/a-theft-was-refused-after-an-upgrade.md)
- [A theft with a wrong epoch exited 0](bugs/a-theft-with-a-wrong-epoch-exited-0.md)
- [A total hid additions, and undid corrections](bugs/a-total-hid-additions-and-undid-corrections.md)
- [A void folder joined the fleet](bugs/a-void-folder-joined-the-fleet.md)
- [A wait for a long period always failed](bugs/a-wait-for-a-long-period-always-failed.md)
- [The time of the next run ignored a step of the clock](bugs/a-wake-time-kept-the-old-clock.md)
- [A changing Wi-Fi address locked a relay out](bugs/a-wi-fi-address-locked-a-relay-out.md)
- [Acknowledged orders had one copy, and a doubt dropped them](bugs/acknowledged-orders-had-one-copy.md)
- [An image started on a second board that had the same address](bugs/an-image-shared-its-address.md)
- [An old report of a theft retired the replacement](bugs/an-old-report-of-a-theft-retired-the-replacement.md)
- [An opposite change was dropped](bugs/an-opposite-change-was-dropped.md)
- [A change that no run had committed refused inputs for good](bugs/an-uncommitted-change-refused-inputs.md)
- [A key with no date counted twice, or never again](bugs/an-undated-key-counted-twice.md)
- [An undone run raised no alarm](bugs/an-undone-run-raised-no-alarm.md)
- [An upgrade hid a lost theft](bugs/an-upgrade-hid-a-lost-theft.md)
- [Announcements dropped moves that a rover had missed](bugs/announcements-dropped-moves-that-a-rover-had-missed.md)
- [`backup` said done on a damaged file](bugs/backup-said-done-on-a-damaged-file.md)
- [Base camp's days, ages and places were guesses](bugs/base-camp-s-days-ages-and-places-were-guesses.md)
- [Full queues forgot orders, or blocked others](bugs/full-queues-forgot-or-blocked-orders.md)
- [Voters that guessed their last vote undid committed runs](bugs/guessed-votes-undid-runs.md)
- [Numbers were counted as runs](bugs/numbers-were-counted-as-runs.md)
- [One missed sum stalled the reports](bugs/one-missed-sum-stalled-the-reports.md)
- [Played runs passed for rests](bugs/played-runs-passed-for-rests.md)
- [Records were lost with one disk](bugs/records-were-lost-with-one-disk.md)
- [Recoveries waited for every rover](bugs/recoveries-waited-for-every-rover.md)
- [Relays that could not save went unseen, and held up changes](bugs/relays-that-could-not-save.md)
- [Relays with no serial waited for every station after a power cut](bugs/relays-with-no-serial-waited-for-all.md)
- [Retiring relays cut the fence in two](bugs/retiring-relays-cut-the-fence-in-two.md)
- [Rivals shared a name](bugs/rivals-shared-a-name.md)
- [Spares had no vote during a move](bugs/spares-had-no-vote-during-a-move.md)
- [The console's page misled](bugs/the-console-s-page-misled.md)
- [The firmware filled its flash and its heap](bugs/the-firmware-filled-its-flash-and-its-heap.md)
- [The heir of a dead end jammed the delivery](bugs/the-heir-of-a-dead-end-jammed-the-delivery.md)
- [The history was not the only source](bugs/the-history-was-not-the-only-source.md)
- [`plan` recommended a radio that `station --modem` refuses](bugs/the-recommended-radio-was-refused.md)
- [The status trusted an epoch that had not committed](bugs/the-status-trusted-an-epoch-that-had-not-committed.md)
- [The event stream lost its place when a rest ended](bugs/the-stream-lost-its-place-in-a-rest.md)
- [Two corrections shared one cover, and a third was refused wrongly](bugs/two-corrections-shared-one-cover.md)
- [Two overlapping thefts were both lost](bugs/two-overlapping-thefts-were-both-lost.md)
- [Two starts drew one salt](bugs/two-starts-drew-one-salt.md)
- [An undated copy revived a withdrawn order](bugs/undated-copy-revived-a-withdrawn-order.md)
- [An urgent order passed for an earlier one](bugs/urgent-order-passed-for-an-earlier-one.md)
- [An urgent order that had arrived was told `withdrawn`](bugs/urgent-order-that-arrived-was-told-withdrawn.md)
- [Urgent orders needed the locks](bugs/urgent-orders-needed-the-locks.md)
- [A theft lost a race with a run](bugs/a-theft-lost-a-race-with-a-run.md)
- [A copy that slept reported no clone](bugs/a-copy-that-slept-reported-no-clone.md)
- [A detour deafened the root](bugs/a-detour-deafened-the-root.md)
- [A sealed length showed true ids](bugs/a-sealed-length-showed-true-ids.md)
- [The losses that had only been read, played](bugs/the-table-of-losses-played.md)
- [An old image left inputs `unknown`](bugs/an-old-image-left-inputs-unknown.md)
- [An order that had arrived ended `expired` after a wipe](bugs/an-order-that-had-arrived-ended-expired-after-a-wipe.md)
- [A backup from a second recovery lost an input that it held, and called it counted](bugs/a-backup-from-a-second-recovery-lost-its-input.md)
- [A backup from a wrong clock counted an input twice](bugs/a-backup-from-a-wrong-clock-counted-twice.md)
- [A backup from 0.3.0 vouched for an input that it lacked](bugs/a-backup-of-format-5-vouched-for-a-later-input.md)
- [A backup repeated `lost` to a client that had resumed](bugs/a-backup-repeated-lost.md)
- [A bad antenna jammed its neighbours](bugs/a-bad-antenna-jammed-its-neighbours.md)
- [A disk that had failed was not tried again, so old keys stayed and a mended rover stayed out](bugs/a-bad-disk-was-not-tried-again.md)
- [A broker dropped inputs in silence](bugs/a-broker-dropped-inputs-in-silence.md)
- [A broker had more ways to lose inputs in silence](bugs/a-broker-s-other-losses-were-silent.md)
- [A station that missed an epoch by hand being brought forward stayed out](bugs/a-brought-forward-epoch-stranded-a-station.md)
- [A fleet in one camp lost the run when two of its cells closed](bugs/a-camp-lost-both-its-seats.md)
- [A change did not tell of a quorum that was already lost](bugs/a-change-did-not-tell-of-a-lost-quorum.md)
- [A child kept a stopped station's lock](bugs/a-child-kept-a-stopped-station-s-lock.md)
- [With no fence, a resend unseated the coordinator](bugs/a-claim-crowded-out-a-term.md)
- [After a lost store, an input of a closed season was called counted by a run of the new one](bugs/a-closed-seasons-input-named-a-new-run.md)
- [A control of the fault tests chose the retired rover](bugs/a-control-chose-the-retired-rover.md)
- [A copy of a folder with no store counted toward a quorum beside its original](bugs/a-copied-identity-was-not-noticed.md)
- [A live copy took its original out of the quorum, or their id out of every other run](bugs/a-copy-displaced-its-original.md)
- [A copy of a rover overfilled the room for orders](bugs/a-copy-overfilled-the-room-for-orders.md)
- [A new folder displaced its copy's counted input, if it had once entered the same tally](bugs/a-copy-passed-by-an-earlier-tally.md)
- [A correction was acknowledged for a season that no further run would count](bugs/a-correction-for-a-season-that-had-ended.md)
- [A correction that 0.3.0 had dropped was called `counted`](bugs/a-correction-that-0.3.0-dropped.md)
- [A correction waited for its station into a new season](bugs/a-correction-waited-for-its-station-into-a-new-season.md)
- [A correction that 0.3.0 counted can be `unknown`](bugs/a-counted-correction-of-0.3.0-is-unknown.md)
- [A key that a crash kept out of `taken-keys` counted twice once the store was lost](bugs/a-crash-left-a-key-with-no-copy.md)
- [Damage to the last commit undid it in silence](bugs/a-damaged-last-commit.md)
- [A caller that died after the roll call shut its neighbours' cells](bugs/a-dead-caller-shut-its-cells.md)
- [A deaf relay promised a raise that it never heard](bugs/a-deaf-relay-promised-a-raise.md)
- [With no fence, a deaf rover took most of its neighbours' frames, and runs aborted](bugs/a-deaf-rover-took-its-neighbours-frames.md)
- [A deaf sender blocked every order](bugs/a-deaf-sender-blocked-every-order.md)
- [A run that the disk aborted had no reason](bugs/a-disks-abort-had-no-reason.md)
- [No run crossed from one floor to another far away](bugs/a-distant-floor-was-never-reached.md)
- [A `rekey` by root that failed barred every later epoch](bugs/a-failed-rekey-as-root-barred-epochs.md)
- [One failed sync and a restart destroyed the store](bugs/a-failed-sync-and-a-restart.md)
- [An announcement from a far guard took a third run](bugs/a-far-guard-wasted-a-turn.md)
- [A fault at a block's first slot could strike a block early](bugs/a-fault-struck-a-block-early.md)
- [A fence was laid for an exact survey, and built with a rough one](bugs/a-fence-was-laid-for-an-exact-survey.md)
- [`provision` took a first run just before the book's numbers end](bugs/a-first-run-near-the-last.md)
- [A fleet command was no transaction](bugs/a-fleet-command-was-no-transaction.md)
- [A flood in the gather or the spread lost the run](bugs/a-flood-in-a-crossing-lost-the-run.md)
- [An epoch that was forced with `--catch-up` split the fleet](bugs/a-forced-epoch-split-the-fleet.md)
- [A rover that had been parked was still heard for 1,500 m](bugs/a-freed-rover-kept-its-reach.md)
- [A new season's correction was dated in the old one](bugs/a-fresh-correction-was-backdated.md)
- [A station with a full disk stayed behind in its epoch](bugs/a-full-disk-missed-an-announced-epoch.md)
- [A run that filled its period gave the entry half the time of any other save](bugs/a-full-period-halved-the-entry-s-save.md)
- [A full stderr made commands panic](bugs/a-full-stderr-made-commands-panic.md)
- [A FUSE overlay hid that it wrote to memory](bugs/a-fuse-overlay-hid-its-memory.md)
- [A gap that opened in a loop after the naming excluded every rover behind it](bugs/a-gap-in-a-loop-after-the-naming.md)
- [A gateway trusted its restored state](bugs/a-gateway-trusted-its-restored-state.md)
- [A ground's points followed the rovers, and an audit kept an assumption to itself](bugs/a-ground-s-points-followed-the-rovers.md)
- [After an upgrade, a fleet waited for ever for rovers that it had retired](bugs/a-guessed-quorum-outlived-its-rovers.md)
- [A heartbeat failed a test](bugs/a-heartbeat-failed-a-test.md)
- [`check` passed breaches, and failed a sound record](bugs/a-judge-that-passed-breaches.md)
- [A keep-out in feet was read as metres](bugs/a-keep-out-in-feet-was-read-as-metres.md)
- [A key counted twice once its sender had forgotten it too](bugs/a-key-outlived-its-sender.md)
- [A killed rover forgot its endorsement](bugs/a-killed-rover-forgot-its-endorsement.md)
- [With no fence, a rover that missed a run never caught up a large state](bugs/a-large-state-was-never-fetched.md)
- [With no fence, an epoch that spread late cost a run](bugs/a-late-epoch-cost-a-run.md)
- [The sender of a late, shorter period told false aborts](bugs/a-late-epoch-s-sender-told-false-aborts.md)
- [A relay's catching up showed whether the rovers were there](bugs/a-late-relay-showed-that-rovers-were-away.md)
- [A run that was learned over 64 runs later was never streamed, nor were its orders](bugs/a-late-result-was-not-streamed.md)
- [A fleet that was late for a shorter period told false aborts](bugs/a-late-shorter-period-told-false-aborts.md)
- [A rover that started in a new season refused its own correction](bugs/a-late-starter-s-correction-was-refused.md)
- [A station that held a later epoch could not join the one that the fleet was in](bugs/a-later-epoch-barred-the-one-in-force.md)
- [A later epoch by hand gave replaced hardware the keys](bugs/a-later-epoch-let-replaced-hardware-in.md)
- [A lost reading was refused as `superseded` by an earlier one](bugs/a-later-reading-was-superseded.md)
- [A link survey cut the relays off from rovers](bugs/a-link-survey-cut-the-relays-off-from-rovers.md)
- [A rover that was away for long did not learn what it had missed](bugs/a-long-absence-lost-results.md)
- [A disk that failed for over 256 runs turned a void correction into a counted one](bugs/a-long-disk-failure-dropped-a-fate.md)
- [A long full disk lost results](bugs/a-long-full-disk-lost-results.md)
- [After a long outage, a calm run counted nobody](bugs/a-long-outage-emptied-a-run.md)
- [A real clock with no folder stopped listening too soon, or listened to one shard's stations](bugs/a-lost-clock-heard-the-wrong-stations.md)
- [A lost clock took its own guess for the time](bugs/a-lost-clock-saved-its-guess.md)
- [A lost correction that came again before its input was refused for good](bugs/a-lost-correction-came-before-its-input.md)
- [A lost correction was refused for good if its rover had been off for a day](bugs/a-lost-correction-waited-only-a-day.md)
- [A station that had lost a file of its epoch took no new one](bugs/a-lost-epoch-took-no-new-one.md)
- [An input that a replacement had called lost came back, and counted twice](bugs/a-lost-input-came-back-with-its-hardware.md)
- [After a lost store, a known key was taken with another amount](bugs/a-lost-key-took-another-amount.md)
- [A lost `taken-keys` did not get back the keys of earlier stores](bugs/a-lost-log-lost-earlier-stores-keys.md)
- [With `taken-keys` lost too, inputs that were plainly lost were `unknown`](bugs/a-lost-log-made-lost-inputs-unknown.md)
- [A lost reading was sent again over a newer one](bugs/a-lost-reading-overwrote-a-newer.md)
- [A lost store took its keys and its inputs' fates with it](bugs/a-lost-store-took-its-keys-and-fates.md)
- [Posts heard that a fixed station had lost its store](bugs/a-lost-store-was-heard.md)
- [An input that was marked as unsent counted twice](bugs/a-marked-input-counted-twice.md)
- [The mend of a lost epoch took another station's folder, and outlasted a later epoch](bugs/a-mend-takes-any-folder.md)
- [`plan --built` sent a mended relay back to the wrong place](bugs/a-mended-relay-was-sent-back.md)
- [A million keys held up the start after a lost store for minutes](bugs/a-million-keys-held-up-a-start.md)
- [A misled rover was not given its fresh ratchet](bugs/a-misled-rover-lost-its-fresh-ratchet.md)
- [A rover that missed the motion that first counted it was excluded from the next run](bugs/a-missed-first-motion-cost-a-run.md)
- [The model check did not repeat, and a breach that it found did not replay](bugs/a-model-check-that-did-not-repeat.md)
- [One bad cell made a move drop every stated width](bugs/a-move-dropped-stated-widths.md)
- [Poor surveys passed, and a move forgot which relays had none](bugs/a-move-forgot-its-unsurveyed-relays.md)
- [A repeated move gave every relay a new place, or freed none](bugs/a-move-uprooted-the-fence.md)
- [Relays that had not moved said that they had](bugs/a-moved-listener-spoiled-the-others-paths.md)
- [A relay that had been moved was still counted on](bugs/a-moved-relay-was-trusted.md)
- [A mute listener jammed the root](bugs/a-mute-listener-jammed-the-root.md)
- [A new fence lost the places that it gave to retired ids](bugs/a-new-fence-lost-its-retired-ids.md)
- [A new rover with a birthmark passed for one without](bugs/a-new-rover-with-a-birthmark-passed-for-one-without.md)
- [A new season took the wrong amount off a tally, and hid it](bugs/a-new-season-took-the-wrong-amount-off.md)
- [A repeat at an old image left a lost input `unknown`](bugs/a-note-at-an-old-image-left-an-input-unknown.md)
- [A notice exhausted the firmware's heap](bugs/a-notice-exhausted-the-firmware-s-heap.md)
- [The number of an epoch that 0.1.3 had made was given again](bugs/a-number-of-0.1.3-was-given-again.md)
- [A link that worked one way swallowed a stretch's entries](bugs/a-one-way-link-swallowed-entries.md)
- [A page that went bad under a running station made redb panic, and nobody was told](bugs/a-page-that-goes-bad-while-running.md)
- [Posts heard where a parked rover had stood](bugs/a-parked-rover-s-place-was-heard.md)
- [The spares of a parked rover rested while its algorithm overran](bugs/a-parked-rover-s-spares-rested.md)
- [A key that no row could have was `unsettled`](bugs/a-passed-over-key-was-unsettled.md)
- [A relay that was paused showed that an epoch had begun](bugs/a-paused-relay-showed-an-epoch.md)
- [A root that was paused named every spare as down](bugs/a-paused-root-named-every-spare.md)
- [With spares, a poll has no fixed number of frames](bugs/a-poll-has-no-fixed-number-of-frames.md)
- [A survey passed with a fix of "45 m (95%)"](bugs/a-poor-fix-with-a-confidence-passed.md)
- [New hardware whose epoch was put off dropped the inputs on its sound disk](bugs/a-postponed-replacement-dropped-its-inputs.md)
- [A queued correction loses its cover](bugs/a-queued-correction-lost-its-cover.md)
- [A receipt outgrew a request](bugs/a-receipt-outgrew-a-request.md)
- [A receiver's `Station ID` was taken for a relay's](bugs/a-receiver-s-station-was-taken-for-the-id.md)
- [An order with no key was still offered if its station died just after refusing it](bugs/a-refused-order-was-still-offered.md)
- [A rover that the channel refused had no deadlines](bugs/a-refused-rover-had-no-deadlines.md)
- [A station that the channel refused held the whole cluster](bugs/a-refused-station-held-the-cluster.md)
- [A reinstated rover was shut out by the next announcement](bugs/a-reinstated-rover-was-shut-out-again.md)
- [A relay stopped sending entries that no nearer relay had got](bugs/a-relay-gave-up-on-a-poor-link.md)
- [A relay said that it had no record of a run](bugs/a-relay-said-that-it-had-no-record.md)
- [A relay that lost power in mid-run bared the rovers near it](bugs/a-relay-that-lost-power-bared-rovers.md)
- [A folder that 0.4.0 had planned was refused for a stray end](bugs/a-released-folder-was-refused.md)
- [A request was judged before its key was looked up, or long before its run was chosen](bugs/a-repeat-did-not-get-its-first-answer.md)
- [On apertures, a repeated move dropped the rovers' ground](bugs/a-repeated-move-dropped-the-rovers-ground.md)
- [`submit` and `order` took the last of a repeated option, and dropped the rest](bugs/a-repeated-option-dropped-an-input.md)
- [`rekey` stopped a sound fleet with an epoch that could never commit](bugs/a-replacement-that-could-not-commit.md)
- [A run that was played twice showed where the rovers had been](bugs/a-replayed-run-maps-the-rovers.md)
- [A request lost its date on the way](bugs/a-request-lost-its-date.md)
- [A resend across a season ended `unknown`](bugs/a-resend-across-a-season-ended-unknown.md)
- [A resend has two dates, and three answers used the wrong one](bugs/a-resend-had-two-dates.md)
- [A restarted station read an old clock from its modem's line](bugs/a-restart-read-an-old-clock-from-the-line.md)
- [A rover that restarted late in a run said `too-few-rovers`, with a quorum heard](bugs/a-restarted-voter-said-too-few-rovers.md)
- [Firmware that restarted for every run, out of reach, erased no key](bugs/a-restarting-board-kept-its-keys.md)
- [A modem that kept restarting raised no alarm](bugs/a-restarting-modem-raised-no-alarm.md)
- [Putting back every store lost a retired rover's tally](bugs/a-restore-lost-a-retired-rover-s-tally.md)
- [A restore of the operator's folder was taken for a take-back](bugs/a-restore-was-taken-for-a-take-back.md)
- [A restored gateway counted a correction that it had refused](bugs/a-restored-gateway-undid-a-refusal.md)
- [A restored store lost its keys](bugs/a-restored-store-lost-its-keys.md)
- [`submit --receipt` gave up on a lost input if the store had been lost twice](bugs/a-resumed-input-was-dropped-after-two-lost-stores.md)
- [A retired relay's soundings were refused](bugs/a-retired-relay-s-soundings-were-refused.md)
- [A retired rover's id came back as a relay, and lost its tally](bugs/a-retired-rover-came-back-as-a-relay.md)
- [A rover that returned to an earlier epoch dropped an input, or crashed](bugs/a-return-dropped-an-input.md)
- [A right clock was doubted after a pause, and a step of one run was followed](bugs/a-right-clock-was-doubted-and-a-wrong-one-followed.md)
- [On the real clock a rover erased its keys one run late](bugs/a-rover-erased-its-keys-a-run-late.md)
- [A rover that had missed an epoch said `pending` past the deadline](bugs/a-rover-that-missed-an-epoch-stayed-pending.md)
- [A rover that ran on as its own replacement called a counted input lost](bugs/a-rover-that-was-its-own-replacement.md)
- [A rover that lacked the book gave a false reason for an abort](bugs/a-rover-with-no-book-gave-a-false-reason.md)
- [A row forgot which start wrote it, and did not show a resend](bugs/a-row-forgot-who-wrote-it.md)
- [A row that was commented out was read as data](bugs/a-row-that-was-commented-out-was-read.md)
- [A run alone names no input, just after a restart](bugs/a-run-alone-names-no-input.md)
- [A run rested on five relays that were named at its start](bugs/a-run-rested-on-its-committee.md)
- [A run was lost if the roots of both its attempts died in it](bugs/a-run-was-lost-with-both-its-roots.md)
- [A season that 0.3.0 had begun was given again](bugs/a-season-of-0.3.0-was-given-again.md)
- [A rover that aborts a season's first run says that it heard no rovers](bugs/a-season-s-first-run-hears-no-rovers.md)
- [An input of a season that 0.3.0 closed was called `counted` by a run of the next](bugs/a-season-that-0.3.0-closed.md)
- [A second connection erased the gateway's session](bugs/a-second-connection-erased-the-session.md)
- [A second survey in the field forgot the errands of the first](bugs/a-second-survey-forgot-its-errands.md)
- [A second theft passed for a repeat](bugs/a-second-theft-passed-for-a-repeat.md)
- [An input was `unknown` if its store was lost after a return to another wrong time](bugs/a-second-wrong-clock-left-a-fate-unknown.md)
- [A short outage of the broker refused a new process's correction](bugs/a-short-outage-refused-a-correction.md)
- [A fence with a short period could no longer change its timing](bugs/a-short-period-had-no-room-for-an-epoch.md)
- [A rover that was to be shut out called sound announcements damaged](bugs/a-shut-out-rover-called-announcements-damaged.md)
- [A station that was shut out never heard that the epoch was taken back](bugs/a-shut-out-station-never-heard-of-a-take-back.md)
- [A station that planned no more runs kept its last schedule's key](bugs/a-silent-station-kept-its-last-schedule.md)
- [A skipped number made a sound station seem cut off](bugs/a-skipped-number-made-a-station-seem-cut-off.md)
- [A run that a station was away for ran the algorithm under its lock](bugs/a-skipped-run-called-the-algorithm.md)
- [A rover that slept between runs forgot asks and alarms](bugs/a-sleeper-forgot-asks-and-alarms.md)
- [A rover that slept between runs never learned a result from before an abort](bugs/a-sleeper-never-learned-past-an-abort.md)
- [A sleeper's receipts filled the book](bugs/a-sleeper-s-receipts-filled-the-book.md)
- [A sleeper that had missed a change of timing was not told to stay awake](bugs/a-sleeper-slept-through-its-search.md)
- [A station that slept between runs never erased its keys again](bugs/a-sleeping-station-kept-its-old-keys.md)
- [A slow algorithm held up every client, and SIGTERM](bugs/a-slow-algorithm-held-up-clients.md)
- [A slow algorithm could silence an epoch's first run](bugs/a-slow-algorithm-silenced-an-epoch-s-first-run.md)
- [A slow disk made an outcome late](bugs/a-slow-disk-makes-an-outcome-late.md)
- [A fleet that has lost most stores stalls if its book takes over a run to hand back](bugs/a-slow-hand-back-after-many-lost-stores.md)
- [A client's read from a slow disk held up a vote](bugs/a-slow-read-held-up-a-vote.md)
- [New hardware began an epoch that was cancelled](bugs/a-spare-began-a-cancelled-epoch.md)
- [On apertures, a rover with a stale fix jams its neighbours](bugs/a-stale-fix-jams-its-neighbours.md)
- [A start did not sync a later epoch's identity, and missed an epoch that came while it started](bugs/a-start-missed-its-own-folder.md)
- [A station chose its next epoch by several rules, which disagreed](bugs/a-station-chose-its-next-epoch-by-several-rules.md)
- [A station did not start on a read-only folder, and never made a removed socket again](bugs/a-station-could-lose-its-socket.md)
- [A station ended when the system had no thread to give](bugs/a-station-ended-for-want-of-a-thread.md)
- [A station that could not answer hid its saved results](bugs/a-station-that-could-not-answer-hid-its-results.md)
- [A station that was off for two epochs by hand never got on the air](bugs/a-station-two-epochs-behind-never-attached.md)
- [A step of the clock of under 150 s was believed](bugs/a-step-of-under-150-s-was-believed.md)
- [Rovers that were given an epoch while stopped counted toward no quorum](bugs/a-stopped-rover-got-no-mark.md)
- [On the virtual clock, a stopped station refused a true take-back](bugs/a-stopped-station-refused-a-true-take-back.md)
- [`rekey` took a stopped station's last run for the present](bugs/a-stopped-station-took-a-past-run.md)
- [A store in memory was acknowledged as saved](bugs/a-store-in-memory-was-acknowledged.md)
- [A store that was lost after its hardware came back left counted inputs `unknown`](bugs/a-store-lost-after-the-return-forgets-fates.md)
- [An input was `unknown` if its store was lost before a wrong clock was right again](bugs/a-store-lost-on-a-wrong-clock.md)
- [A power cut could put an older file back under the store's name](bugs/a-store-s-name-that-was-not-synced.md)
- [A rover that had missed an epoch opened that epoch's earlier runs](bugs/a-stray-rover-opened-earlier-runs.md)
- [A rover out of reach that slept through runs, or ran the firmware, never erased its keys](bugs/a-stray-sleeper-kept-its-keys.md)
- [An announcement that superseded another did not leave its rover](bugs/a-superseding-announcement-stayed-at-its-rover.md)
- [An epoch that superseded a waiting one shared the air with the epoch in force](bugs/a-superseding-epoch-shared-air-with-the-one-in-force.md)
- [A survey that left relays out passed for a whole one](bugs/a-survey-that-left-relays-out.md)
- [A survey was trusted though its file showed that it was poor](bugs/a-survey-that-showed-its-own-error.md)
- [A survey was rounded beyond its bound](bugs/a-survey-was-rounded-beyond-its-bound.md)
- [`plan --built` took a survey for exact](bugs/a-survey-was-taken-for-exact.md)
- [The take-back of a longer period could start inside the run before it](bugs/a-take-back-cut-into-the-run-before.md)
- [Taking an epoch back dropped the inputs to its fields, and the tallies of its rovers](bugs/a-take-back-dropped-inputs.md)
- [The take-back that `rekey` asked for was refused too](bugs/a-take-back-followed-a-refused-epoch.md)
- [Taking an epoch back forgot it, though stations could still begin it](bugs/a-take-back-forgot-the-epoch.md)
- [A take-back shared the air with the epoch in force](bugs/a-take-back-shared-air-with-the-begun-epoch.md)
- [A take-back with the same period can start inside the run before it](bugs/a-take-back-with-the-same-period-cuts-in.md)
- [A test of the real clock gave the machine 50 ms to play a run](bugs/a-test-gave-the-machine-50-ms.md)
- [A test of epochs outran a station that the channel had refused](bugs/a-test-outran-a-refused-station.md)
- [A theft was refused beside a waiting epoch, lost it, or brought it forward](bugs/a-theft-beside-a-waiting-epoch.md)
- [A theft could be undone, or never take force](bugs/a-theft-could-be-undone.md)
- [`fleet stolen` returned too soon at some stations](bugs/a-theft-did-not-wait-at-some-stations.md)
- [A theft sent changes that nobody had asked for](bugs/a-theft-sent-changes-that-nobody-asked-for.md)
- [A third machine called an input counted that the first had taken out of reach](bugs/a-third-machine-counted-a-shut-out-input.md)
- [A torn header closed the flash store](bugs/a-torn-header-closed-the-flash-store.md)
- [A visitor never learned an old result](bugs/a-visitor-never-learned-an-old-result.md)
- [A rover that came to a fence for single runs never learned older results](bugs/a-visitor-never-learned-older-results.md)
- [A wait for an input never ended at hardware that was shut out](bugs/a-wait-for-an-input-outlasted-its-hardware.md)
- [`order --wait` never ended at hardware that was shut out](bugs/a-wait-for-an-order-outlived-its-sender.md)
- [A waiting spare said that it was retired or replaced](bugs/a-waiting-spare-was-called-retired.md)
- [A guard with a poor antenna split a run between two motions](bugs/a-weak-guard-split-the-motion.md)
- [A relay with a poor antenna kept the entries beyond it from the root](bugs/a-weak-relay-dammed-the-gather.md)
- [An order that never arrived held up every other](bugs/a-weak-sender-blocked-all-orders.md)
- [With no fence, wide readings fitted no frame and every run aborted](bugs/a-wide-entry-fitted-no-frame.md)
- [A wider tenure filled the firmware's heap](bugs/a-wider-tenure-filled-the-firmware-s-heap.md)
- [The stand-in's `wipe` also took the log](bugs/a-wipe-also-took-the-log.md)
- [A withdrawal swallowed a later order with the same key](bugs/a-withdrawal-swallowed-a-later-order.md)
- [A withdrawn order came back](bugs/a-withdrawn-order-came-back.md)
- [One run on a wrong clock expired every order that had a last run](bugs/a-wrong-clock-expired-orders.md)
- [After a wrong clock, a rover asked for every result](bugs/a-wrong-clock-made-a-rover-ask-for-all.md)
- [Events and exports kept to a wrong clock that the station had taken back](bugs/a-wrong-clock-outlived-its-going-back.md)
- [A station could not return from two epochs, or from one whose new field had an input](bugs/a-wrong-reading-began-two-epochs.md)
- [One wrong reading of the clock still erased a few keys, or a whole epoch](bugs/a-wrong-reading-ended-an-epoch.md)
- [A wrong time erased the firmware's results](bugs/a-wrong-time-erased-the-firmware-s-results.md)
- [Alarms that the log never had](bugs/alarms-that-the-log-never-had.md)
- [After an upgrade from 0.1.3, `season_sum` had an input that no run had counted](bugs/an-aborted-entry-counted-after-an-upgrade.md)
- [The alarm about decoys outlived the epoch that cured it](bugs/an-alarm-outlived-its-epoch.md)
- [A run that the algorithm aborted had no reason in its report](bugs/an-algorithms-abort-had-no-reason.md)
- [An announcement that was given to a spare did not reach the fleet in time](bugs/an-announcement-at-a-spare-was-late.md)
- [The first run that `rekey` named was too early on a thinned fence](bugs/an-announcement-came-too-late.md)
- [`rekey` had a rover pass on an announcement, though it could reach no other station](bugs/an-announcement-entered-at-a-stranded-rover.md)
- [An announcement stayed at its rover while others were under way](bugs/an-announcement-stayed-at-its-rover.md)
- [The fence of an area followed the rovers](bugs/an-area-s-fence-followed-the-rovers.md)
- [The audit gave passes that it had not earned](bugs/an-audit-that-passed-unearned.md)
- [Posts could hear that an epoch had begun](bugs/an-epoch-s-first-run-was-heard.md)
- [An epoch that was put off began all the same](bugs/an-epoch-that-was-put-off-began.md)
- [On a short period an epoch's first run had no plans, and aborted](bugs/an-epochs-first-run-had-no-plans.md)
- [An erased draft shaped later epochs](bugs/an-erased-draft-shaped-later-epochs.md)
- [The spare of an erased epoch took the true rover's seat](bugs/an-erased-epoch-s-spare-took-the-seat.md)
- [An erased round by hand barred a theft, and the command exited 0](bugs/an-erased-round-by-hand-barred-a-theft-unseen.md)
- [An export had aborted runs under skipped numbers](bugs/an-export-had-aborts-under-skipped-numbers.md)
- [An export took its names from a relay](bugs/an-export-took-its-names-from-a-relay.md)
- [An image of a machine sent an order again that had been delivered](bugs/an-image-sent-a-delivered-order-again.md)
- [An inbox told orders falsely](bugs/an-inbox-told-orders-falsely.md)
- [A store that two machines ran on counted its inputs twice](bugs/an-inherited-store-counted-twice.md)
- [An input that a restored store took could be dropped, and called counted](bugs/an-input-after-a-restore-was-dropped.md)
- [An input from before its season's first commit was `unknown` after a lost log](bugs/an-input-before-a-season-s-first-commit-was-unknown.md)
- [An input of 0.3.0 is `unknown` after a lost store](bugs/an-input-of-0.3.0-is-unknown-after-a-lost-store.md)
- [An input that returning hardware had kept under 0.6.0 was dropped at its next return, and called counted](bugs/an-input-that-0.6.0-kept-was-dropped-unseen.md)
- [An old disk was told by its totals](bugs/an-old-disk-was-told-by-its-totals.md)
- [An old operator's folder began a second chain](bugs/an-old-operator-folder-began-a-second-chain.md)
- [An old result stayed retained](bugs/an-old-result-stayed-retained.md)
- [An old season's input was called counted in the new one](bugs/an-old-season-s-input-was-named-in-the-new.md)
- [After the relays lost power, an older book took the parcels from the newest](bugs/an-older-book-took-the-parcels.md)
- [A theft from an older folder sent an edit of its scenario](bugs/an-older-folder-s-theft-sent-an-edit.md)
- [`--key` with no value took the next option for the key](bugs/an-option-was-taken-for-a-key.md)
- [An order was told as `expired`, and then as `withdrawn`](bugs/an-order-expired-and-was-then-withdrawn.md)
- [An order that was lost in mid-run came after its countermand](bugs/an-order-lost-in-mid-run-overtook-a-later-one.md)
- [An order missed an epoch's first run](bugs/an-order-missed-an-epoch-s-first-run.md)
- [An order that was given on a stalled clock was backdated](bugs/an-order-on-a-stalled-clock-was-backdated.md)
- [An order through MQTT had no last word at hardware that was shut out](bugs/an-order-through-mqtt-had-no-last-word.md)
- [An order for a rover that came for one run at a time ended `expired`](bugs/an-order-to-a-sleeper-was-never-confirmed.md)
- [An order to a rover that only a taken-back epoch had crashed its sender in every run](bugs/an-order-to-a-taken-back-rover.md)
- [A rover that overflowed as it recovered stayed out for good](bugs/an-overflow-could-not-be-corrected.md)
- [A key counted twice if the own entry outlived `taken-keys`](bugs/an-own-entry-with-no-log-hid-a-twin.md)
- [A rover that had missed a season corrected the next one](bugs/an-unaware-rover-corrected-the-next-season.md)
- [Posts heard a slow algorithm in a parked rover's powers](bugs/an-understudy-forgot-a-run-s-measurements.md)
- [An unproven clock left inputs `unknown`, and a wrong one counted them twice](bugs/an-unproven-clock-left-inputs-unknown.md)
- [A recovery that no client saw made a waiting client's input `unknown`](bugs/an-unseen-recovery-hid-a-fate.md)
- [A queue that was never sent ended `unknown`](bugs/an-unsent-queue-ended-unknown.md)
- [After a lost store, an unanswered input that it never took was `unknown`](bugs/an-untaken-input-was-unknown.md)
- [An upgrade and a lost store turned a commit into an abort](bugs/an-upgrade-and-a-lost-store-turned-a-commit-into-an-abort.md)
- [An upgrade took relays over Europe's duty limit](bugs/an-upgrade-crossed-a-duty-limit.md)
- [An upgrade doubled an old fence's period](bugs/an-upgrade-doubled-an-old-fence-s-period.md)
- [A fenced station of 0.3.0 did not start if its run had outgrown its period](bugs/an-upgraded-fence-did-not-start.md)
- [An upgraded gateway dated its queue at run 0](bugs/an-upgraded-gateway-dropped-its-queue.md)
- [Old announcement keys stayed on the stack of a station that had started while shut out](bugs/announcement-keys-stayed-on-the-stack.md)
- [A rover that had missed a run aborted the next while an announcement travelled](bugs/announcements-crowded-out-the-state.md)
- [Orders that had arrived were called expired](bugs/arrived-orders-were-called-expired.md)
- [`audit` panicked on a fleet that had changed](bugs/audit-numbered-retired-ids.md)
- [Batteries misled the crew](bugs/batteries-misled-the-crew.md)
- [A book of an epoch that had gone on by itself could stand for a later epoch's](bugs/books-compared-by-run-alone.md)
- [A fence that was built in pieces got no report](bugs/broken-fence-no-report.md)
- [`plan --built` gave no spares to a relay that the crew had added](bugs/built-gave-no-spares.md)
- [A camp with one cell, or whose listener died, lost members](bugs/camps-that-run-out-of-contests.md)
- [A change of epoch swapped nodes during a write, and lost what clients had been told](bugs/change-of-epoch-swapped-nodes-during-a-write.md)
- [The real clock lost its beat at every restart and every new period](bugs/channel-lost-the-beat.md)
- [The judges excused a third start, and had blind spots](bugs/check-excused-a-third-start.md)
- [`check` failed a sound record that spans an epoch with another length of run](bugs/check-failed-a-new-length-of-run.md)
- [`check` called sound results wrong after an epoch](bugs/check-knew-one-roster.md)
- [`check` passed an order that was called delivered to a rover that was down](bugs/check-passed-a-delivery-to-a-dead-rover.md)
- [`check` passed a record whose events were gone](bugs/check-passed-an-emptied-record.md)
- [`check` passed records with breaches](bugs/check-passed-breaches.md)
- [A motion that just fitted with no claim granted none, run after run](bugs/claim-put-off-for-good.md)
- [Clients took the store's descriptors, and the API's thread](bugs/clients-starved-the-api-and-the-store.md)
- [Clients that had hung up kept their places, and pushed live ones out](bugs/clients-that-had-gone-kept-their-places.md)
- [`cluster` hung on a stopped station, and Ctrl-C could leave out a run that had ended](bugs/cluster-did-not-end-with-a-whole-record.md)
- [On `802.15.4`, one relay that was down left rovers with no cell](bugs/coarse-steps-left-no-spare-guard.md)
- [`submit` gave up at once on a station that was restarting](bugs/commands-gave-up-at-once.md)
- [Copies of a folder could give a run two results, or displace a counted tally unreported](bugs/copies-of-a-folder.md)
- [Corrections took from the next season when their rover had missed a commit or an epoch](bugs/corrections-crossed-a-season-that-their-rover-missed.md)
- [`counted` named a run of another log](bugs/counted-named-another-log-s-run.md)
- [`counted` was said with no proof](bugs/counted-without-proof.md)
- [Relays that were still in their crates stopped every run](bugs/crated-relays-stopped-every-run.md)
- [Rovers that were still switched off kept an order to all from being delivered](bugs/crated-rovers-kept-an-order-undelivered.md)
- [An outline that crossed itself was turned inside out](bugs/crossed-outlines.md)
- [Decoys could not become relays](bugs/decoys-could-not-become-relays.md)
- [A coordinator that had been deposed got its seat back](bugs/deposed-coordinator.md)
- [`dropped --key` failed when it was repeated](bugs/dropped-failed-when-repeated.md)
- [Two copies of a new folder that entered equal values passed for one](bugs/equal-copies-of-a-new-folder.md)
- [Errors and logs quoted secrets](bugs/errors-and-logs-quoted-secrets.md)
- [Once its oldest keys had expired, a rover called a lost input `unknown`](bugs/expired-keys-made-a-lost-input-unknown.md)
- [An export had a row for every run before the fleet's first](bugs/export-had-rows-before-the-first-run.md)
- [A table left out what the station could not show yet, or could not vouch for](bugs/export-hid-pending-and-stale.md)
- [A shape in another frame, or with a stray point, was taken as it stood](bugs/far-and-stray-shapes.md)
- [After a lost store, one void correction made every earlier fate unknown](bugs/fates-that-an-own-entry-could-not-tell.md)
- [Feet, a cell split in every row, and a stray last point were read as they stood](bugs/feet-and-split-cells.md)
- [`provision` took fences that were known to leak](bugs/fences-that-leak-were-provisioned.md)
- [Runs with too few rovers said `fetching-book` for ever](bugs/fetching-book-with-no-quorum.md)
- [Sound degrees were refused, and three small things were dropped in silence](bugs/files-saved-otherwise.md)
- [A run that was followed could count though nobody ever told its result](bugs/followed-run-never-learned.md)
- [Going back after a wrong clock put inputs in the wrong run](bugs/going-back-misplaced-inputs.md)
- [gpsd's reports named the wrong second, or none](bugs/gpsd-named-the-wrong-second-or-none.md)
- [The error for a GPX file in an undeclared encoding named no cause](bugs/gpx-error-named-no-cause.md)
- [One relay that was down silenced rovers on the quorum's side](bugs/guards-beyond-a-break-were-unknown.md)
- [A fleet stopped for good at its 38th replacement](bugs/handovers-filled-the-motion.md)
- [Hardware that came back with no restart took a key that its replacement had counted](bugs/hardware-that-never-stopped-took-an-unanswered-key.md)
- [`inbox` listed an older order last, and an expired one as live](bugs/inbox-order-and-age.md)
- [Inputs that cancelled made an old image look sound, and one that had counted was called lost](bugs/inputs-that-cancel-hid-an-old-image.md)
- [The guards between two floors were always called down](bugs/joining-guards-were-called-down.md)
- [Keys could reach swap](bugs/keys-could-reach-swap.md)
- [Keys on exFAT were open to all](bugs/keys-on-exfat-were-open.md)
- [Any waypoint whose name began with "new" became a relay](bugs/landmark-becomes-relay.md)
- [Late readings made a right clock seem to leap](bugs/late-readings-made-a-right-clock-leap.md)
- [A station whose readings have all been late doubted the first timely one](bugs/late-readings-since-the-start.md)
- [Stations that came back late from an old epoch multiplied the real clock's run](bugs/late-stations-multiplied-the-run.md)
- [Less margin against deaf posts laid more relays](bugs/less-margin-laid-more-relays.md)
- [The live page and the run reports said what was false](bugs/live-page-said-what-was-false.md)
- [A rover that was long away never learned the oldest of many long results](bugs/long-results-were-forgotten-first.md)
- [Longer phases outran the deadline that 0.5.0 had noted](bugs/longer-phases-outran-a-noted-deadline.md)
- [Longer phases ran into the air of an epoch that 0.5.0 had placed](bugs/longer-phases-overlapped-the-next-epoch.md)
- [Rovers that had lost their stores counted toward a quorum, and so undid committed runs](bugs/lost-disks-count-toward-a-quorum.md)
- [`lost` licensed a second count](bugs/lost-licensed-a-second-count.md)
- [Relays that lost power showed rovers that had left the floor](bugs/lost-power-added-up.md)
- [`order --to '#5'` was refused as ambiguous when a rover was named "#5"](bugs/marked-id-taken-for-a-name.md)
- [On a fence, missed results were still unlearned after 20 calm runs](bugs/missed-results-came-slowly.md)
- [Missed results expired on their way to a rover](bugs/missed-results-expired-on-their-way.md)
- [A rover on a fence could fail to learn a result that it had missed](bugs/missed-results-on-a-fence.md)
- [The modem's driver took it on trust that the modem had the timing, and that its last reading was the time](bugs/modem-line-taken-on-trust.md)
- [Inputs ended `unknown` where the truth could be known](bugs/needless-unknowns.md)
- [New hardware said `waiting` of a lost input until a run after the first question](bugs/new-hardware-says-waiting-once-more.md)
- [New hardware spread an epoch that `rekey` had refused](bugs/new-hardware-spread-a-refused-epoch.md)
- [New hardware that took over a row said that its disk had been wiped](bugs/new-hardware-was-called-wiped.md)
- [The readers' new rules misread three kinds of file, and refused two that were sound](bugs/new-rules-of-the-readers-overshot.md)
- [News had no time to go round a gap in a fence that was still whole](bugs/news-had-no-time-to-go-round-a-gap.md)
- [`/v1/runs/next` blamed the clock for a full disk](bugs/next-run-blamed-the-clock-for-the-disk.md)
- [A rover could not catch up with the epoch in force once it held that epoch's take-back](bugs/no-catching-up-with-a-taken-back-epoch.md)
- [A run had no room for memos that every rover fills](bugs/no-room-for-memos.md)
- [Old parcels crowded the rows out of the gather](bugs/old-parcels-crowded-out-the-rows.md)
- [`result` said of an old census that it had no members, once rovers were retired](bugs/old-result-judged-by-todays-roster.md)
- [One correction blocked `dropped --resend`](bugs/one-correction-blocked-dropped.md)
- [Returning hardware called its replacement's input lost, if it had the same key for the same run](bugs/one-key-for-one-run-on-two-machines.md)
- [One relay that failed after the naming kept every entry beyond it from the root](bugs/one-relay-dams-the-gather.md)
- [The theft of one particular rover changed the length of a run](bugs/one-rover-s-theft-was-heard.md)
- [One wrong reading of the clock kept a station out for days, and a new epoch did not cure it](bugs/one-wrong-reading-kept-a-station-out-for-days.md)
- [An order's key was taken again with another last run, which was ignored](bugs/order-key-took-another-last-run.md)
- [An order that was sent again could pass for a new one](bugs/order-sent-again-was-another.md)
- [An order's status showed a commit before the deadline, and a withdrawn order opened again](bugs/order-told-a-commit-early.md)
- [A fleet with only `orders` was refused](bugs/orders-alone-were-refused.md)
- [Orders kept entries from the root, and a large state took hours to hand back](bugs/orders-crowd-out-entries.md)
- [Orders were not served longest waiting first, and those to a deaf rover blocked the rest](bugs/orders-not-in-turn.md)
- [`inbox` listed a rover's orders of one period in the wrong order](bugs/orders-of-one-period-had-no-order.md)
- [Orders waited for ever for their cell's parcels](bugs/orders-waited-for-a-cells-parcels.md)
- [Orders went in every other run while an announcement spread](bugs/orders-waited-for-an-announcement.md)
- [A motion put orders off although it had room for them](bugs/orders-waited-while-a-motion-had-room.md)
- [`own-entry` went backward, or lacked the entry that a run had counted](bugs/own-entry-went-backward.md)
- [Where powers add, posts heard who sent an order, and that a run was lost](bugs/parcels-showed-orders-and-lost-runs.md)
- [`--park 7` parked whichever of id 7 and the name 7 came first](bugs/park-takes-wrong-rover.md)
- [A long `floor` with a fifth of its frames lost aborted half of its runs](bugs/phases-too-short-for-poor-links.md)
- [`plan --algorithms` cut a name at its commas](bugs/plan-cut-an-algorithm-at-its-commas.md)
- [`plan` understated a rover's listening on a slow radio](bugs/plan-halved-a-slow-radio-s-spread.md)
- [`plan` took minutes where powers add](bugs/plan-took-minutes-where-powers-add.md)
- [`plan` understated a rover's energy, and two duties](bugs/plan-understated-energy-and-duty.md)
- [Planning a folder again dropped its polygons and its span of power](bugs/planning-again-forgets.md)
- [Runs that the fleet had played were called skipped](bugs/played-runs-were-called-skipped.md)
- [Several polygons were read as one, and a walked outline as its landmarks](bugs/polygons-run-together.md)
- [Posts heard an added rover retire](bugs/posts-heard-an-added-rover-retire.md)
- [Posts in hollows heard rovers, on ground that was known to be rough](bugs/posts-in-hollows-heard-rovers.md)
- [Private files followed the umask](bugs/private-files-followed-the-umask.md)
- [`check` held later epochs to what the first one's fence could serve](bugs/progress-was-owed-by-the-first-epoch.md)
- [`provision` made a fleet that could not be fielded, without a word](bugs/provision-said-nothing-of-radio-or-survey.md)
- [`provision` signed a statistic of `priority` that every station refused](bugs/provision-signed-what-stations-refuse.md)
- [`provision` was silent on a fence that would not serve or hide](bugs/provision-was-silent-on-a-fence-that-fails.md)
- [Some reference systems were converted to a place far away](bugs/reference-systems.md)
- [`rekey` judged a take-back by an epoch that had ended, and named that one](bugs/rekey-judged-time-by-an-ended-epoch.md)
- [`rekey` emptied `names.json`, or left it to root](bugs/rekey-spoiled-the-names.md)
- [`relays_down` left out a dead relay whose neighbours were cut off](bugs/relays-down-misses-a-dead-relay.md)
- [Replaced hardware got the folder of its id, once that was reinstated](bugs/replaced-hardware-got-a-reinstated-folder.md)
- [`rekey` gave replaced hardware the folder of its replacement](bugs/replaced-hardware-got-the-new-keys.md)
- [A rover that was out of reach took no input after 256 restarts](bugs/restarts-out-of-reach-stopped-input.md)
- [A restored majority had the channel play committed runs again, and a channel with no folder could stay behind for ever](bugs/restored-majority-played-runs-again.md)
- [A result nested 124 deep committed, and then no page of reports could be read](bugs/result-too-deep-for-a-page.md)
- [A resumed delivery took its own receipt for the station's word](bugs/resumed-delivery-trusted-its-receipt.md)
- [Retired relays kept the rovers off the channel](bugs/retired-relays-held-the-channel.md)
- [The rate of frames in a hole told how many rovers were retired](bugs/retired-rovers-change-the-rate.md)
- [Retired spares lengthen a run](bugs/retired-spares-lengthen-a-run.md)
- [Hardware that came back with no store called a counted input lost](bugs/returning-hardware-called-a-counted-input-lost.md)
- [Hardware that came back chose the wrong one of two readings](bugs/returning-hardware-chose-the-wrong-reading.md)
- [When a `--replace` was taken back, the earlier hardware dropped the inputs on its sound disk](bugs/returning-hardware-dropped-its-inputs.md)
- [Hardware that came back called the other's input counted in a run of the next season](bugs/returning-hardware-named-a-run-of-the-next-season.md)
- [Hardware that comes back revived an older reading](bugs/returning-hardware-revives-an-older-reading.md)
- [Hardware that came back voided corrections as if a season had closed](bugs/returning-hardware-voided-corrections.md)
- [Hardware that came back was taken for new, and put off inputs that were settled](bugs/returning-hardware-was-taken-for-new.md)
- [Hardware that came back judged a key by its own taking alone](bugs/returning-hardware-went-by-its-own-taking-of-a-key.md)
- [`plan --built` moved relays to their rounded degrees](bugs/rounded-degrees-moved-a-relay.md)
- [After the relays restarted, a camp handed back one old result a run](bugs/rovers-handed-back-one-result-a-run.md)
- [The rows did not add up to `season_sum`](bugs/rows-did-not-add-up-to-the-season.md)
- [The rows gave readings one too high](bugs/rows-gave-readings-one-too-high.md)
- [Run 4,294,967,295 committed with no members](bugs/run-number-wraps-in-a-row.md)
- [A cell's seats and its polls were counted apart, which showed a depot and lost votes](bugs/seats-that-are-not-polled.md)
- [Rovers on floor that was proved served were never counted](bugs/served-floor-at-a-junction-was-dead.md)
- [One message from a shard made the channel panic](bugs/shard-message-killed-the-channel.md)
- [With three shards and a partial cut, posts could record rovers without their covers](bugs/shard-taped-rovers-without-covers.md)
- [Shards waited for each other for good](bugs/shards-waited-for-each-other.md)
- [Shards with one rover each did not find a lost time](bugs/shards-with-one-rover-each-stayed-lost.md)
- [`fits_radio` was true for a radio that reaches half of the range](bugs/short-radio-fits.md)
- [Shredding the folder of one epoch wiped the history in every folder](bugs/shredding-a-folder-wiped-the-history.md)
- [Hardware that was shut out kept its replacement off the channel](bugs/shut-out-hardware-kept-its-seat.md)
- [`sites` outgrew the room for its state, in a fleet and in `check`](bugs/sites-state-and-its-room.md)
- [Skipped run numbers were counted as runs](bugs/skipped-run-numbers-were-counted-as-runs.md)
- [Sound outlines and grounds were refused, and one that was named by side was cut in two](bugs/sound-outlines-were-refused.md)
- [`plan` and `audit` refused sound requests, and passed an unsound one](bugs/sound-plans-refused-and-unsound-ones-passed.md)
- [Spares hid their relay on the map](bugs/spares-hid-their-relay-on-the-map.md)
- [Spares fell silent while an algorithm overran, which showed an input](bugs/spares-showed-a-slow-algorithm.md)
- [A survey's corrected metres were dropped for its stale degrees](bugs/stale-degrees-win.md)
- [States went back when every voter lost a committed run](bugs/states-went-back-with-a-lost-run.md)
- [Stations doubted a clock that had been moved up for a longer period](bugs/stations-doubted-a-moved-up-clock.md)
- [The status told of a commit before its deadline](bugs/status-told-a-commit-early.md)
- [Stores that were lost between two epochs stopped the fleet](bugs/stores-lost-between-two-epochs-stopped-the-fleet.md)
- [Stations that had missed an epoch never caught up](bugs/stragglers-never-caught-up.md)
- [`submit` could end with its input saved and no way to go on with it](bugs/submit-could-not-be-followed.md)
- [`submit --key` and the Rust client forgot their keys](bugs/submit-forgot-its-keys.md)
- [Taking back a change of the period made the fleet's time leap](bugs/taking-back-a-period-made-time-leap.md)
- [The audit counted on spares that could not be at work](bugs/the-audit-counted-on-silent-spares.md)
- [The audit's model counted spares as rovers](bugs/the-audit-counted-spares-as-rovers.md)
- [The audit passed two meshes that one run told apart](bugs/the-audit-passed-a-blocked-relay-link.md)
- [The audit passed turns that it had not played](bugs/the-audit-passed-turns-that-it-had-not-played.md)
- [The command that `search` gave to replay a seed played another history](bugs/the-command-to-replay-lost-its-flags.md)
- [On poor links the count brought barely a quorum to the centre](bugs/the-count-dropped-votes-on-poor-links.md)
- [The firmware could not start after many orders](bugs/the-firmware-could-not-start-after-orders.md)
- [The firmware counted an expired key again](bugs/the-firmware-counted-an-expired-key-again.md)
- [The firmware denied a commit after a restart](bugs/the-firmware-denied-a-commit.md)
- [The firmware dropped lines in silence](bugs/the-firmware-dropped-lines.md)
- [The firmware ran out of heap at a new epoch](bugs/the-firmware-ran-out-of-heap-at-a-new-epoch.md)
- [The firmware stayed shut out after a take-back](bugs/the-firmware-stayed-shut-out.md)
- [The gateway believed the broker's acknowledgements](bugs/the-gateway-believed-acknowledgements.md)
- [The gateway's queue lost its order and its dates](bugs/the-gateway-s-queue-lost-its-order.md)
- [The gateway's test messages harmed base camp](bugs/the-gateway-s-tests-harmed-base-camp.md)
- [The gateway's words misled](bugs/the-gateway-s-words-misled.md)
- [`check` took a relay that had lost its disk for a rover](bugs/the-judge-took-a-wiped-relay-for-a-rover.md)
- [On the real clock, `cluster` left out the stations whose outcomes came late](bugs/the-launcher-left-out-late-outcomes.md)
- [The live page ended by saying that the posts heard nothing](bugs/the-live-page-ended-with-nothing-heard.md)
- [The live page lost clicks, and painted live relays dead](bugs/the-live-page-lost-clicks-and-misnamed-relays.md)
- [The live page's test raced its faults](bugs/the-live-page-s-test-raced-its-faults.md)
- [The log of keys lost a key, kept the wrong taking of one, or kept a rover from starting](bugs/the-log-of-keys-missed-some.md)
- [The test of memory measured a smaller build than users get](bugs/the-memory-test-measured-a-smaller-build.md)
- [The model check took a settled book for a second motion](bugs/the-model-took-a-settled-book-for-a-motion.md)
- [The manual's table of modems was stale](bugs/the-modem-table-was-stale.md)
- [The MQTT client kept no notes](bugs/the-mqtt-client-kept-no-notes.md)
- [The order of a tap's rows named the mesh](bugs/the-order-of-a-tap-s-rows.md)
- [Hardware that was about to be replaced called its successor's input lost](bugs/the-original-called-a-spare-s-input-lost.md)
- [The ratchet outran the virtual clock after a shorter period](bugs/the-ratchet-outran-the-virtual-clock.md)
- [The real clock stayed late after its channel was dead, or lost its folder](bugs/the-real-clock-stayed-late.md)
- [The list of relays that are down could make a small fleet's motion too long](bugs/the-relays-that-were-down-had-no-room.md)
- [The log's second copy was taken on trust](bugs/the-second-copy-was-taken-on-trust.md)
- [The test of a station's memory failed by luck](bugs/the-test-of-memory-failed-by-luck.md)
- [The upgrade from 0.1.3 forgot `own-entry`, misdated rows and saw false clones](bugs/the-upgrade-from-0.1.3-miscounted.md)
- [The virtual clock gave refused stations only three seconds](bugs/the-virtual-clock-gave-refused-stations-three-seconds.md)
- [The virtual clock outran the stations that it had refused](bugs/the-virtual-clock-outran-refused-stations.md)
- [The stand-in gave an id's seat to the wrong hardware](bugs/the-wrong-hardware-had-an-id-s-seat.md)
- [`--timeout 2` took 30 s against a paused station](bugs/timeout-not-kept.md)
- [With a surveyed ground, the turns and the run's length followed the median rover](bugs/turns-that-followed-the-median-rover.md)
- [Two changes in a row lost a run](bugs/two-changes-lost-a-run.md)
- [Two copies of one rover change a post's rate](bugs/two-copies-led-the-same-rounds.md)
- [Two rovers that were parked together were taken for kilometres](bugs/two-parked-rovers-were-refused.md)
- [Two replacements with no run between them shared one kept row](bugs/two-replacements-shared-one-kept-row.md)
- [A rover that slept through two runs did not recover if it woke between runs](bugs/two-run-sleep.md)
- [Two stations shared a leaf](bugs/two-stations-shared-a-leaf.md)
- [A card that 0.3.0 tolerated missed its vote in 0.4.0](bugs/two-syncs-halved-the-time-for-each.md)
- [Two void corrections left the inputs between them `unknown`](bugs/two-void-corrections-left-inputs-unknown.md)
- [A rover that no run had counted dropped its inputs when its replacement was taken back](bugs/uncounted-hardware-dropped-its-inputs.md)
- [Radios of unlike power passed for rough ground](bugs/unlike-powers-passed-for-rough-ground.md)
- [While no run committed, each write grew, and results beyond 256 were never learned](bugs/unproven-results-grew-every-write.md)
- [After an upgrade a rover could save an abort over its own commit](bugs/upgrade-turns-a-commit-into-an-abort.md)
- [Valid GPX was refused, and half of a joined file dropped](bugs/valid-gpx-refused.md)
- [Votes fell due after the count had ended](bugs/votes-fell-due-after-the-count.md)
- [`next_run.starts_at` ignored the next epoch's timing](bugs/wake-time-ignored-the-next-epoch.md)
- [Going back undid a chosen list of things, and the rest kept the wrong time](bugs/what-a-wrong-clock-left-behind.md)
- [With no fence, a station that was cut off began a change alone](bugs/with-no-fence-a-station-began-a-change-alone.md)
- [Provoking the process tests](provoking-the-process-tests.md)
