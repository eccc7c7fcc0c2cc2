#!/usr/bin/env bash
# Times a bare replicated echo on the cores of `scripts/waits.sh finale`, which shows the least that an update could take there.
set -euo pipefail

if [[ ${1:-} == -h || ${1:-} == --help ]]; then
  cat <<'TEXT'
usage: [CORES=0-8] [DELAY=500us [DELAY_CORE=12]] scripts/floor.sh [--disk-delay 1ms] [--rate 1600] [--duration 8s]

Its files go to $TMPDIR. DELAY holds back each packet between the primary and a backup, and needs root.
TEXT
  exit
fi

scripts=$(dirname "$0")
[[ -z ${DELAY:-} || ${FLOOR_NAMESPACE_OF:-} == "$$" ]] || FLOOR_NAMESPACE_OF=$$ exec unshare --net "$0" "$@"
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; rm -rf "$work"' EXIT
go build -C "$scripts/.." -o "$work/" ./scripts/floor ./scripts/delay
if [[ -n ${DELAY:-} ]]; then
  # shellcheck source=/dev/null
  source "$scripts/network.sh"
  ip link set lo up
  divert_ports delay 7401 7402
  taskset -c "${DELAY_CORE:-12}" "$work/delay" delay "$DELAY" &
fi
taskset -c "${CORES:-0-8}" "$work/floor" "$@"
