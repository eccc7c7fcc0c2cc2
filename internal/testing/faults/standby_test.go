package faults

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

const (
	regionPartitions = 8
	regionSecret     = "both-regions-know-this"
)

// A region is one cluster of a pair.
type region struct {
	*rig
	// ownLog is how much each node had logged when a new standby gave up its own data, whose positions mean something else.
	ownLog map[*process]int
}

// startRegions starts two clusters of those sizes. Their logs are short, and every replica often logs a digest.
func startRegions(t *testing.T, sourceNodes, standbyNodes int, env ...string) (source, standby *region) {
	t.Helper()
	t.Parallel()
	start := func(nodes int) *region {
		r := startRig(t, testcluster.Options{Nodes: nodes, Partitions: regionPartitions, Env: append([]string{
			"TALLOW_MEMORY=512MiB", "TALLOW_KEEP_LOG=1MiB", "TALLOW_AUDIT_INTERVAL=1s", "TALLOW_LOG_LEVEL=debug", "TALLOW_CLUSTER_SECRET=" + regionSecret}, env...)})
		r.client = r.newClient()
		return &region{rig: r}
	}
	return start(sourceNodes), start(standbyNodes)
}

func (r *region) follow(source *region, flags ...string) {
	r.t.Helper()
	r.MustRun(append([]string{"standby", "follow", source.ControllerList()}, flags...)...)
	r.ownLog = map[*process]int{}
	for _, node := range r.Nodes {
		r.ownLog[node] = len(node.Log())
	}
}

// takeOver switches to this region. On a slow machine it may lag by over 3 s, and the switch then rightly does not begin.
// Only that refusal is followed by another try.
func (r *region) takeOver() {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		_, err := r.Run("standby", "promote")
		if err != nil && !tooFarBehind.MatchString(err.Error()) {
			r.t.Fatal(err)
		}
		return err
	})
}

var tooFarBehind = regexp.MustCompile(`has waited \S+ to be close behind a source that serves: .*; nothing has changed`)

// awaitInstant waits until a standby has all that was acknowledged before the call.
func (r *region) awaitInstant() {
	r.t.Helper()
	now := time.Now().UnixMilli()
	r.awaitStatus("caught up", func(s *admin.Status) bool { return s.Healthy && s.Standby != nil && s.Standby.Instant > now })
}

// outgrowLogs writes until the nodes have trimmed all that they could, so that a reader without a lease needs bases.
func (r *region) outgrowLogs() {
	r.t.Helper()
	for i := range 8 * regionPartitions {
		r.expect("+OK", "SET", fmt.Sprint("ballast", i), strings.Repeat("x", 128<<10))
	}
}

// bases counts those that the running nodes have pulled since they started.
func (r *region) bases() (count int) {
	r.t.Helper()
	for _, node := range r.Nodes {
		reply, err := ask(node, testcluster.Patience, "INFO", "everything")
		found := regexp.MustCompile(`standby_bases_total:(\d+)`).FindSubmatch(reply.Bytes)
		if found == nil {
			r.t.Fatalf("%s answers INFO with %s (%v)", node.Name, reply, err)
		}
		bases, _ := strconv.Atoi(string(found[1]))
		count += bases
	}
	return count
}

// expectRefusal waits until every node says why the cluster serves nothing.
func (r *region) expectRefusal(why string) {
	r.t.Helper()
	for _, node := range r.Nodes {
		for _, command := range [][]string{{"ZCARD", board}, {"SET", "stray", "1"}, {"PUBLISH", "news", "1"}} {
			r.awaitRefusal(node, why, command...)
		}
	}
}

func (r *region) awaitRefusal(at *process, why string, command ...string) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		if reply, err := ask(at, testcluster.Patience, command...); err != nil || reply.Kind != resp.Error || !strings.Contains(string(reply.Bytes), why) {
			return fmt.Errorf("%s answers %q with %s (%v)", at.Name, command, reply, err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
}

var digestLine = regexp.MustCompile(`took a digest.* partition=(\d+) position=(\S+) digest=(\d+) stamp=(\d+)`)

type auditedAt struct{ partition, position, stamp string }

func (r *region) digestsOf(node *process) map[auditedAt]string {
	digests := map[auditedAt]string{}
	for _, line := range digestLine.FindAllStringSubmatch(node.Log()[r.ownLog[node]:], -1) {
		digests[auditedAt{line[1], line[2], line[4]}] = line[3]
	}
	return digests
}

// expectSameData waits until three replicas of each of a standby's partitions have been through a new audit of the source's.
// Their digests must equal the source's, then and at every earlier one.
func (r *region) expectSameData(source *region) {
	r.t.Helper()
	ofSource := func() map[auditedAt]string {
		all := map[auditedAt]string{}
		for _, node := range source.Nodes {
			maps.Copy(all, source.digestsOf(node))
		}
		return all
	}
	old := ofSource()
	r.await("every replica of the standby has been compared", func() bool {
		want, agreeing, compared := ofSource(), map[auditedAt]int{}, map[string]bool{}
		for _, node := range r.Nodes {
			for at, digest := range r.digestsOf(node) {
				if want[at] != "" && want[at] != digest {
					r.t.Fatalf("at %v, %s of the standby has the digest %s, and the source %s", at, node.Name, digest, want[at])
				}
				if agreeing[at]++; agreeing[at] == 3 && want[at] != "" && old[at] == "" {
					compared[at.partition] = true
				}
			}
		}
		return len(compared) == regionPartitions
	})
	r.expectAuditsAgreed()
}

// A season is game servers that each send score updates and matches in turn. A match is a block across three slots.
// Each event is repeated under its request ID, at whichever region is current, until it is acknowledged.
type season struct {
	t       *testing.T
	region  atomic.Pointer[client.Client]
	played  [8]atomic.Int64
	ending  atomic.Bool
	playing sync.WaitGroup
	servers [8][]seasonEvent
}

type seasonEvent struct {
	id           string
	acknowledged time.Time
}

// These are a server's pauses between events. A test that ends its source wants many of them under way at that moment.
const calmSeason, busySeason = 10 * time.Millisecond, 2 * time.Millisecond

func startSeason(first *region, pause time.Duration) *season {
	s := &season{t: first.t}
	s.region.Store(first.client)
	for server := range s.servers {
		s.playing.Go(func() {
			for number := 0; !s.ending.Load(); number++ {
				id := client.NewRequestID(time.Now(), fmt.Sprint(server, "-", number))
				s.send(server, number, id)
				s.servers[server] = append(s.servers[server], seasonEvent{id, time.Now()})
				s.played[server].Add(1)
				time.Sleep(pause)
			}
		})
	}
	first.t.Cleanup(s.end)
	return s
}

func (s *season) end() {
	s.ending.Store(true)
	s.playing.Wait()
}

// awaitPlay waits for many more events of every server. Each event has its own patience, since only a hang is a failure.
func (s *season) awaitPlay(r *region) {
	s.t.Helper()
	var before [len(s.played)]int64
	for server := range before {
		before[server] = s.played[server].Load()
	}
	for event := range int64(25) {
		for server := range before {
			r.await(fmt.Sprint("server ", server, " plays on"), func() bool { return s.played[server].Load() > before[server]+event })
		}
	}
}

// send gives up only if there is no region. An attempt has no time limit, which on a slow machine could cut every one short.
func (s *season) send(server, number int, id string) {
	for current := s.region.Load(); current != nil && s.t.Context().Err() == nil; current = s.region.Load() {
		ctx, cancel := context.WithCancel(s.t.Context())
		go func() {
			defer cancel()
			for ctx.Err() == nil && s.region.Load() == current {
				time.Sleep(20 * time.Millisecond)
			}
		}()
		var err error
		once := current.Once(id)
		if number%2 == 0 {
			_, err = once.Do(ctx, "ZINCRBY", board, 1, server)
		} else {
			_, err = once.Multi(ctx, client.Command{"ZINCRBY", board, 1, server}, client.Command{"INCR", fmt.Sprint("won", server)}, client.Command{"DECR", fmt.Sprint("paid", server)})
		}
		if cancel(); err == nil {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// counted returns how many of a server's events a region has. They must be its first ones, each whole.
func (s *season) counted(r *region, server int) int {
	s.t.Helper()
	number := func(command ...any) int {
		reply, err := r.client.Do(s.t.Context(), command...)
		if err != nil {
			s.t.Fatal(err)
		}
		text, _ := reply.Text()
		value, _ := strconv.Atoi(text)
		return value
	}
	score, won, paid := number("ZSCORE", board, server), number("GET", fmt.Sprint("won", server)), number("GET", fmt.Sprint("paid", server))
	if won != score/2 || paid != -won {
		s.t.Fatalf("server %d has a score of %d, which takes %d matches, but wallets of %d and %d", server, score, score/2, won, paid)
	}
	return score
}

func (s *season) expectExact(r *region) {
	s.t.Helper()
	for server, events := range s.servers {
		if counted := s.counted(r, server); counted != len(events) {
			s.t.Errorf("server %d sent %d events, and %d have counted", server, len(events), counted)
		}
	}
}

func TestStandbyKeepsUpThroughFaultsOnBothSides(t *testing.T) {
	source, standby := startRegions(t, 5, 4)
	s := startSeason(source, calmSeason)
	standby.follow(source)
	standby.expectRefusal("is a standby")
	for _, r := range []*region{source, standby} {
		victim := r.Nodes[0]
		victim.Kill()
		s.awaitPlay(source)
		victim.Start()
		r.awaitWhole()
		r.MustRun("drain", r.Nodes[1].Name)
		standby.awaitInstant()
	}
	standby.Nodes[2].Wipe()
	standby.Nodes[2].Start()
	standby.awaitWhole()
	standby.expectSameData(source)
}

func TestStandbyOutlastsACutLink(t *testing.T) {
	source, standby := startRegions(t, 4, 3)
	s := startSeason(source, calmSeason)
	s.awaitPlay(source)
	source.awaitTrimmed() // so that a move's newcomer starts from a snapshot
	standby.follow(source)
	cutLink := func() {
		standby.awaitInstant()
		for _, node := range source.Nodes {
			source.network.cut(node.Name, standbyNodes)
		}
		source.outgrowLogs()
	}

	// The leases keep the logs. A primary that is new to its partition never had those, so the backups send them.
	standby.expectSameData(source)
	before := standby.bases()
	cutLink()
	primary, first, second := source.replicas(board)
	source.lead(board, source.Nodes[slices.IndexFunc(source.Nodes, func(node *process) bool { return node != primary && node != first && node != second })])
	source.network.reset()
	standby.expectSameData(source)
	if copied := standby.bases() - before; copied > 0 {
		t.Errorf("%d partitions were copied again, though the source had their logs", copied)
	}

	// A restart ends a node's leases.
	cutLink()
	source.KillAll()
	source.StartAll()
	source.awaitWhole()
	source.awaitTrimmed()
	source.network.reset()
	standby.expectSameData(source)
	if standby.bases() == before {
		t.Error("the standby has caught up without a base")
	}
	standby.takeOver()
	s.region.Store(standby.client)
	s.end()
	s.expectExact(standby)
}

// awaitTrimmed returns once no node has the log segments that it has now.
func (r *region) awaitTrimmed() {
	r.t.Helper()
	var old []string
	for _, node := range r.Nodes {
		old = append(old, logSegments(node)...)
	}
	r.await("the logs are trimmed", func() bool {
		r.outgrowLogs()
		return !slices.ContainsFunc(r.Nodes, func(node *process) bool {
			return slices.ContainsFunc(logSegments(node), func(name string) bool { return slices.Contains(old, name) })
		})
	})
}

func TestResendsCountOnceAfterTheSourceIsLost(t *testing.T) {
	source, standby := startRegions(t, 3, 3)
	s := startSeason(source, busySeason)
	standby.follow(source)
	s.awaitPlay(source)
	standby.awaitInstant()
	s.awaitPlay(source)
	source.KillAll()
	lostAt := time.Now()
	s.ending.Store(true) // so that each server gives up one event at most
	s.region.Store(nil)
	s.end()
	standby.Nodes[0].Restart() // its log has entries past the instant

	if _, err := standby.Run("standby", "promote"); err == nil {
		t.Fatal("it was promoted without its source, and with no consent to a loss")
	}
	standby.MustRun("standby", "promote", "--accept-data-loss")
	instant := time.UnixMilli(standby.awaitStatus("promoted", func(s *admin.Status) bool { return s.Healthy }).Standby.Instant)
	t.Logf("it lost %v", lostAt.Sub(instant))
	s.region.Store(standby.client)
	var resending sync.WaitGroup
	for server, events := range s.servers {
		if counted := s.counted(standby, server); counted < len(events) && events[counted].acknowledged.Before(instant) {
			t.Errorf("event %d of server %d was acknowledged before the instant, and is lost", counted, server)
		}
		resending.Go(func() {
			for number, event := range events {
				s.send(server, number, event.id)
			}
		})
	}
	resending.Wait()
	s.expectExact(standby)

	// The old source learns of its successor, and then follows it.
	source.StartAll()
	source.expectRefusal("has been replaced")
	standby.expect(":0", "EXISTS", "stray")
	source.expectError("would drop every write that it took after "+control.FormatInstant(instant.UnixMilli()), "standby", "follow", standby.ControllerList())
	source.follow(standby, "--accept-data-loss")
	source.expectSameData(standby)
}

func TestSwitchThereAndBackLosesAndCopiesNothing(t *testing.T) {
	certificate := testcluster.NewCertificate(t)
	from, to := startRegions(t, 3, 3, "TALLOW_CLUSTER_TLS_CERT="+certificate.Cert, "TALLOW_CLUSTER_TLS_KEY="+certificate.Key, "TALLOW_CLUSTER_TLS_CA="+certificate.CA)
	s := startSeason(from, busySeason)
	to.follow(from)
	to.expectSameData(from)
	before := from.bases() + to.bases()
	for range 2 {
		s.awaitPlay(from)
		news, err := from.client.Subscribe(t.Context(), client.Channel("news"))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		popped := make(chan error)
		go func() { _, err := from.client.Do(ctx, "BLPOP", "jobs", 0); popped <- err }()
		to.takeOver()
		time.AfterFunc(testcluster.Patience/2, cancel) // well before the client's own timeout could end a wait
		s.region.Store(to.client)
		if err := <-popped; err == nil || ctx.Err() != nil {
			t.Errorf("a worker at the old source is left waiting: %v", err)
		}
		if _, err := news.Receive(ctx); err == nil || ctx.Err() != nil {
			t.Errorf("a subscriber at the old source is left waiting: %v", err)
		}
		cancel()
		from.expectRefusal("is a standby")
		s.awaitPlay(to)
		from.expectSameData(to)
		from, to = to, from
	}
	s.end()
	s.expectExact(from)
	if copied := from.bases() + to.bases() - before; copied > 0 {
		t.Errorf("the switches copied %d partitions", copied)
	}
}

func logSegments(node *process) []string {
	names, _ := filepath.Glob(filepath.Join(node.Dir, "*", "*.wal"))
	return names
}
