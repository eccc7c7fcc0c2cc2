#!/usr/bin/env bash
# Measures a season's end on boards of 5M members, with default settings: see journal/streamed-results.md.
# The full finale runs three times: alone, while another partition of its primary's node archives two boards
# through a gateway, and while its own board is copied. It needs valkey-cli, and fails on a wrong answer.
#
# usage: scripts/season.sh [options of compare.sh]
set -euo pipefail

members=5000000
half=$((members / 2))

# Without $GATEWAY this is the benchmark. With it, it is the companion that compare.sh runs.
if [[ -z ${GATEWAY:-} ]]; then
  finale=(finale --full --players 20000 --no-verify --warmup 4s)
  exec "$(dirname "$0")/compare.sh" --load '--full --players 20000' --companion "$0" "$@" \
    tallow "${finale[@]}" --duration 8s + "${finale[@]}" --duration 22s + "${finale[@]}" --duration 6s
fi

cli() { valkey-cli -h "${GATEWAY%:*}" -p "${GATEWAY#*:}" "$@"; }

# fill KEY FIRST adds the players from FIRST on, each with their number as the score.
fill() {
  seq "$2" $(($2 + members - 1)) |
    awk -v key="$1" '{ printf "%s %d player:%07d%s", NR % 1000 == 1 ? "ZADD " key : "", $1, $1, NR % 1000 ? "" : "\r\n" }' |
    cli --pipe >/dev/null
}

# timed WANTED COMMAND... checks a reply against a pattern, and prints how long it took.
timed() {
  local began=${EPOCHREALTIME/./} reply
  reply=$(cli "${@:2}" | xargs)
  echo "season: $(((${EPOCHREALTIME/./} - began) / 1000)) ms: ${*:2} -> ${reply:0:24}"
  [[ $reply =~ ^($1)$ ]] || exit 1
}

# first_read KEY MEMBER SCORE reads the top of a result, unless it does not fit beside the live board, and deletes it.
first_read() {
  timed "player:$2 $3|OOM .*" ZREVRANGE "$1" 0 0 WITHSCORES
  cli DEL "$1" >/dev/null
}

case $1 in
  0)
    fill '{season}a' 0
    fill '{season}b' "$half"
    primary=$("$TALLOW" locate --controllers "$CONTROLLERS" --json bench:board | grep -oP '"primary": *"\K[^"]+')
    "$TALLOW" move --controllers "$CONTROLLERS" --key '{season}a' --to "$primary" >&2
    sleep 6 # until the two boards no longer count as being written
    cli ZRANK bench:board nobody >/dev/null
    ;;
  2)
    sleep 6
    for key in bench:board '{season}a'; do "$TALLOW" locate --controllers "$CONTROLLERS" "$key"; done
    timed 1 COPY '{season}a' '{season}copy'
    first_read '{season}copy' $((members - 1)) $((members - 1))
    timed $((members + half)) ZUNIONSTORE '{season}union' 2 '{season}a' '{season}b'
    first_read '{season}union' $((members - 1)) $((2 * (members - 1)))
    timed "$members" ZRANGESTORE '{season}all' '{season}a' 0 -1
    first_read '{season}all' $((members - 1)) $((members - 1))
    timed "$half" ZREMRANGEBYRANK '{season}a' "$half" -1
    first_read '{season}a' $((half - 1)) $((half - 1))
    ;;
  3)
    sleep 6
    timed 1 COPY bench:board '{bench:board}archive'
    timed "$members" ZCARD '{bench:board}archive'
    ;;
esac
