#!/usr/bin/env bash
# Writes cmd/tallow/default.pgo, a CPU profile by which every later `go build` decides what to inline. It needs
# valkey-benchmark 9.1, and 20 ports from $PORT (7400). Such a build takes 3 to 15% less CPU for each command.
# No profile is checked in, since CI would compile every dependency again for it: see journal/everyday-commands.md.
# Use it where nodes are short of CPU, and run the tests with the profile in place.
set -euo pipefail
cd "$(dirname "$0")/.."

port=${PORT:-7400}
work=$(mktemp --directory)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

# The shipped program has no profiler, so this build gets one, which SIGUSR1 starts and then stops.
cat >"$work/profiler.go" <<GO
package main

import (
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
)

func init() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		<-signals
		file, _ := os.CreateTemp("$work", "*.profile")
		pprof.StartCPUProfile(file)
		<-signals
		pprof.StopCPUProfile()
		os.Rename(file.Name(), file.Name()+".done")
	}()
}
GO
echo "{\"Replace\": {\"$PWD/cmd/tallow/profiler.go\": \"$work/profiler.go\"}}" >"$work/overlay.json"
go build -pgo=off -overlay "$work/overlay.json" -o "$work/tallow" ./cmd/tallow

"$work/tallow" dev --dir "$work/data" --port "$port" >"$work/log" &
until grep -q ^ready "$work/log"; do kill -0 $! && sleep 0.1 || exit; done
mapfile -t servers < <(awk '$1 ~ /^(gateway|n[0-9])$/ { print $4 }' "$work/log")
node=127.0.0.1:$((port + 4))

kill -USR1 "${servers[@]}"
"$work/tallow" bench finale --seeds "$node" --rate 40000 --duration 8s
"$work/tallow" bench game --seeds "$node" --rate 15000 --duration 5s
for route in "-p $port" "-p $((port + 4)) --cluster"; do
	# shellcheck disable=SC2086 # A route is several words.
	valkey-benchmark $route -q -r 100000 -P 16 --duration 2 -t set,get,hset
done
valkey-benchmark -p "$port" -q -c 1 --duration 2 eval_ro 'local sum = 0 for i = 1, 1000 do sum = sum + i % 7 end return sum' 1 key
kill -USR1 "${servers[@]}"

until profiles=("$work"/*.done) && ((${#profiles[@]} == ${#servers[@]})); do sleep 0.1; done
go tool pprof -proto -output cmd/tallow/default.pgo "${profiles[@]}"
