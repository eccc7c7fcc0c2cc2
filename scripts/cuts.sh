#!/usr/bin/env bash
# Times what a standby costs its source: the cuts' holds, and the pulling. The finale runs with the rest of the game beside it,
# while the standby is frozen and thawed many times, so that both halves meet the same moods of the machine.
# usage: [LENGTH=SECONDS] [RATE=N] [GAME_RATE=N] [MEMBERS=N] scripts/cuts.sh [OPTIONS OF compare.sh]
# It needs 28 cores. The standby keeps its data in /dev/shm, since a real one has disks of its own. journal/standby.md has results.
set -euo pipefail

seconds=${LENGTH:-64} turn=4 partitions=${PARTITIONS:-256}
port=${STANDBY_PORT:-7600}
standby=127.0.0.1:$port
export WARMUP=3s DURATION=${seconds}s

serve() {
  taskset -c "${STANDBY_CORES:-20-27}" "$TALLOW" "$@" --controllers "$standby" >>"$CUTS_WORK/standby.log" 2>&1 &
  echo $! >>"$CUTS_WORK/pids"
}

start_standby() {
  serve controller --dir "$CUTS_WORK/c" --listen "$standby"
  for i in 1 2 3; do
    serve node --name "s$i" --machine "s$i" --dir "$CUTS_WORK/s$i" --listen "127.0.0.1:$((port + i))" --peer-listen "127.0.0.1:$((port + 3 + i))"
  done
  "$TALLOW" init --controllers "$standby" --nodes 3 --partitions "$partitions"
  "$TALLOW" standby follow "$CONTROLLERS" --controllers "$standby"
}

signal_standby() { xargs kill "-$1" <"$CUTS_WORK/pids"; }

# take_turns notes when each begins, and at the end of each thaw how far behind the standby is.
take_turns() {
  taskset -c "${GAME_CORES:-13-16}" "$TALLOW" bench game --seeds "$SEEDS" --rate "${GAME_RATE:-10000}" --warmup "$WARMUP" --duration "$DURATION" \
    --spin --no-verify --json "$CUTS_WORK/game.json" >"$CUTS_WORK/game.log" 2>&1 &
  while kill -0 $! 2>/dev/null; do
    echo "$(date +%s%3N) without" && signal_standby STOP && sleep "$((turn - 1))"
    echo "$(date +%s%3N) with" && signal_standby CONT && sleep "$turn"
    { "$TALLOW" status --json --controllers "$standby" 2>/dev/null || true; } | grep -oP '"lag_ns": ?\K\d+' >>"$CUTS_WORK/lags"
  done >"$CUTS_WORK/turns"
  wait $! || tail -n 5 "$CUTS_WORK/game.log" >&2
}

if [[ -n ${CUTS_WORK:-} ]]; then # compare.sh calls this after the load with 0, and beside the finale with 1
  case $1 in
    0) start_standby >&2 ;;
    1) take_turns ;;
  esac
  exit
fi

CUTS_WORK=$(mktemp -d -p /dev/shm)
export CUTS_WORK
trap 'signal_standby KILL || true; rm -rf "$CUTS_WORK"' EXIT
here=$(dirname "$0")
RATES=${RATE:-30000} FLAGS="--json $CUTS_WORK/finale.json" "$here/waits.sh" finale --companion "$(realpath "$0")" --partitions "$partitions" \
  --load "--members ${MEMBERS:-5000000} --players 50000" "$@" | tail -n 2
sort -n "$CUTS_WORK/lags" | awk '{ last = $1 } END { printf "the standby was %.1f s behind at most, after %d thaws\n", last / 1e9, NR }'
go run -C "$here/.." ./scripts/turns "$CUTS_WORK"/{turns,game.json,finale.json}
