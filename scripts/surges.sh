#!/usr/bin/env bash
# Offers the finale and the game multiples of their highest rates, from each kind of client: see docs/limits.md#overload.
# It prints a table, and fails on a wrong answer. Each workload and client gets a fresh cluster.
#
# usage: [VARIABLE=VALUE...] scripts/surges.sh [options of compare.sh]
#
#   WORKLOADS        finale game
#   CLIENTS          tallow-plain tallow tallow-gateway
#   TIMES            2 5            multiples of the highest rate
#   GIVE_UP          1 3 6          seconds of silence after which a game server resends
#   SURGE            30             seconds
#   HIGHEST          (searched)     the highest rate with a p99 of 10 ms
#   SIZE             --full         flags for the data's size
#   BYSTANDER_CORES  (the generator's)
#   LOGS             (temporary)    a folder that keeps each cluster's whole output
set -euo pipefail

here=$(dirname "$0")
surge=${SURGE:-30}
lead_in=3 aftermath=4

# With $GATEWAY this is the companion that compare.sh runs.
if [[ -n ${GATEWAY:-} ]]; then
  (($1 > 0 && $1 <= BYSTANDER_RUNS)) || exit 0
  route=()
  [[ $CLIENT != tallow-gateway ]] || route=(--gateway "$GATEWAY")
  sleep $((lead_in + 2))
  exec taskset -c "${BYSTANDER_CORES:-$(taskset -pc $$ | awk '{ print $NF }')}" "$TIMING" bystander "$SEEDS" --duration "${surge}s" "${route[@]}"
fi

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
logs=${LOGS:-$work}
if [[ -z ${TIMING:-} ]]; then
  export TIMING=$work/timing
  go build -C "$here/.." -o "$TIMING" ./scripts/timing
fi
read -ra size <<<"${SIZE:---full}"
options=(--load "${size[*]}" "$@")

search() {
  "$here/compare.sh" "${options[@]}" "$CLIENT" search "$workload" "${size[@]}" | tail -n 1 | grep -oP '\d+(?= ops/s)'
}

# tabulate LABEL... turns compare.sh's output into a row for each run.
tabulate() {
  awk -v highest="$highest" -v labels="$(printf '%s;' "$@")" '
    BEGIN { split(labels, label, ";") }
    /^surge:/ { prompt = $2; fewest = $9; back = /never/ ? "never" : $(NF - 1) " s" }
    /^bystander:/ { beside = $6 " ms" ($8 > 0 ? ", " $8 " failed" : "") }
    /^so far:/ && label[row + 1] {
      peak = 0
      for (i = NF; $i ~ /^[0-9]+$/; i--) if ($i > peak) peak = $i
      printf "| %s | %d | %d%% | %d%% | %s | %s | %d | %d |\n", label[++row], prompt, 100 * prompt / highest, 100 * fewest / highest, back, beside, $3 - steps, peak
      steps = $3
    }'
}

echo "| workload | client | highest rate | offered | gives up after | answers within 1 s, a second | of the highest rate | in the worst second | score p99 back after | bystander's p99 | failover steps | peak MiB |"
echo "| --- | --- | ---: | --- | --- | ---: | ---: | ---: | --- | ---: | ---: | ---: |"
for workload in ${WORKLOADS:-finale game}; do
  for CLIENT in ${CLIENTS:-tallow-plain tallow tallow-gateway}; do
    export CLIENT
    highest=${HIGHEST:-$(search)}
    runs=() labels=()
    for times in ${TIMES:-2 5}; do
      for patience in ${GIVE_UP:-1 3 6}; do
        # The usual load is half the highest rate. The last step verifies every run.
        runs+=("$workload" "${size[@]}" --no-verify --rate $((highest / 2)) --surge $((2 * times)) --give-up-after "${patience}s"
          --surge-at "${lead_in}s" --surge-for "${surge}s" --duration $((lead_in + surge + aftermath))s +)
        labels+=("$workload | $CLIENT | $highest | $times× | $patience s")
      done
    done
    export BYSTANDER_RUNS=0 # in the game, every partition is overloaded
    [[ $workload != finale ]] || BYSTANDER_RUNS=${#labels[@]}
    "$here/compare.sh" "${options[@]}" --companion "$0" "$CLIENT" "${runs[@]}" verify 2>&1 |
      tee "$logs/$workload-$CLIENT.log" | tabulate "${labels[@]}" || { tail -n 20 "$logs/$workload-$CLIENT.log" >&2 && exit 1; }
  done
done
