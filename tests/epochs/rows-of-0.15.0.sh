#!/usr/bin/env bash
# rows-of-0.15.0.sh OLD ARCHIVE
# Plays a fenced fleet with the program OLD, which is release 0.15.0, and packs it into ARCHIVE for old_rows.rs.
set -euo pipefail
old="$(realpath "$1")" archive="$(realpath "$2")"
cd "$(mktemp -d)"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$PWD"' EXIT
export QUIET_MESH_SCRATCH="$PWD" XDG_STATE_HOME="$PWD/notes"
declare -A running

has_clock() { "$old" status "fleet/station-$1" --json 2>/dev/null | jq -e .clock >/dev/null; }
start() { "$old" station "fleet/station-$1" --channel air 2>>"$1.log" & running[$1]=$!; }
await() { for id; do until has_clock "$id"; do sleep 0.2; done; done; }
stop() { for it; do kill "${running[$it]}"; wait "${running[$it]}" || true; done; }
play() { "$old" steer air hold "$1" --wait >/dev/null; }

"$old" generate canyon --stations 8 --length 200 --faults 0 --out mesh
"$old" provision mesh --out fleet
ids=$(seq 0 $(($(ls -d fleet/station-* | wc -l) - 1)))
"$old" channel mesh --dir air --hold --clock virtual 2>>air.log & running[air]=$!
for id in $ids; do start "$id"; done
await $ids
for id in 0 1 2 3 4 5 6 7; do "$old" submit "fleet/station-$id" --add $((1 << id)); done
play 1

# An input that is taken before a start's first commit has only that start's salt in its receipt.
stop 2
start 2
await 2
"$old" submit fleet/station-2 --add 1000 --key salted --json | jq -j .receipt >receipt
play 3
"$old" result fleet/station-0 --run 3 --json | jq -e '.result.sum == 1255'
stop "${!running[@]}"
tar -czSf "$archive" --exclude '*.sock' fleet mesh receipt
