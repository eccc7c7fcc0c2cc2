package release

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/wal"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// Some log entries depend on those around them: a provisional pop waits for its verdict, and a write that meets a limit
// makes the replicas skip those behind it. This file has a cluster log such entries, and checks that a log holds them.

const (
	scriptedPop = "return redis.call('lpop',KEYS[1])"
	// bigWrite stores 2 MB, which exceeds a small disk grant.
	bigWrite = "local s=('x'):rep(1e6) for i=1,2 do redis.call('rpush',KEYS[1],s) end"
	// overLimit is stopped by the limit on a script's memory.
	overLimit = "redis.call('incr',KEYS[1]) return ('x'):rep(2^30)"
)

// exchange sends a pipeline on a new connection, as a stock client without request IDs would.
func exchange(address string, pipeline ...[]string) (replies []string, err error) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(testcluster.Patience))
	var request []byte
	for _, args := range pipeline {
		request = resp.AppendCommand(request, args...)
	}
	if _, err := conn.Write(request); err != nil {
		return nil, err
	}
	for reader := resp.NewReader(conn); len(replies) < len(pipeline); {
		reply, err := reader.ReadValue()
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply.String())
	}
	return replies, nil
}

// sendDependentEntries sends the requests for one round of such entries, on keys with a tag. Their replies vary with timing.
func sendDependentEntries(address, tag string, withBigWrite bool) {
	jobs, data, counter := tag+"jobs", tag+"data", tag+"counter"
	var clients sync.WaitGroup
	send := func(pipeline ...[]string) { clients.Go(func() { _, _ = exchange(address, pipeline...) }) }
	push := func() []string { return []string{"RPUSH", jobs, rand.Text(), rand.Text(), rand.Text()} }
	send(push(), push(), push(), push(), []string{"SADD", tag + "set", "a", "b", "c"}, []string{"SPOP", tag + "set"})
	clients.Wait()
	for range 4 {
		send([]string{"EVAL", scriptedPop, "1", jobs}) // these form stacks without waiting
		send([]string{"LPOP", jobs})
	}
	clients.Wait()
	// A script that has met a limit is later fenced, and stops nothing. So each round has a new text.
	send([]string{"EVAL", overLimit + " --" + rand.Text(), "1", data}, []string{"EVAL", "return redis.call('rpush',KEYS[1],'behind')", "1", jobs}, push())
	for range 4 {
		send(push())
	}
	clients.Wait()
	if withBigWrite {
		// Of one connection's writes, only a script follows another into the log before that has run.
		send([]string{"EVAL", bigWrite, "1", data}, []string{"EVAL", "return redis.call('incr',KEYS[1])", "1", counter}, []string{"DEL", data}, []string{"INCR", counter})
		clients.Wait()
	}
}

// keepSendingDependentEntries is a load for a cluster whose processes come and go.
func keepSendingDependentEntries(stop context.Context, address, tag string) {
	for ; stop.Err() == nil; time.Sleep(100 * time.Millisecond) {
		sendDependentEntries(address, tag, false)
	}
}

// addDependentEntries sends rounds of them until a node's log has every kind, and notes what they have left.
// The primaries must give small disk grants.
func (want *contents) addDependentEntries(t *testing.T, c *client.Client, cluster *testcluster.Cluster, witness *testcluster.Process, prefix string) {
	t.Helper()
	tag := "{" + prefix + "dependent}"
	testcluster.Eventually(t, func() error {
		sendDependentEntries(cluster.Primary(tag).Addr, tag, true)
		_, err := c.Multi(t.Context(), words("INCR "+tag+"counter"), words("INCR "+prefix+"elsewhere"))
		check(t, err)
		witness.Pause() // so that the copy is as after a crash
		copied := filepath.Join(t.TempDir(), "log")
		defer os.RemoveAll(copied) // the disk may have little to spare
		err = os.CopyFS(copied, os.DirFS(filepath.Join(witness.Dir, "log")))
		witness.Resume()
		check(t, err)
		return expectDependentEntries(readLog(t, copied))
	})
	sample.Do(t, c, "DEL", tag+"data")
	for _, line := range []string{"LRANGE " + tag + "jobs 0 -1", "SORT_RO " + tag + "set ALPHA", "GET " + tag + "counter", "GET " + prefix + "elsewhere"} {
		want.Answers = append(want.Answers, answer{line, sample.Do(t, c, words(line)...).String()})
		want.AnsweredKeys++
	}
}

// addOpenPop leaves a provisional pop whose reply has gone to a gateway that gives no verdict. Its client may have
// the job, so the pop must count as done. Any other use of its key would settle it.
func (want *contents) addOpenPop(t *testing.T, c *client.Client, cluster *testcluster.Cluster) {
	const key = logOnlyPrefix + "open pop"
	sample.Do(t, c, "RPUSH", key, "taken", "left")
	name := requestid.MarkProvisional(requestid.NewGenerator().Append(nil, requestid.Dating{Time: time.Now().UnixMilli()}))
	replies, err := exchange(cluster.Primary(key).Addr, []string{"ONCE", string(name), "LPOP", key})
	if check(t, err); replies[0] != `"taken"` {
		t.Fatalf("the pop got %s", replies[0])
	}
	want.OpenPop, want.Keys = key, append(want.Keys, sample.Key{Name: key, Type: "list", Items: []string{"left"}})
}

// expectDependentEntries names the kinds that a log lacks.
func expectDependentEntries(log map[clustermap.PartitionID][]call.Entry) error {
	missing := []string{pop, stackedPop, pushBehindRefusal, writeBehindGrant, blockAcrossSlots}
	for _, entries := range log {
		found, _ := classify(entries)
		missing = slices.DeleteFunc(missing, func(kind string) bool { return found[kind] })
	}
	if len(missing) > 0 {
		return fmt.Errorf("the log lacks %q", missing)
	}
	return nil
}

const (
	pop               = "a provisional pop"
	stackedPop        = "a pop stacked on another"
	pushBehindRefusal = "a push that was skipped behind a refused script"
	writeBehindGrant  = "a write that was skipped behind an exceeded disk grant"
	blockAcrossSlots  = "a block across slots"
)

// classify returns the kinds among one partition's entries, and the keys of the pops that have no verdict, by the pops' names.
func classify(entries []call.Entry) (found map[string]bool, open map[string]string) {
	found, open = map[string]bool{}, map[string]string{}
	for i, entry := range entries {
		c := call.New(entry.Payload)
		switch {
		case c.Kind == call.Grant:
			grant, _ := c.DiskGrant()
			stop := slices.IndexFunc(entries[:i], func(e call.Entry) bool { return e.Seq == grant.StoppedAt })
			if stop < 0 {
				continue
			}
			for _, skipped := range entries[stop+1 : i] {
				carries := func(e call.Entry, text string) bool { return bytes.Contains(e.Payload, []byte(text)) }
				found[pushBehindRefusal] = found[pushBehindRefusal] || carries(entries[stop], overLimit) && carries(skipped, "}jobs")
				found[writeBehindGrant] = found[writeBehindGrant] || carries(entries[stop], bigWrite) && carries(skipped, "}counter")
			}
		case c.Kind != call.Command || c.Decode() != nil:
		case c.Step != nil && c.Step.Kind == twophase.Finish:
			delete(open, string(c.Step.Attempt))
		case c.Step != nil:
			found[blockAcrossSlots] = found[blockAcrossSlots] || c.Step.Kind == twophase.Decide
		case c.PopName != nil:
			key, _ := c.FirstKey()
			for name, other := range open {
				found[stackedPop] = found[stackedPop] || other == string(key) && hasVerdict(entries[i:], name) && hasVerdict(entries[i:], string(c.PopName))
			}
			found[pop], open[string(c.PopName)] = true, string(key)
		}
	}
	return found, open
}

// hasVerdict tells a pop that has locked its key from one that found nothing, or was put off.
func hasVerdict(entries []call.Entry, name string) bool {
	return slices.ContainsFunc(entries, func(e call.Entry) bool {
		return twophase.KindOf(e.Payload) == twophase.Finish && bytes.Contains(e.Payload, []byte(name))
	})
}

// readLog returns the entries in a log that no node has open.
func readLog(t *testing.T, dir string) map[clustermap.PartitionID][]call.Entry {
	log, err := wal.Open(wal.Options{Dir: dir, Post: func(work func()) { work() }, Synced: func(control.Mark) {}, Fatal: func(err error) { panic(err) }})
	check(t, err)
	defer func() { check(t, log.Close()) }()
	entries, read := map[clustermap.PartitionID][]call.Entry{}, make(chan []call.Entry)
	for _, p := range log.Partitions() {
		history, _ := log.Recovered(p)
		for next := history.Base.Seq + 1; next <= history.End().Seq; next = entries[p][len(entries[p])-1].Seq + 1 {
			log.Read(p, next, 1<<20, func(some []call.Entry) { read <- some })
			entries[p] = append(entries[p], <-read...)
		}
	}
	return entries
}
