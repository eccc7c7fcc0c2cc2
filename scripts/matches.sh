#!/usr/bin/env bash
# Times whole matches through gateways, on a machine of 32 cores.
set -euo pipefail

usage() {
  cat <<'TEXT'
usage: [VARIABLE=VALUE...] scripts/matches.sh 'FLAGS'... [-- OPTIONS OF compare.sh]

Each FLAGS is one run of `tallow bench match`, and all share one load. The nodes and gateways share 22 cores.
If FLAGS begins with the word stall, all nodes are paused for 10 s, a few seconds into that run.
The report has a line for each run: each operation's rate, p50 and p99 in ms, and the cores that the store used.

  NODES     12
  GATEWAYS  4
  MEMBERS   1000000
  PLAYERS   100000
TEXT
}

runs=() titles=()
while (($# > 0)) && [[ $1 != -- ]]; do
  [[ $1 != -h && $1 != --help ]] || { usage && exit; }
  read -ra flags <<<"$1"
  [[ ${flags[0]} != stall ]] || runs+=(stall +) flags=("${flags[@]:1}")
  runs+=(match "${flags[@]}" +) titles+=("$1")
  shift
done
((${#runs[@]} > 0)) || { usage >&2 && exit 2; }
shift || true

export TALLOW_SERVERS=400 TALLOW_DURATION=6s
log=$(mktemp) cores=$(mktemp)
trap 'rm -f "$log" "$cores"' EXIT
"$(dirname "$0")/compare.sh" --nodes "${NODES:-12}" --gateways "${GATEWAYS:-4}" --server-cores 0-21 --generator-cores 22-31 --cpu-log "$cores" \
  --load "--members ${MEMBERS:-1000000} --players ${PLAYERS:-100000}" "$@" tallow-gateway "${runs[@]:0:${#runs[@]}-1}" >"$log" 2>&1 || grep -v level=INFO "$log" | tail -n 20 >&2

awk '
  /^(match|trade|read|get|score|other)  / { line = line $1 " " $3 "/s " $4 "/" $5 "; " }
  /^waits over|^WRONG| errors  / { line = line $0 "; " }
  /^verified/ { print line $4 " wrong"; line = "" }' "$log" |
  paste -d '\n' <(printf '%s\n' "${titles[@]}" | paste -d ':' - <(sed 's/.*/ & cores/' "$cores")) -
