package bench

import (
	"context"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// This file asks nodes and gateways where a run's time went.

// A Breakdown is what one node or gateway says of a run.
type Breakdown struct {
	Address string `json:"address"`
	// Computing and System are processors in use. Polling is the part of those that waited for work, and Core the time in which the core worked.
	Computing float64 `json:"computing"`
	System    float64 `json:"system"`
	Polling   float64 `json:"polling"`
	Core      float64 `json:"core"`
	// Refusals counts its TRYAGAIN replies a second.
	Refusals float64 `json:"refusals"`
	// Typical and Slowest give the microseconds of score updates by stage, over the run's last 5 to 10 s.
	Typical map[string]int64 `json:"typical,omitempty"`
	Slowest map[string]int64 `json:"slowest,omitempty"`
}

// serverInfo is a reply to INFO, by section and field. It is nil if the server did not answer.
type serverInfo map[string]map[string]string

func (info serverInfo) number(section, field string) float64 {
	value, _ := strconv.ParseFloat(info[section][field], 64) // a gateway or an older release lacks some
	return value
}

func (info serverInfo) refusals() float64 {
	return float64(parseCounts(info["Errorstats"]["errorstat_TRYAGAIN"])["count"])
}

func (s *Session) askInfo(ctx context.Context, address string) serverInfo {
	server := redis.NewClient(&redis.Options{Addr: address, Username: s.options.User, Password: s.options.Password, TLSConfig: s.options.TLS, MaxRetries: -1})
	defer func() { _ = server.Close() }()
	return server.InfoMap(ctx, "everything").Val()
}

// watchServers asks the board's primary, the seeds and the first gateway, at the end of the warm-up and when stop is called.
func (s *Session) watchServers(ctx context.Context, plan Plan, origin time.Time) (stop func() []Breakdown) {
	gateway, _, _ := strings.Cut(plan.Gateways, ",")
	addresses := slices.Concat([]string{s.store.Primary(workload.BoardKey), gateway}, s.options.Seeds)
	slices.Sort(addresses)
	addresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" })
	first := make(chan []serverInfo, 1)
	timer := time.AfterFunc(time.Until(origin), func() {
		var all []serverInfo
		for _, address := range addresses {
			all = append(all, s.askInfo(ctx, address))
		}
		first <- all
	})
	return func() (all []Breakdown) {
		if timer.Stop() {
			return nil
		}
		for i, before := range <-first {
			if after := s.askInfo(ctx, addresses[i]); before != nil && after != nil {
				all = append(all, breakDown(addresses[i], before, after))
			}
		}
		return all
	}
}

func breakDown(address string, before, after serverInfo) Breakdown {
	gain := func(section, field string) float64 {
		return after.number(section, field) - before.number(section, field)
	}
	seconds := gain("Server", "server_time_usec") / 1e6
	return Breakdown{
		Address: address, Computing: gain("CPU", "used_cpu_user") / seconds, System: gain("CPU", "used_cpu_sys") / seconds,
		Polling: gain("Tallow", "polling_milliseconds_total") / 1000 / seconds, Core: gain("Tallow", "core_busy_milliseconds_total") / 1000 / seconds,
		Refusals: (after.refusals() - before.refusals()) / seconds,
		Typical:  parseCounts(after["Stages"]["stages_zincrby_typical"]), Slowest: parseCounts(after["Stages"]["stages_zincrby_slowest"]),
	}
}

func parseCounts(field string) map[string]int64 {
	times := map[string]int64{}
	for part := range strings.SplitSeq(field, ",") {
		if name, value, found := strings.Cut(part, "="); found {
			times[name], _ = strconv.ParseInt(value, 10, 64)
		}
	}
	return times
}

func (b *Breakdown) print(w io.Writer) {
	measure.Printf(w, "cores at %q: %.2f computing and %.2f in system calls, of which %.2f polling; its core was %.0f%% busy, and it refused %.0f requests a second\n",
		b.Address, b.Computing, b.System, b.Polling, 100*b.Core, b.Refusals)
	if len(b.Typical) == 0 {
		return
	}
	measure.Printf(w, "stages in µs, typical/slowest 1%%: all %d/%d", b.Typical["usec"], b.Slowest["usec"])
	for stage := range stages.Stage(stages.Count) {
		if typical, slowest := b.Typical[stage.String()], b.Slowest[stage.String()]; typical+slowest > 0 {
			measure.Printf(w, ", %v %d/%d", stage, typical, slowest)
		}
	}
	measure.Printf(w, "\n")
}
