#!/usr/bin/env bash
# Times what an operator does with one huge board while it takes updates. It needs valkey-cli.
set -euo pipefail

usage() {
  cat <<'TEXT'
usage: scripts/hugeboard.sh [options] [STEP...]

Starts 4 nodes and 3 controllers, loads the board, and takes each STEP beside score updates and reads (default: all but repair):
  steady    nothing else; reports each node's resident bytes for each member
  copy      COPY and then DEL of the copy
  restart   kills all nodes as the load ends, and times the first update after their start
  move      moves the board to the node that lacks it
  repair    kills the node that lacks the board, times the rebuilding of its replicas, and adds it again
  verify    compares the board with all updates so far

options:
  --members N              (40000000)
  --players N              players of 4.4 KB to load beside the board, for a repair to copy (0)
  --partitions N           (85, for 64 replicas a node)
  --updates N              score updates a second, with half as many reads (100000)
  --seconds N              how long the load lasts in each step (15); in a move or a repair, three times that
  --memory SIZE            of each node (8GiB)
  --server-cores LIST      (0-21)
  --generator-cores LIST   (22 to the last)
  --tallow PATH            the binary (default: built from this tree)
  --port N                 the first of 20 loopback ports to use (7400)
  --dir DIR                keep the data there, and use what an earlier run left
TEXT
}

members=40000000 players=0 partitions=85 updates=100000 seconds=15 memory=8GiB port=7400 tallow='' kept=''
server_cores=0-21 generator_cores="22-$(($(getconf _NPROCESSORS_ONLN) - 1))"
while [[ ${1:-} == -* ]]; do
  case $1 in
    --members) members=$2 ;;
    --players) players=$2 ;;
    --partitions) partitions=$2 ;;
    --updates) updates=$2 ;;
    --seconds) seconds=$2 ;;
    --memory) memory=$2 ;;
    --server-cores) server_cores=$2 ;;
    --generator-cores) generator_cores=$2 ;;
    --tallow) tallow=$2 ;;
    --port) port=$2 ;;
    --dir) kept=$2 ;;
    -h | --help) usage && exit ;;
    *) usage >&2 && exit 2 ;;
  esac
  shift 2
done
(($# > 0)) || set -- steady copy restart move verify
for step; do
  [[ $step =~ ^(steady|copy|restart|move|repair|verify)$ ]] || { usage >&2 && exit 2; }
done

unset TALLOW_PASSWORD
work=${kept:-$(mktemp -d)}
mkdir -p "$work"
board=bench:board seeds=127.0.0.1:$port
controllers="127.0.0.1:$((port + 10)),127.0.0.1:$((port + 11)),127.0.0.1:$((port + 12))"
nodes=() others=() player=()

end() { for pid; do { kill -KILL "$pid" && wait "$pid"; } 2>/dev/null || true; done; }
clean_up() {
  end "${player[@]}" "${nodes[@]}" "${others[@]}"
  [[ -n $kept ]] || rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

ask() { valkey-cli -c -e -p "$port" "$@"; }
admin() { "$tallow" "$@" --controllers "$controllers"; }
milliseconds() { date +%s%3N; }

await() {
  local deadline=$((SECONDS + 120))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "hugeboard.sh: gave up waiting for: $*" >&2 && exit 1; }
    sleep 0.02
  done
}

# The update adds nothing, but it goes through the log and needs the tree.
await_update() { await ask zadd "$board" xx incr 0 nobody; }

start_nodes() {
  for i; do
    taskset -c "$server_cores" "$tallow" node --name "n$i" --machine "m$i" --dir "$work/n$i" --controllers "$controllers" --memory "$memory" \
      --listen "127.0.0.1:$((port + i))" --peer-listen "127.0.0.1:$((port + 5 + i))" \
      --marks-in-memory "$work" --marks-on-disk "$work" >>"$work/n$i.log" 2>&1 &
    nodes[i]=$!
  done
}

start_load() {
  await admin status # for backups that are still loading
  taskset -c "$generator_cores" "$tallow" bench finale --seeds "$seeds" --rate $((updates * 3 / 2)) --servers 1000 \
    --duration "${1}s" --patient --no-verify >"$work/load.txt" 2>&1 &
  player=($!)
  sleep 4
}

end_load() {
  wait "${player[@]}" || { cat "$work/load.txt" >&2 && exit 1; }
  player=()
  awk '/^score update/ { printf "  updates: p99 %s ms, longest wait %s ms", $6, $8 } /^longest gap/ { print ", longest gap", $7, "ms" }' "$work/load.txt"
  awk '/ score p99 / { print $8 }' "$work/load.txt" | xargs echo "  p99 of each second, ms:"
  for pid in "${nodes[@]}"; do
    awk -v members="$members" '/^VmRSS/ { print int($2 * 1024 / members) }' "/proc/$pid/status"
  done | xargs echo "  resident bytes a member:"
}

timed() {
  local began
  began=$(milliseconds)
  "${@:2}" >/dev/null
  echo "$1: $(($(milliseconds) - began)) ms"
}

step_steady() {
  echo steady:
  start_load "$seconds"
  end_load
}

step_copy() {
  start_load "$seconds"
  timed copy ask copy "$board" "{$board}:copy"
  ask del "{$board}:copy" >/dev/null
  end_load
}

restart() {
  start_nodes 0 1 2 3
  await_update
}

step_restart() {
  start_load "$seconds"
  end_load >/dev/null
  { kill -KILL "${nodes[@]}" && wait "${nodes[@]}"; } 2>/dev/null || true
  timed restart restart
}

spare_node() {
  local holders
  holders=$(admin locate "$board")
  for i in 0 1 2 3; do grep -qw "n$i" <<<"$holders" || echo "$i"; done
}

step_move() {
  start_load $((3 * seconds))
  timed move admin move --key "$board" --to "n$(spare_node)"
  end_load
}

step_repair() {
  local lost
  lost=$(spare_node)
  start_load $((3 * seconds))
  end "${nodes[lost]}"
  unset "nodes[lost]"
  timed repair admin remove "n$lost"
  end_load
  rm -rf "$work/n$lost"
  start_nodes "$lost"
  await is_listed "n$lost"
  admin rebalance >/dev/null
}

is_listed() { admin status --all | grep -w "$1"; }

step_verify() { taskset -c "$generator_cores" "$tallow" bench verify --seeds "$seeds" 2>&1 | tail -n 1; }

if [[ -z $tallow ]]; then
  tallow=$work/tallow
  go build -C "$(dirname "$0")/.." -o "$(realpath "$tallow")" ./cmd/tallow
fi
ulimit -n "$(ulimit -Hn)"
for i in 0 1 2; do
  taskset -c "$server_cores" "$tallow" controller --dir "$work/c$i" --listen "127.0.0.1:$((port + 10 + i))" --controllers "$controllers" >>"$work/c$i.log" 2>&1 &
  others+=($!)
done
start_nodes 0 1 2 3
if [[ ! -e $work/loaded ]]; then
  await admin init --nodes 4 --partitions "$partitions"
  taskset -c "$generator_cores" "$tallow" bench load --seeds "$seeds" --members "$members" --veterans --players "$players" 2>&1 | tail -n 1
  touch "$work/loaded"
fi
await_update
for step; do "step_$step"; done
