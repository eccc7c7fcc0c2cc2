#!/usr/bin/env bash
# Times the finale, or the slice of the world event that one machine can carry, in about half a minute.
set -euo pipefail

usage() {
  cat <<'TEXT'
usage: [VARIABLE=VALUE...] scripts/waits.sh finale|slice [OPTIONS OF compare.sh]

The finale runs on five nodes that share 8 cores. The slice is all of the event's updates, through
all the gateways, and the reads of the first, which has 2 cores; its three nodes have 4 cores each.
They need a machine of 13 and 32 cores. The last line of each rate's report has the waits in ms.

  SYSTEM    tallow-plain for the finale, tallow-gateway for the slice; see compare.sh
  RATES     30000 or 400000; several are run in turn on one load
  MEMBERS   5000000
  EDGES     24, for the slice
  DURATION  8s
  WARMUP    2s, or 10s for the slice, in which the first gateway fills its copy
  FLAGS     more flags for tallow bench, such as --echo

For a cloud's disks and zones: scripts/waits.sh finale --delay 500us --node-flags --simulate-log-delay=1ms
To compare builds, keep one generator: scripts/waits.sh finale --generator NEW --tallow OLD
TEXT
}

case ${1:-} in
  finale)
    system=${SYSTEM:-tallow-plain} rates=${RATES:-30000} warmup=2s
    workload=(finale)
    layout=(--server-cores 0-7 --generator-cores 8-11 --delay-cores 12 --pin 2 --io-threads 2)
    ;;
  slice)
    system=${SYSTEM:-tallow-gateway} rates=${RATES:-400000} warmup=10s
    workload=(event --slice "${EDGES:-24}")
    layout=(--nodes 3 --node-cores '0-3 4-7 8-11' --node-flags '--memory 8GiB' --gateways "${EDGES:-24}"
      --gateway-cores '12-13 14-25' --server-cores 14-25 --generator-cores 26-30 --delay-cores 31)
    ;;
  -h | --help) usage && exit ;;
  *) usage >&2 && exit 2 ;;
esac
shift

read -ra flags <<<"${FLAGS:-}"
runs=()
for rate in $rates; do
  runs+=("${workload[@]}" --servers 3000 --rate "$rate" --warmup "${WARMUP:-$warmup}" --duration "${DURATION:-8s}" --spin --stages --no-verify "${flags[@]}" +)
done

# summarize keeps what a reader needs to trust a report, and ends with its waits.
summarize() {
  awk '
    /^(score update|rank read|generator lateness) / { waits[$1] = "p50 " $(NF - 3) " p99 " $(NF - 2) " p99.9 " $(NF - 1) " max " $NF }
    /^the latencies are void/ { void = " VOID" }
    /^cores at/ { cores = $0 }
    /^stages/ { print cores; print }
    /^(generator:|errors: [^0]|WRONG|surge:|served in|so far:|packets dropped|  +[0-9]+  ")/ { print }
    /^verified/ { verified = $0 }
    /^all / { served = $3 }
    /^not verified/ {
      summary = summary served " ops/s" void "; late " waits["generator"] "; read " waits["rank"] "; update " waits["score"] "\n"
      void = ""
    }
    END { printf "%s\n%s", verified, summary }'
}

log=$(mktemp)
trap 'rm -f "$log"' EXIT
"$(dirname "$0")/compare.sh" "${layout[@]}" --load "--members ${MEMBERS:-5000000} --players 0" "$@" "$system" "${runs[@]}" verify 2>&1 |
  tee "$log" | summarize || { tail -n 30 "$log" >&2 && exit 1; }
