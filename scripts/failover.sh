#!/usr/bin/env bash
# Plays the full finale twice on one cluster: undisturbed, and then while the board's
# primary is killed and the board is moved to a node that lacks it.
#
# usage: scripts/failover.sh [OPTIONS OF compare.sh]
set -euo pipefail

# Without $GATEWAY this is the benchmark. With it, it is the companion that compare.sh runs.
if [[ -z ${GATEWAY:-} ]]; then
  exec "$(dirname "$0")/compare.sh" --companion "$0" "$@" tallow-plain finale --full --duration 20s + finale --full --duration 30s
fi
(($1 == 2)) || exit 0

board=bench:board
place() { "$TALLOW" locate "$board" --controllers "$CONTROLLERS" --json | tr -d ' \n'; }

sleep 12
primary=$(place | sed 's/.*"primary":"\([^"]*\)".*/\1/')
kill -KILL "$(pgrep -f -- "node --name $primary .*--controllers $CONTROLLERS")"
sleep 4
for node in n0 n1 n2 n3 n4; do
  if [[ $node != "$primary" && $(place) != *\"$node\"* ]]; then
    "$TALLOW" move --key "$board" --to "$node" --controllers "$CONTROLLERS" >/dev/null
    echo "killed $primary, and moved the board to $node"
    exit 0
  fi
done
echo "no node lacks the board" >&2
exit 1
