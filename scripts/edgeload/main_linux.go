// Command edgeload sends a board's primary what the world event's edges would, and prints what each update has cost it.
// It keeps no copies and runs no reads, so a few cores can stand for 32 machines. scripts/peak.sh runs it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// lanes is the number of goroutines among which the edges are shared out.
const lanes = 4

var (
	count       = flag.Int("edges", 32, "how many edges")
	rates       = flag.String("rates", "100000", "updates a second, for each run in turn; each comes with three reads")
	mix         = flag.String("mix", "event", "event, or scores for updates without reads")
	direct      = flag.Bool("direct", false, "send updates straight to the primary, as the Go client does, so that no pull is a mark")
	gap         = flag.Duration("gap", 1333*time.Microsecond, "the time between an edge's batches")
	members     = flag.Int("members", 4_000_000, "the size of the board")
	duration    = flag.Duration("duration", 5*time.Second, "the length of each run")
	backupCores = flag.String("backup-cores", "", "the cores to which the other nodes are moved")
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	nodes := strings.Fields(os.Getenv("NODE_PIDS"))
	if len(nodes) == 0 {
		log.Fatal("$NODE_PIDS must have ADDRESS=PID for each node")
	}
	seed, _, _ := strings.Cut(nodes[0], "=")
	var edges []*edge
	for range *count {
		edges = append(edges, must(dialEdge(seed, *gap)))
	}
	m := meter{client: must(driver.Dial(context.Background(), driver.Options{Seeds: []string{edges[0].client.Primary(board)}}))}
	for _, node := range nodes {
		address, pid, _ := strings.Cut(node, "=")
		process := must(procfs.NewProc(must(strconv.Atoi(pid))))
		if address == edges[0].client.Primary(board) {
			m.address, m.primary = address, process
			continue
		}
		if m.backup = process; *backupCores != "" {
			must(exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", *backupCores, pid).Output())
		}
	}
	fmt.Fprintln(os.Stderr, "the primary is process", m.primary.PID)
	failed := false
	for i, rate := range strings.Fields(*rates) {
		if i == 0 { // for the caches, and for the socket threads to start
			run(edges, must(strconv.Atoi(rate)), 2*time.Second)
		}
		before := m.read()
		sum := run(edges, must(strconv.Atoi(rate)), *duration)
		report(sum, before, m.read())
		failed = failed || sum.failures > 0
	}
	if failed {
		os.Exit(1)
	}
}

// run returns what all edges have seen, once their updates have ended.
func run(edges []*edge, rate int, length time.Duration) (sum tally) {
	schedule := workload.Schedule{Mix: workload.Mix(*mix), Rate: rate, Seed: rand.Uint64()}
	if schedule.Mix != workload.Scores {
		schedule.Rate *= 4
	}
	var running sync.WaitGroup
	var mutex sync.Mutex
	for own := range slices.Chunk(edges, (len(edges)+lanes-1)/lanes) {
		schedule.Seed++
		source := workload.NewStream(workload.Dataset{Members: *members}, schedule, 0, 0)
		pause := float64(time.Second) * float64(len(edges)) / float64(len(own)) / schedule.BurstsPerSecond()
		running.Go(func() {
			t := drive(own, source, pause, length)
			mutex.Lock()
			defer mutex.Unlock()
			sum.updates, sum.reads = append(sum.updates, t.updates...), append(sum.reads, t.reads...)
			sum.pulls, sum.pulledBytes, sum.failures = sum.pulls+t.pulls, sum.pulledBytes+t.pulledBytes, sum.failures+t.failures
			if t.firstFailure != nil {
				log.Print(t.firstFailure)
			}
		})
	}
	running.Wait()
	return sum
}

// drive sends bursts at random, with some mean pause in nanoseconds.
func drive(edges []*edge, source *workload.Stream, pause float64, length time.Duration) *tally {
	t := new(tally)
	for _, e := range edges {
		e.tally = t
	}
	due, end := clock(), clock()+length
	for now := clock(); now < end || slices.ContainsFunc(edges, func(e *edge) bool { return e.underWay > 0 }); now = clock() {
		for ; due <= now && now < end; due += time.Duration(rand.ExpFloat64() * pause) {
			if e := edges[rand.N(len(edges))]; e.follower.TakesWrites(now) && e.underWay < mostUnderWay {
				e.submit(source.Next(), now)
			}
		}
		for _, e := range edges {
			e.poll(now)
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(50*time.Microsecond))), nil) // the runtime's timers can be a millisecond late
	}
	return t
}

// A meter reads what the nodes have used.
type meter struct {
	client          *driver.Client
	address         string
	primary, backup procfs.Proc
}

// A usage is in seconds.
type usage struct{ at, core, primary, backup float64 }

func (m *meter) read() usage {
	link := must(m.client.DialNode(context.Background(), m.address))
	defer link.Close()
	must(link.Write([]byte("INFO ALL\r\n")))
	busy := regexp.MustCompile(`core_busy_milliseconds_total:(\d+)\r`)
	var info []byte
	for buffer := make([]byte, 4096); !busy.Match(info); {
		info = append(info, buffer[:must(link.Read(buffer))]...)
	}
	core := must(strconv.ParseFloat(string(busy.FindSubmatch(info)[1]), 64)) / 1000
	return usage{clock().Seconds(), core, must(m.primary.Stat()).CPUTime(), must(m.backup.Stat()).CPUTime()}
}

func report(t tally, before, after usage) {
	updates, seconds := float64(len(t.updates)), after.at-before.at
	each := func(from, to float64) float64 { return (to - from) * 1e6 / updates }
	fmt.Printf("%.0f updates/s, %.0f pulls/s, %.1f MB/s of changes, %d failed; ms: update %s, read %s; µs an update: primary %.2f, backup %.2f, core %.2f\n",
		updates/seconds, float64(t.pulls)/seconds, float64(t.pulledBytes)/seconds/1e6, t.failures, quantiles(t.updates), quantiles(t.reads),
		each(before.primary, after.primary), each(before.backup, after.backup), each(before.core, after.core))
}

func quantiles(waits []time.Duration) string {
	if slices.Sort(waits); len(waits) == 0 {
		return "none"
	}
	return fmt.Sprintf("p50 %.2f p99 %.2f", 1000*waits[len(waits)/2].Seconds(), 1000*waits[len(waits)*99/100].Seconds())
}
