#!/usr/bin/env bash
# Measures a cluster that holds eight times more data than it has memory: see journal/sizing-runs.md.
# Three nodes of 512 MiB load a million veterans, which takes 17 GB of disk. They then serve the
# game with cold logins, first straight after the load and then without the page cache.
#
# usage: [PLAYERS=N] [DURATION=TIME] scripts/cold.sh [options of compare.sh, but for --dir]
set -euo pipefail

work=$(mktemp -d "${TMPDIR:-/tmp}/tallow-cold.XXXXXX")
trap 'rm -rf "$work"' EXIT

# 12,000 operations and 1,000 logins of three reads each make 15,000 operations a second.
game=(game --servers 300 --rate 12000 --active-players 10000 --cold-logins 1000 --duration "${DURATION:-30s}")
"$(dirname "$0")/compare.sh" --nodes 3 --node-flags '--memory 512MiB' --dir "$work" \
  --load "--veterans --players ${PLAYERS:-1000000}" "$@" \
  tallow "${game[@]}" --no-verify + "${game[@]}" --uncache "$work"
