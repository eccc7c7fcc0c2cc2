package faults

import (
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// Each of these changes a connection's state, or depends on it. Tallow's own clients send them only in certain orders.
var statefulCommands = strings.Split(`HELLO 3;HELLO 2;RESET;PING;READONLY;AUTH x y;CLIENT REPLY OFF;CLIENT SETNAME a;MONITOR;SELECT 0;
SUBSCRIBE room;UNSUBSCRIBE;PSUBSCRIBE r*;PUNSUBSCRIBE;SSUBSCRIBE {k}room;SUNSUBSCRIBE;PUBLISH room x;SPUBLISH {k}room x;PUBSUB NUMSUB room;
MULTI;EXEC;DISCARD;WATCH k;WATCH other;UNWATCH;ONCEKEY k keep-60-a;SET k v;GET k;MGET k other;RPUSH {k}jobs a;LPOP {k}jobs;BLPOP {k}jobs 0.05;
XREAD BLOCK 20 STREAMS {k}s $;EVAL return(redis.call('publish','room','x')) 1 k;EVAL return(redis.call('lpop',KEYS[1])) 1 {k}jobs;SCAN 0;DBSIZE;
TALLOW TAGGED;TALLOW TAGGED;TALLOW RUNS;TALLOW CONCURRENT;TALLOW PIECES;TALLOW EDGE;TALLOW RELAY;TALLOW AGAIN;TALLOW PROBE;TALLOW PIPELINE 3;
TALLOW AFTER 0;TALLOW AFTER 2;TALLOW CANCEL 1;TALLOW EXPIRE 1;TALLOW ACCEPT 1;TALLOW URGE 1;TALLOW MORE 1;TALLOW BY 1 NOW;TALLOW BY 0;TALLOW FROM a;
TALLOW SENDER a;TALLOW EDGES 1;TALLOW WATCH 0;TALLOW PARTITION 0 DBSIZE;TALLOW PARK POP 0 20000 BLPOP {k}jobs 0;TALLOW PARK PEEK 0 20000 BLPOP {k}jobs 0`, ";")

// sendSequence sends some commands in pieces, and hangs up in one of several ways. It ignores the replies.
func sendSequence(address string, random *rand.Rand) error {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	go func() { _, _ = io.Copy(io.Discard, socket) }()
	vocabulary := make([]string, 2+random.IntN(8)) // few, so that they meet
	for i := range vocabulary {
		vocabulary[i] = statefulCommands[random.IntN(len(statefulCommands))]
	}
	var piece []byte
	for i := range 24 {
		line := vocabulary[random.IntN(len(vocabulary))]
		if i < 2 && random.IntN(3) == 0 {
			line = []string{"HELLO 3", "TALLOW RUNS", "TALLOW TAGGED", "TALLOW TAGGED"}[random.IntN(4)]
		}
		if piece = resp.AppendCommand(piece, strings.Fields(line)...); random.IntN(3) == 0 {
			_, _ = socket.Write(piece) // the server may have closed it
			piece = nil
			time.Sleep(time.Duration(random.IntN(3)) * time.Millisecond)
		}
	}
	_, _ = socket.Write(piece)
	if random.IntN(2) == 0 {
		_ = socket.(*net.TCPConn).CloseWrite()
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

// TALLOW_TEST_SEQUENCES=100000 makes it a search.
func TestNoSequenceOfCommandsEndsAServer(t *testing.T) {
	t.Parallel()
	r := testcluster.Start(t, testcluster.Options{Partitions: 2, Gateway: true, DefaultTimeouts: true})
	const clients = 16
	var sending sync.WaitGroup
	servers, sequences := append(r.Seeds(), r.Primary("k").Addr, r.Gateway.Addr), setting(t, "TALLOW_TEST_SEQUENCES", 3000)
	for seed := range uint64(clients) {
		sending.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range sequences / clients {
				if err := sendSequence(servers[random.IntN(len(servers))], random); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	sending.Wait()
	r.WaitHealthy()
	sample.Do(t, sample.Connect(t, r), "SET", "k", "served")
}
