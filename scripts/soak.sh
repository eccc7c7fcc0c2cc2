#!/usr/bin/env bash
# Runs three full nodes through an hour of the game and each event of a cluster's life, and prints a
# line for each phase. Look for a trend in the quiet phases. journal/sizing-runs.md has the method.
#
# usage: [PLAYERS=N] [MEMORY=SIZE] [RATE=N] [PHASE=SECONDS] [PHASES="quiet restart ..."]
#        [PORT=N] [TALLOW=BINARY] [BACKUP_DIR=DIR] [LOGS=DIR] scripts/soak.sh
#
# The default is 12 GB on each node. It needs about 45 GB under $TMPDIR, and for a few minutes 12 GB under
# BACKUP_DIR ($TMPDIR). LOGS keeps each process's log and each phase's report.
set -euo pipefail

players=${PLAYERS:-2750000}
memory=${MEMORY:-2GiB}
# A fifth of the operations are the reads of cold logins, three for each.
rate=${RATE:-15000}
phase=${PHASE:-300}
port=${PORT:-7400}
read -ra phases <<<"${PHASES:-quiet quiet restart quiet failover quiet move backup quiet rebuild quiet quiet}"
# A node of a large cluster holds about this many partitions, each of hundreds of megabytes.
partitions=64
controllers=127.0.0.1:$((port + 10))
seeds=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))

unset TALLOW_PASSWORD
work=$(mktemp -d "${TMPDIR:-/tmp}/tallow-soak.XXXXXX")
backup=$(mktemp -d "${BACKUP_DIR:-$work}/tallow-backup.XXXXXX")
logs=${LOGS:-$work}
tallow=${TALLOW:-$work/tallow}
declare -A pids
status=0

clean_up() {
  for pid in "${pids[@]}"; do
    { kill -KILL "$pid" && wait "$pid"; } 2>/dev/null || true
  done
  rm -rf "$work" "$backup"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

# Every partition is audited once in the course of the run.
start_node() {
  "$tallow" node --name "n$1" --machine "m$1" --dir "$work/n$1" --controllers "$controllers" --memory "$memory" \
    --listen "127.0.0.1:$((port + $1))" --peer-listen "127.0.0.1:$((port + 5 + $1))" \
    --http-listen "127.0.0.1:$((port + 15 + $1))" --audit-interval "$((${#phases[@]} * phase))s" >>"$logs/n$1.log" 2>&1 &
  pids[n$1]=$!
}

# stop_node SIGNAL NUMBER
stop_node() {
  kill "-$1" "${pids[n$2]}"
  wait "${pids[n$2]}" 2>/dev/null || true
}

await_health() {
  local deadline=$((SECONDS + 3600))
  until "$tallow" status --controllers "$controllers" >"$work/status" 2>&1; do
    ((SECONDS < deadline)) || { cat "$work/status" >&2 && return 1; }
    sleep 1
  done
}

back_up() {
  "$tallow" backup "$backup" --controllers "$controllers"
  "$tallow" restore "$backup" --check
  rm -r "$backup"
}

# Node 0 is never stopped, so its figures cover the whole run.
event() {
  case $1 in
    quiet) ;;
    restart) stop_node TERM 1 && start_node 1 ;;
    failover) stop_node KILL 2 && sleep 5 && start_node 2 ;;
    move) for node in n1 n2; do "$tallow" move --key bench:board --to "$node" --controllers "$controllers" >/dev/null; done ;;
    backup) back_up >"$logs/backup.log" 2>&1 ;;
    rebuild) stop_node KILL 1 && rm -r "$work/n1" && start_node 1 ;;
  esac
}

cpu_ticks() { awk '{ print $14 + $15 }' "/proc/${pids[n0]}/stat"; }

metric() { curl -s "127.0.0.1:$((port + 15))/metrics" | awk -v name="tallow_$1" '$1 == name { print $2 }'; }

mebibytes() { metric "$1" | awk '{ print int($1 / 1048576) }'; }

# run_phase EVENT REPORT prints a line. An event lasts until the cluster is healthy again.
run_phase() {
  local ticks began took
  ticks=$(cpu_ticks)
  "$tallow" bench game --seeds "$seeds" --servers 300 --rate $((rate * 4 / 5)) --active-players $((players / 100)) --cold-logins $((rate / 15)) \
    --duration "${phase}s" --uncache "$work" --no-verify >"$2" 2>"$2.progress" &
  pids[bench]=$!
  sleep $((phase / 10 + 3))
  began=$SECONDS
  event "$1"
  [[ $1 == quiet ]] || sleep 2
  await_health
  took=$((SECONDS - began))
  wait "${pids[bench]}" || { cat "$2" >&2 && status=1; }
  unset 'pids[bench]'
  awk -v name="$1 $took" -v seconds="$((($(cpu_ticks) - ticks) * 1000 / $(getconf CLK_TCK)))e-3" \
    -v memory="$(awk '/VmRSS/ { print int($2 / 1024) }' "/proc/${pids[n0]}/status")" -v disk="$(du -sm "$work/n0" 2>/dev/null | cut -f1)" \
    -v store="$(mebibytes store_data_bytes) $(mebibytes store_garbage_bytes) $(metric store_read_amplification) $(metric audits_agreed_total)" '
    /^score update/ { score = $6 }
    /^all/ { print name, score, $5, $7, int(seconds * 1e6 / $2), memory, disk, store }' "$2"
}

mkdir -p "$logs"
[[ -n ${TALLOW:-} ]] || go build -C "$(dirname "$0")/.." -o "$tallow" ./cmd/tallow
ulimit -n "$(ulimit -Hn)"
"$tallow" controller --dir "$work/c" --listen "$controllers" --controllers "$controllers" >"$logs/c.log" 2>&1 &
pids[controller]=$!
for i in 0 1 2; do start_node "$i"; done
timeout 60 "$tallow" init --controllers "$controllers" --nodes 3 --partitions "$partitions" >&2
"$tallow" bench load --seeds "$seeds" --veterans --players "$players"

echo "phase event_s score_p99_ms all_p99_ms all_max_ms n0_cpu_us_an_operation n0_rss_MiB n0_disk_MiB n0_data_MiB n0_garbage_MiB n0_read_amplification n0_audits"
for number in "${!phases[@]}"; do run_phase "${phases[number]}" "$logs/phase$number"; done
"$tallow" bench verify --seeds "$seeds"
((status == 0))
