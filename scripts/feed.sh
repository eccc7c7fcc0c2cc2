#!/usr/bin/env bash
# Finds the finale's highest rate, and that of score updates alone, with a feed on the board.
# FEED=0 leaves it out. Arguments are more options for compare.sh.
set -euo pipefail

# As compare.sh's companion, it creates the feed, and shows its lag during each benchmark.
if [[ -n ${CONTROLLERS:-} ]]; then
  if [[ ${FEED:-1} == 0 ]]; then
    exit
  elif [[ $1 == 0 ]]; then
    exec "$TALLOW" feed create board --match bench:board --shards 1 --controllers "$CONTROLLERS"
  fi
  sleep 5
  "$TALLOW" status --controllers "$CONTROLLERS" | grep '^feed:' || true
  exit
fi

exec "$(dirname "$0")/compare.sh" --server-cores 0-14 --node-cores '0-2 3-5 6-8 9-11 12-14' --generator-cores 15-31 \
  --load '--members 1000000 --players 0' --companion "$(realpath "$0")" "$@" \
  tallow search finale --servers 3000 --rate 100000 --hold 0 --duration 1500ms --warmup 500ms + scores --duration 5s --warmup 1s
