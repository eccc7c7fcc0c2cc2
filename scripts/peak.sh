#!/usr/bin/env bash
# Measures what an update costs the board's primary while 32 edges feed it, in about 20 seconds.
set -euo pipefail

usage() {
  cat <<'TEXT'
usage: [VARIABLE=VALUE...] scripts/peak.sh [OPTIONS OF compare.sh]

Three nodes hold the board. scripts/edgeload imitates the world event's edges, with their updates and
their marks. Each run prints a line, which ends with the CPU time of the primary and of a backup for each
update, and then the time of the core's turns. That includes any time for which the core was preempted.

  PRIMARY_CORES  0-7, which nothing else should use
  OTHER_CORES    8-15, for the backups and the edges
  RATES          100000 updates a second; several are run in turn on one load
  MEMBERS        4000000
  FLAGS          more flags for edgeload, such as --mix scores for no reads, or --duration 10s

To compare builds, keep one generator: scripts/peak.sh --generator NEW --tallow OLD
TEXT
}

others=${OTHER_CORES:-8-15} members=${MEMBERS:-4000000}
here=$(dirname "$0")

# compare.sh calls this script back as its companion.
if [[ -n ${NODE_PIDS:-} ]]; then
  read -ra flags <<<"${FLAGS:-}"
  exec "$EDGELOAD" --rates "${RATES:-100000}" --members "$members" --backup-cores "$others" "${flags[@]}"
fi
[[ ${1:-} == -h || ${1:-} == --help ]] && usage && exit

EDGELOAD=$(mktemp)
export EDGELOAD
trap 'rm -f "$EDGELOAD"' EXIT
go build -C "$here/.." -o "$EDGELOAD" ./scripts/edgeload
"$here/compare.sh" --nodes 3 --node-cores "${PRIMARY_CORES:-0-7}" --server-cores "$others" --generator-cores "$others" \
  --node-flags '--memory 8GiB' --load "--members $members --players 0" --companion "$(realpath "$0")" "$@" tallow none
