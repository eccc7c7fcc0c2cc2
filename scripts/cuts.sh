#!/usr/bin/env bash
# Times the finale, with the rest of the game beside it, without and then with an archive, which takes a cut each second.
# usage: [ARCHIVE_FIRST=1] [LENGTH=SECONDS] [RATE=N] [GAME_RATE=N] scripts/cuts.sh [OPTIONS OF compare.sh]
# It needs 20 cores. journal/standby.md has results.
set -euo pipefail

seconds=${LENGTH:-10}
export WARMUP=3s DURATION=${seconds}s
archived_run=$((${ARCHIVE_FIRST:-0} == 1 ? 1 : 2))

# accompany runs beside the finale of that number, or after the load for 0.
accompany() {
  local archive=(taskset -c "${ARCHIVE_CORES:-17-19}" "$TALLOW" archive "$CUTS_WORK/archive" --controllers "$CONTROLLERS") name=without
  if (($1 == 0)); then
    "${archive[@]}" --once
    return
  fi
  (($1 <= 2)) || return 0
  if (($1 == archived_run)); then
    name=with
    "${archive[@]}" >"$CUTS_WORK/archive.log" 2>&1 &
  fi
  taskset -c "${GAME_CORES:-13-16}" "$TALLOW" bench game --seeds "$SEEDS" --rate "${GAME_RATE:-10000}" --warmup "$WARMUP" --duration $((seconds + 2))s \
    --spin --no-verify >"$CUTS_WORK/game-$name" 2>&1 || echo "the game failed $name the archive" >&2
  [[ $name == without ]] || { kill $! && wait; }
}

if [[ -n ${CUTS_WORK:-} ]]; then
  accompany "$1"
  exit
fi

CUTS_WORK=$(mktemp -d)
export CUTS_WORK
trap 'rm -rf "$CUTS_WORK"' EXIT
finale=$(RATES="${RATE:-30000} ${RATE:-30000}" "$(dirname "$0")/waits.sh" finale --companion "$(realpath "$0")" \
  --load "--members ${MEMBERS:-5000000} --players 50000" "$@")
grep -q ^ready "$CUTS_WORK/archive.log" || { cat "$CUTS_WORK/archive.log" && exit 1; }
for name in without with; do
  echo "game $name the archive: count, rate, and ms at p50, p99, p99.9 and most"
  grep -E '^(profile update|profile read|generator lateness|WRONG|errors: [^0])' "$CUTS_WORK/game-$name" | tr -s ' '
done
echo "the finale, with the archive in run $archived_run:"
tail -n 3 <<<"$finale"
