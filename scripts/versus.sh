#!/usr/bin/env bash
# Compares Tallow with default Valkey as docs/performance.md does. Each run
# prints one row, and the medians come last.
set -euo pipefail

usage() {
  cat <<'TEXT'
usage: scripts/versus.sh [options] [-- OPTIONS-OF-compare.sh...]

The systems run alternately, each time from a fresh load. A run probes the disk, times
the finale's peak, finds the highest rate of the finale and of the game that holds
a p99 of 10 ms, and verifies the data. It takes about four minutes.

options:
  --rounds N        runs of each system (3)
  --systems 'LIST'  which ones ('tallow-plain valkey'). SYSTEM=PATH names another
                    build: Tallow's binary, or the folder of valkey-server
  --peak DURATION   how long the peak is timed (15s)
  --hold DURATION   how long a rate must hold (30s)
  --finale-rate N   where the search of the finale starts (60000)
  --game-rate N     where the search of the game starts (80000)
  --logs DIR        where each run's whole output is kept (a new temporary folder)
TEXT
}

rounds=3
systems=(tallow-plain valkey)
peak=15s
hold=30s
finale_rate=60000
game_rate=80000
logs=

while (($# > 0)); do
  [[ $1 == -h || $1 == --help ]] && usage && exit
  [[ $1 == -- ]] && shift && break
  (($# > 1)) || { usage >&2 && exit 2; }
  case $1 in
    --rounds) rounds=$2 ;;
    --systems) read -ra systems <<<"$2" ;;
    --peak) peak=$2 ;;
    --hold) hold=$2 ;;
    --finale-rate) finale_rate=$2 ;;
    --game-rate) game_rate=$2 ;;
    --logs) logs=$2 ;;
    *) usage >&2 && exit 2 ;;
  esac
  shift 2
done
[[ $rounds =~ ^[1-9][0-9]*$ ]] || { usage >&2 && exit 2; }
logs=${logs:-$(mktemp -d "${TMPDIR:-/tmp}/tallow-versus.XXXXXX")}
mkdir -p "$logs"

# measure SYSTEM OPTIONS... runs one system. Only Valkey heeds --pin and --io-threads, which are its best settings.
measure() {
  local size=(--servers 3000 --no-verify) build=()
  [[ $1 != *=* ]] || build=(--tallow "${1#*=}" --valkey-bin "${1#*=}")
  "$(dirname "$0")/compare.sh" --pin 2 --io-threads 2 "${@:2}" "${build[@]}" "${1%%=*}" \
    finale "${size[@]}" --rate 30000 --warmup 5s --duration "$peak" + \
    search finale "${size[@]}" --rate "$finale_rate" --warmup 1s --hold "$hold" + \
    search game "${size[@]}" --rate "$game_rate" --warmup 1s --hold "$hold" + \
    verify
}

# figures LOG reads a run's output, and prints a dash for what it lacks.
figures() {
  awk -v cores="$(head -n 1 "$1.cpu")" '
    function shown(value) { return value == "" ? "-" : value }
    /^disk sync:/ { sync50 = $4; sync99 = $6 }
    /^score update/ && p50 == "" { p50 = $5; p99 = $6; p999 = $7 }
    /^highest rate/ { rate[++rates] = $(NF - 1) }
    /^verified/ { wrong = $(NF - 1) }
    END { print shown(sync50), shown(sync99), shown(p50), shown(p99), shown(p999), shown(cores), shown(rate[1]), shown(rate[2]), shown(wrong) }' "$1"
}

# medians reads rows of figures. Of an even number of values it takes the mean of the middle two.
medians() {
  local rows column
  rows=$(cat)
  for column in {1..9}; do
    cut -d ' ' -f "$column" <<<"$rows" | sort -g |
      awk '$1 != "-" { value[++n] = $1 } END { printf "%s ", n ? (value[int((n + 1) / 2)] + value[int(n / 2) + 1]) / 2 : "-" }'
  done
}

# row NAME FIGURES prints a line of the table.
row() {
  local cells
  read -ra cells <<<"$2"
  printf '%-20s %8s %8s %8s %8s %10s %6s %8s %8s %6s\n' "$1" "${cells[@]}"
}

# log_of SYSTEM ROUND names the file of a run's output.
log_of() { echo "$logs/${1//\//_}-$2.log"; }

echo "Times are in ms and rates in operations a second. The whole output is in $logs."
row run 'sync-p50 sync-p99 peak-p50 peak-p99 peak-p99.9 cores finale game wrong'
status=0
for ((round = 1; round <= rounds; round++)); do
  for system in "${systems[@]}"; do
    log=$(log_of "$system" "$round")
    : >"$log.cpu"
    measure "$system" --cpu-log "$log.cpu" "$@" >"$log" 2>&1 || status=1
    row "$system $round" "$(figures "$log")"
  done
done
for system in "${systems[@]}"; do
  row "$system median" "$(for ((round = 1; round <= rounds; round++)); do figures "$(log_of "$system" "$round")"; done | medians)"
done
((status == 0)) || echo "a run failed; see its output" >&2
exit "$status"
