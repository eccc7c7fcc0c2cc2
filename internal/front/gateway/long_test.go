package gateway

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// awaitReply waits until the next reply has begun to arrive.
func (u *user) awaitReply() {
	first := make([]byte, 1)
	if _, err := u.socket.Read(first); err != nil {
		u.t.Fatal(err)
	}
	u.replies = resp.NewReader(io.MultiReader(bytes.NewReader(first), u.socket))
}

// The reply is larger than the gateway's buffers and the sockets' together, so it can only pass in pieces.
func TestALongReplyStreamsAndHoldsUpNobody(t *testing.T) {
	t.Parallel()
	const batches, perBatch = 100, 1000
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}, Clients: conn.Config{BufferBytes: 8 << 20}})
	writer, member := connect(t, address), func(i int) string { return fmt.Sprintf("%0200d", i) }
	for batch := range batches {
		var add strings.Builder
		for i := batch * perBatch; i < (batch+1)*perBatch; i++ {
			fmt.Fprintf(&add, " %d %s", i, member(i))
		}
		writer.script(fmt.Sprintf("ZADD board%s => :%d", &add, perBatch))
	}

	reader, quitter := connect(t, address), connect(t, address)
	reader.send("ZRANGE board 0 -1", "ZREM board "+member(0), "PING")
	quitter.send("ZRANGE board 0 -1")
	reader.awaitReply()
	quitter.awaitReply()
	writer.script(fmt.Sprint("ZCARD board => :", batches*perBatch)) // only the reader's own write waits
	_ = quitter.socket.Close()
	writer.script("DEL board => :1")

	members := reader.read().Elements
	if len(members) != batches*perBatch {
		t.Fatalf("got %d members", len(members))
	}
	for i, got := range members {
		if got.Text() != member(i) {
			t.Fatalf("member %d is %s", i, got)
		}
	}
	if removed, pong := reader.read(), reader.read(); removed.String() != ":0" || pong.Text() != "PONG" {
		t.Errorf("the replies behind it are %v and %v", removed, pong)
	}
}

func TestLongPopPassesASmallGatewayInPieces(t *testing.T) {
	t.Parallel()
	const count, buffers = 30, 8 << 20
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}, Clients: conn.Config{BufferBytes: buffers}})
	user, popper, job := connect(t, address), connect(t, address), func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 1<<20)) }
	for i := range count {
		user.script(fmt.Sprintf("RPUSH jobs %s => :%d", job(i), i+1))
	}
	popper.send(fmt.Sprint("LPOP jobs ", count))
	popper.awaitReply()
	user.send("INFO gateway")
	var held int
	if _, err := fmt.Sscanf(user.read().Text(), "# Gateway\r\ngateway_buffered_bytes:%d", &held); err != nil || held > buffers {
		t.Errorf("the gateway holds %d bytes (%v)", held, err)
	}
	cluster.Primary("jobs").Kill()
	jobs := popper.read().Elements
	for i := range count {
		if len(jobs) != count || jobs[i].Text() != job(i) {
			t.Fatalf("job %d of %d is wrong", i, len(jobs))
		}
	}
}

func TestManyLongReadsOnOneLinkAreAllServed(t *testing.T) {
	t.Parallel()
	const reads, length = 1000, 1500
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience}, Clients: conn.Config{Loops: 1}})
	user := connect(t, address)
	user.script(fmt.Sprintf("RPUSH list%s => :%d", strings.Repeat(" x", length), length))
	user.script(slices.Repeat([]string{"LINDEX list 0 => \"x\""}, 200)...) // so that it expects short replies
	user.send(slices.Repeat([]string{"LRANGE list 0 -1"}, reads)...)
	for i := range reads {
		if reply := user.read(); len(reply.Elements) != length {
			t.Fatalf("read %d got %.100s", i, reply)
		}
	}
}

func TestOversizedBlockIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{"TALLOW_MEMORY=256MiB"}})
	user := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}))
	sets := slices.Repeat([]string{"SET save " + strings.Repeat("x", 1<<20) + " => +QUEUED"}, 30)
	user.script(slices.Concat([]string{"MULTI => +OK"}, sets, []string{"EXEC => -OOM..."})...)
	user.script("EXISTS save => :0")
}

// The replies behind the first take all the room that the other nodes have, until the first has been read.
func TestLongPopGoesOnAtANodeThatHoldsThePopsBehindIt(t *testing.T) {
	t.Parallel()
	const count = 80
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{"TALLOW_MEMORY=256MiB"}})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}))
	var pops []string
	var primaries []*testcluster.Process
	for i := 0; len(primaries) < len(cluster.Nodes) && i < 100; i++ {
		if key := fmt.Sprint("jobs", i); !slices.Contains(primaries, cluster.Primary(key)) {
			pops, primaries = append(pops, fmt.Sprint("LPOP ", key, " ", count)), append(primaries, cluster.Primary(key))
			pushLong(t, cluster, key, count)
		}
	}
	u.send(pops...)
	u.awaitReply()
	primaries[0].Kill()
	for _, pop := range pops {
		if got := u.read(); len(got.Elements) != count {
			t.Errorf("%s returned %.100s", pop, got)
		}
	}
}

// Each list's second pop waits for its first, while the pops of the other lists run and take the room.
func TestPipelineOfLongPopsDoesNotWaitForItself(t *testing.T) {
	t.Parallel()
	const lists, count = 4, 60
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries, "TALLOW_MEMORY=256MiB"}})
	gateway, node := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}), cluster.Primary("jobs0")
	var keys []string
	for i := 0; len(keys) < lists && i < 100; i++ {
		if key := fmt.Sprint("jobs", i); cluster.Primary(key) == node {
			keys = append(keys, key)
		}
	}
	for name, address := range map[string]string{"the gateway": gateway, "the node": node.Addr} {
		again, u := connect(t, gateway), connect(t, address)
		var pops []string
		for _, key := range slices.Concat(keys[:1], keys) {
			pops = append(pops, fmt.Sprint("LPOP ", key, " ", count))
			pushLong(t, cluster, key, count)
		}
		u.send(pops...)
		for _, pop := range pops {
			got := u.read()
			if len(got.Elements) == count {
				continue
			}
			// A busy machine may move a partition. Its node then redirects the pop, which must have taken nothing.
			if address == gateway || !strings.HasPrefix(got.Text(), "MOVED") {
				t.Fatalf("at %s, %s returned %.100s", name, pop, got)
			}
			defer func() {
				if again.send(pop); len(again.read().Elements) != count {
					t.Errorf("%s was redirected, and its elements are gone", pop)
				}
			}()
		}
	}
}
