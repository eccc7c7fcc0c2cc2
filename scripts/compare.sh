#!/usr/bin/env bash
# Starts one system on fixed cores, loads it, runs benchmarks from other
# cores, and cleans up. A benchmark's figure is the last line that it prints.
set -euo pipefail

usage() {
  cat <<'TEXT'
usage: scripts/compare.sh [options] SYSTEM [BENCH-ARGUMENTS...]

SYSTEM is one of
  tallow-plain     5 nodes and 3 controllers, through plain RESP
  tallow           the same, through the Go client's tagged replies
  tallow-gateway   the same, through gateways
  valkey           3 shards with 2 replicas each, asynchronous
  valkey-durable   the same, with appendfsync always and WAITAOF 1 1

BENCH-ARGUMENTS go to `tallow bench` (default: search finale --full).
A lone + separates several benchmarks, which then share one load.
In place of one, the word restart stops all of Tallow's nodes and starts them again.
The word stall pauses them all for 10 s, from 6 s into the next benchmark.
The word none runs no benchmark, for a companion that brings its own load.

options:
  --server-cores LIST      cores for all of the system's processes (0-7)
  --generator-cores LIST   cores for the load generator (8 to the last)
  --node-cores 'LIST...'   cores for each node in turn; the last list is for all the rest (the server cores)
  --gateway-cores 'LIST...'  the same for the gateways
  --gateways N             how many gateways (1)
  --gateway-flags 'FLAGS'  more flags for `tallow gateway`
  --load 'ARGUMENTS'       for `tallow bench load` (--full)
  --tallow PATH            the binary that serves (default: the generator's)
  --generator PATH         the binary that generates load (default: built from this tree)
  --nodes N                Tallow's nodes, 3 or more (5)
  --partitions N           (enough for 64 replicas a node, about as in a large cluster)
  --node-flags 'FLAGS'     more flags for `tallow node`
  --edges N                after the load, make this many of the nodes edges for the board
  --delay DURATION         delay each packet between Tallow's nodes by this, such as 500us for a round trip of 1 ms
  --delay-ports all        delay the packets of their clients, gateways and edges too (peers)
  --delay-cores LIST       a core for that, which it keeps busy (the generator's)
  --packet-cap N           drop what each of Tallow's nodes sends and receives beyond N packets a second
                           (this and --delay need root, and run everything in a network namespace of its own)
  --companion PATH         a program to run after the load, with the argument 0, and beside each benchmark, with its
                           number; it finds Tallow through $TALLOW, $SEEDS, $CONTROLLERS, $GATEWAY and $NODE_PIDS (ADDRESS=PID...)
  --cpu-log FILE           gets a line for each benchmark: the cores that the system used, in the median second
  --valkey-bin DIR         where valkey-server and valkey-cli are (default: on PATH)
  --io-threads N           Valkey's io-threads (1)
  --pin CORES              give each Valkey primary this many server cores, and the replicas the rest (0: no pinning)
  --port N                 the first loopback port to use; it takes 2 for each node, 1 for each gateway and 3, or 20 at least (7400)
  --dir DIR                where the temporary data goes ($TMPDIR); use a real disk
TEXT
}

fail() {
  echo "compare.sh: $*" >&2
  exit 2
}

arguments=("$@")
server_cores=0-7
node_cores=()
gateway_cores=()
gateways=1
gateway_flags=()
generator_cores="8-$(($(getconf _NPROCESSORS_ONLN) - 1))"
load=(--full)
tallow=
generator=
nodes=5
partitions=
node_flags=()
edges=
delay=
delay_ports=peers
delay_cores=
packet_cap=
companion=
cpu_log=
valkey_bin=
io_threads=1
pin=0
port=7400
parent=${TMPDIR:-/tmp}

while [[ ${1:-} == -* ]]; do
  [[ $1 == -h || $1 == --help ]] && usage && exit
  (($# > 1)) || fail "$1 needs a value"
  case $1 in
    --server-cores) server_cores=$2 ;;
    --generator-cores) generator_cores=$2 ;;
    --node-cores) read -ra node_cores <<<"$2" ;;
    --gateway-cores) read -ra gateway_cores <<<"$2" ;;
    --gateways) gateways=$2 ;;
    --gateway-flags) read -ra gateway_flags <<<"$2" ;;
    --load) read -ra load <<<"$2" ;;
    --tallow) tallow=$2 ;;
    --generator) generator=$2 ;;
    --nodes) nodes=$2 ;;
    --partitions) partitions=$2 ;;
    --node-flags) read -ra node_flags <<<"$2" ;;
    --edges) edges=$2 ;;
    --delay) delay=$2 ;;
    --delay-ports) delay_ports=$2 ;;
    --delay-cores) delay_cores=$2 ;;
    --packet-cap) packet_cap=$2 ;;
    --companion) companion=$2 ;;
    --cpu-log) cpu_log=$2 ;;
    --valkey-bin) valkey_bin=$2/ ;;
    --io-threads) io_threads=$2 ;;
    --pin) pin=$2 ;;
    --port) port=$2 ;;
    --dir) parent=$2 ;;
    *) fail "unknown option $1; see --help" ;;
  esac
  shift 2
done
system=${1:-}
[[ $system =~ ^(tallow|tallow-plain|tallow-gateway|valkey|valkey-durable)$ ]] || fail "name a system; see --help"
shift
(($# > 0)) || set -- search finale --full
[[ $nodes =~ ^([3-9]|[1-9][0-9])$ ]] || fail "--nodes must be from 3 to 99"
[[ $port =~ ^[1-9][0-9]*$ ]] || fail "--port must be a number"
[[ $gateways =~ ^[1-9][0-9]?$ ]] || fail "--gateways must be from 1 to 99"
((${#node_cores[@]} > 0)) || node_cores=("$server_cores")
((${#gateway_cores[@]} > 0)) || gateway_cores=("$server_cores")
for cores in "$server_cores" "${node_cores[@]}" "${gateway_cores[@]}" "$generator_cores"; do
  taskset -c "$cores" true || fail "cannot run on cores $cores; see --help"
done

# shellcheck source=/dev/null
source "$(dirname "$0")/network.sh"
if [[ -n $delay$packet_cap ]]; then
  [[ $system == tallow* && ${packet_cap:-100} =~ ^[1-9][0-9]{2,}$ ]] || fail "--delay and --packet-cap are for Tallow, and a cap is 100 or more"
  ((nodes <= 31)) || fail "--delay and --packet-cap take 31 nodes at most"
  [[ ${COMPARE_NAMESPACE_OF:-} == "$$" ]] || COMPARE_NAMESPACE_OF=$$ exec unshare --net "$0" "${arguments[@]}"
  ip link set lo up
fi

# The servers that this script starts have no password, whatever the caller's own cluster has.
unset TALLOW_PASSWORD

work=$(mktemp -d "$parent/tallow-compare.XXXXXX")
pids=()
failovers_at_load=0
# Ports go to the nodes' clients, then their peers, the controllers and the gateways.
peer_port=$((port + nodes))
controller_port=$((peer_port + nodes))
gateway_port=$((controller_port + 3))
gateway=$(seq -s , -f 127.0.0.1:%g "$gateway_port" $((gateway_port + gateways - 1)))
controllers="127.0.0.1:$controller_port,127.0.0.1:$((controller_port + 1)),127.0.0.1:$((controller_port + 2))"

clean_up() {
  if (($? != 0)) && ((${#pids[@]} > 0)); then
    tail -n 5 "$work"/*.log >&2
  fi
  for pid in "${pids[@]}" ${delay_pid:+"$delay_pid"}; do
    { kill -KILL "$pid" && wait "$pid"; } 2>/dev/null || true
  done
  rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

# serve NAME COMMAND... starts a process of the system under test.
serve() {
  taskset -c "$server_cores" "${@:2}" >"$work/$1.log" 2>&1 &
  pids+=($!)
}

# await COMMAND... polls for up to a minute, as long as every server is alive.
await() {
  local deadline=$((SECONDS + 60))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || fail "gave up waiting for: $*"
    for pid in "${pids[@]}"; do
      kill -0 "$pid" 2>/dev/null || fail "a server has exited"
    done
    sleep 0.2
  done
}

listening() { (: <>"/dev/tcp/127.0.0.1/$1") 2>/dev/null; }

start_nodes() {
  local as_group=()
  for ((i = 0; i < nodes; i++)); do
    [[ -z $packet_cap ]] || as_group=(setpriv --regid "$(group_of "$i")" --clear-groups)
    server_cores=${node_cores[i]:-${node_cores[-1]}} serve "n$i" "${as_group[@]}" "$tallow" node --name "n$i" --machine "m$i" --dir "$work/n$i" --controllers "$controllers" \
      --listen "127.0.0.1:$((port + i))" --peer-listen "127.0.0.1:$((peer_port + i))" "${node_flags[@]}"
  done
}

# The nodes follow the three controllers in pids.
restart_nodes() {
  kill "${pids[@]:3:nodes}"
  wait "${pids[@]:3:nodes}"
  local others=("${pids[@]:3+nodes}")
  pids=("${pids[@]:0:3}")
  start_nodes
  pids+=("${others[@]}")
  await listening "$port"
  await "$tallow" status --controllers "$controllers"
}

start_delay() {
  go build -C "$(dirname "$0")/.." -o "$(realpath "$work")/delay" ./scripts/delay
  local first=$peer_port
  [[ $delay_ports != all ]] || first=$port
  divert_ports delay "$first" $((peer_port + nodes - 1))
  taskset -c "${delay_cores:-$generator_cores}" "$work/delay" delay "$delay" &
  delay_pid=$!
}

start_tallow() {
  [[ -z $delay ]] || start_delay
  [[ -z $packet_cap ]] || cap_packets "$packet_cap" "$nodes" "$port" "$peer_port"
  for i in 0 1 2; do
    serve "c$i" "$tallow" controller --dir "$work/c$i" --listen "127.0.0.1:$((controller_port + i))" --controllers "$controllers"
  done
  start_nodes
  await listening "$port"
  timeout 60 "$tallow" init --controllers "$controllers" --nodes "$nodes" --partitions "${partitions:-$((64 * nodes / 3))}" >&2
  if [[ $system == tallow-gateway || -n $companion ]]; then
    for ((i = 0; i < gateways; i++)); do
      server_cores=${gateway_cores[i]:-${gateway_cores[-1]}} serve "g$i" "$tallow" gateway \
        --listen "127.0.0.1:$((gateway_port + i))" --seeds "127.0.0.1:$port" "${gateway_flags[@]}"
    done
    for ((i = 0; i < gateways; i++)); do await listening $((gateway_port + i)); done
  fi
}

valkey_ready() {
  "${valkey_bin}valkey-cli" -p "$1" cluster info | grep cluster_state:ok &&
    (($("${valkey_bin}valkey-cli" -p "$1" cluster slots | grep -c 127.0.0.1) == 9)) &&
    "${valkey_bin}valkey-cli" -p "$1" info replication | grep -E 'connected_slaves:2|master_link_status:up'
}

# Neither kind of Valkey takes snapshots, since their forks would count against it.
start_valkey() {
  local addresses=() durability=()
  [[ $system == valkey-durable ]] && durability=(--appendonly yes --appendfsync always)
  for i in {0..8}; do
    mkdir "$work/v$i"
    serve "v$i" "${valkey_bin}valkey-server" --bind 127.0.0.1 --port $((port + i)) --dir "$work/v$i" \
      --cluster-enabled yes --cluster-port $((port + 10 + i)) --io-threads "$io_threads" \
      --save '' --repl-diskless-sync-delay 0 "${durability[@]}"
    addresses+=("127.0.0.1:$((port + i))")
  done
  for i in {0..8}; do await listening $((port + i)); done
  "${valkey_bin}valkey-cli" --cluster create "${addresses[@]}" --cluster-replicas 2 --cluster-yes >"$work/create.log"
  for i in {0..8}; do await valkey_ready $((port + i)); done
  ((pin == 0)) || pin_valkey
}

# The first three servers are the primaries.
pin_valkey() {
  local first=${server_cores%-*} last=${server_cores#*-} cores
  [[ $server_cores =~ ^[0-9]+-[0-9]+$ ]] || fail "--pin needs --server-cores as one range"
  ((first + 3 * pin <= last)) || fail "--pin leaves no core for the replicas"
  for i in {0..8}; do
    cores=$((first + 3 * pin))-$last
    ((i >= 3)) || cores=$((first + i * pin))-$((first + (i + 1) * pin - 1))
    taskset --all-tasks --cpu-list --pid "$cores" "${pids[i]}" >/dev/null
  done
}

# report_strain says on standard error what the last benchmark did to Tallow's processes.
report_strain() {
  local pid peaks=
  for pid in "${pids[@]:3}"; do
    peaks+=" $(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status" 2>/dev/null || echo gone)"
  done
  echo "so far: $(failovers) failover steps since the load; peak MiB of the nodes and any gateways:$peaks" >&2
}

failovers() { echo $(($(cat "$work"/c?.log | grep -cw failover) - failovers_at_load)); }

# report_handovers says on standard error how many primaries have changed since the start, and why.
report_handovers() {
  sed -nE 's/.*msg="primary .* partitions=([0-9]+) .*reason="(.*)"/\1\t\2/p' "$work"/c?.log |
    awk -F '\t' '{ count[$2] += $1 } END { for (reason in count) print "so far: " count[reason] " primaries changed, since " reason }' >&2
}

generate() {
  taskset -c "$generator_cores" "$generator" bench "$@" --target "$system" --seeds "$(seq -s , -f 127.0.0.1:%g "$port" $((port + nodes - 1)))"
}

cpu_ticks() {
  local stats=("${pids[@]/%//stat}")
  awk '{ ticks += $14 + $15 } END { print ticks }' "${stats[@]/#//proc/}"
}

# meter_cpu prints the cores that the system uses in each second, until its input ends.
meter_cpu() {
  while
    echo "$(date +%s.%N) $(cpu_ticks)"
    read -rt 1 || (($? > 128))
  do :; done | awk -v hertz="$(getconf CLK_TCK)" 'NR > 1 { print ($2 - ticks) / hertz / ($1 - time) } { time = $1; ticks = $2 }'
}

# run_benchmark ARGUMENTS... keeps the meter's input open, as descriptor 4, for as long as the generator runs.
run_benchmark() {
  if [[ -z $cpu_log ]]; then
    generate "$@"
    return
  fi
  { generate "$@" 4>&1 >&3 | meter_cpu | sort -g | awk '{ cores[NR] = $1 } END { printf "%.1f\n", cores[int((NR + 1) / 2)] }' >>"$cpu_log"; } 3>&1
}

accompany() {
  [[ -n $companion ]] || return 0
  local i processes=
  for ((i = 0; i < nodes; i++)); do processes+="127.0.0.1:$((port + i))=${pids[3 + i]} "; done
  NODE_PIDS=$processes TALLOW=$tallow SEEDS=127.0.0.1:$port CONTROLLERS=$controllers GATEWAY=$gateway taskset -c "$generator_cores" "$companion" "$1"
}

for ((i = 0; i < 20 || port + i < gateway_port + gateways; i++)); do
  ! listening $((port + i)) || fail "port $((port + i)) is in use; choose others with --port"
done
if [[ -z $generator ]]; then
  generator=$work/tallow
  go build -C "$(dirname "$0")/.." -o "$(realpath "$generator")" ./cmd/tallow
fi
tallow=${tallow:-$generator}
ulimit -n "$(ulimit -Hn)"

taskset -c "$server_cores" "$generator" bench disk "$work"
"start_${system%%-*}"
generate load "${load[@]}"
[[ -z $edges ]] || "$tallow" hot bench:board --edges "$edges" --controllers "$controllers" >&2
accompany 0
number=0
[[ $system != tallow* ]] || failovers_at_load=$(failovers)
benchmark=()
for argument in "$@" +; do
  if [[ $argument == + && ${benchmark[0]} == restart ]]; then
    restart_nodes
    benchmark=()
  elif [[ $argument == + && ${benchmark[0]} == stall ]]; then
    { sleep 6 && kill -STOP "${pids[@]:3:nodes}" && sleep 10 && kill -CONT "${pids[@]:3:nodes}"; } &
    benchmark=()
  elif [[ $argument == + && ${benchmark[0]} == none ]]; then
    benchmark=()
  elif [[ $argument == + ]]; then
    [[ $system == tallow-gateway && ${benchmark[0]} != verify ]] && benchmark+=(--gateway "$gateway")
    number=$((number + 1))
    accompany "$number" &
    run_benchmark "${benchmark[@]}"
    wait $!
    [[ ${benchmark[*]} != *--surge* && -z $companion || $system != tallow* ]] || report_strain
    [[ $system != tallow* ]] || report_handovers
    [[ -z $packet_cap ]] || echo "packets dropped so far at each node: $(dropped_packets)" >&2
    benchmark=()
  else
    benchmark+=("$argument")
  fi
done
