#!/usr/bin/env bash
# fleet-of-0.14.0.sh OLD NEW ARCHIVE
# Plays a fleet with the program OLD, which is release 0.14.0, and packs its folders into ARCHIVE for upgrade.rs.
# Then it upgrades that fleet in place to the program NEW, with its gateway and broker. It needs mosquitto and jq.
set -euo pipefail
old="$(realpath "$1")" new="$(realpath "$2")" archive="$(realpath "$3")"
cd "$(mktemp -d)"
echo "The fleet is in $PWD"
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
export QUIET_MESH_SCRATCH="$PWD" XDG_STATE_HOME="$PWD/notes"

# No other process has this loopback address.
host="127.$((128 + ($$ >> 16))).$(($$ >> 8 & 255)).$(($$ & 255))"
printf 'listener 11883 %s\nallow_anonymous true\n' "$host" >broker.conf
mosquitto -c broker.conf 2>broker.log &
broker=(-h "$host" -p 11883 -q 1)
via=(--via fleet/station-0)
declare -A running

until_true() { for _ in $(seq 600); do "$@" >/dev/null 2>&1 && return; sleep 0.2; done; echo "never: $*"; return 1; }
shows() { "$program" status "fleet/station-$1" --json | jq -e "$2"; }
start() { "$program" station "fleet/station-$1" --channel air 2>>"$1.log" & running[$1]=$!; }
stop() { for it; do kill "${running[$it]}"; wait "${running[$it]}" || true; unset "running[$it]"; done; }
start_all() {
    "$program" channel mesh --dir air --hold --clock virtual 2>>air.log & running[air]=$!
    for id; do start "$id"; done
    for id; do until_true shows "$id" '.clock'; done
    "$program" gateway fleet/station-1 --mqtt "$host:11883" --listen "$host:0" >>gateway.log 2>&1 & running[gateway]=$!
    until_true tells station/1/online .
}
tells() { mosquitto_sub "${broker[@]}" -t "quiet-mesh/$1" -C 1 -W 1 | jq -e "$2"; }
send() { mosquitto_pub "${broker[@]}" -t quiet-mesh/station/1/input -m "{\"add\": $1, \"key\": \"$2\"}"; }
play() { "$program" steer air hold "$((run += 1))" --wait >/dev/null; until_true shows 0 '.clock'; }
play_until() { for _ in $(seq 30); do play; shows 0 "$1" >/dev/null && run="$(shows 0 .last_run)" && return; done; return 1; }
field() { stop "$1"; mv "fleet/station-$1" "worn-$1"; mv "$2/station-$1" fleet; start "$1"; until_true shows "$1" '.clock'; }
announce() {
    "$program" provision "$1" --after "$2" --out "$3" --first-run $((run + 4)) --over-the-air "${via[@]}" "${@:4}"
    "$program" rekey fleet/station-0 --from "$3"
}

program="$old" run=-1
"$program" generate canyon --stations 8 --length 200 --faults 0 --out mesh
"$program" provision mesh --out fleet
ids=$(seq 0 $(($(ls -d fleet/station-* | wc -l) - 1)))
start_all $ids
for id in 0 2 3 4 5 6 7; do "$program" submit "fleet/station-$id" --add $((1 << id)); done
send 2 first
until_true shows 1 '.input[0].value == 2'
play
mkdir -p safe/fleet
tar -c -C fleet --exclude 'station-*' . | tar -x -C safe/fleet

# The period halves, with a rover retired and a field added, and all that is taken back, so numbers skip.
cp -r mesh quick
sed -i 's/period_s = .*/period_s = 300/; s/"census"/&, "max:ore_tally"/' quick/scenario.toml
grep -q 'period_s = 300' quick/scenario.toml
announce quick fleet wrong --retire 6
play_until '.last_commit.epoch == 1'
"$program" submit fleet/station-2 --field ore_tally --add 70
rm -r wrong
announce mesh fleet right
play_until '.last_commit.epoch == 2'
"$program" fleet replace fleet 4 "${via[@]}"
play_until '.last_commit.epoch == 3'
field 4 fleet/epoch-3
# The period doubles for good.
cp -r fleet/epoch-3/scenario slow
sed -i 's/period_s = .*/period_s = 1200/' slow/scenario.toml
announce slow fleet/epoch-3 slower
play_until '.last_commit.epoch == 4'
play
# A draft gives out a folder, and is erased.
"$program" provision slow --after slower --out draft --first-run $((run + 50)) --over-the-air --replace 5
mv draft/station-5 never-used
rm -r draft

# Three inputs wait: at a rover, at the gateway's rover, and in the gateway.
"$program" submit fleet/station-2 --add 1000 --key waiting
send 20000 acknowledged
until_true shows 1 '.input[0].value == 20002'
before="$("$program" result fleet/station-0 --run "$run" --json)"
stop 1
mosquitto_sub "${broker[@]}" -t quiet-mesh/station/1/fate >fates &
queued() { send 300000 queued; grep '"key":"queued"' fates; }
until_true queued
stop "${!running[@]}"
echo "It has played run $run."
tar -czSf "$archive" --exclude '*.sock' fleet slower right safe never-used worn-4 mesh

program="$new"
start_all $ids
until_true shows 1 '.input[0].value == 320002'
[ "$before" = "$("$program" result fleet/station-0 --run "$run" --json)" ]
play
until_true tells result '.result.count == 8 and .result.sum == 321255'
"$program" fleet stolen fleet 3 "${via[@]}"
play_until '.last_commit.epoch == 6'
"$program" fleet stolen safe/fleet 4 "${via[@]}"
play_until '.last_commit.epoch == 7'
until_true tells result '.result.count == 6 and .result.sum == 321231 and .result.season_sum == 321255'
for key in acknowledged queued; do until_true grep "\"fate\":\"counted\".*\"key\":\"$key\"" fates; done
echo "Nothing is lost, and both thefts are in force."
