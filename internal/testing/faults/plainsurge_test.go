package faults

import (
	"bytes"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A crowd without request IDs keeps growing on one key, until a client with IDs is refused. None of
// the crowd may be refused before its writes' timeout, and each write that it was told of must count once.
func TestASurgeWithoutIDsIsPushedBackAndNotRefused(t *testing.T) {
	const (
		joinEvery, joining, depth = 50 * time.Millisecond, 16, 16
		timeout                   = 4 * time.Second
		slowIncrement             = "for i = 1, 1000 do end return redis.call('INCR', KEYS[1])"
	)
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_PLAIN_WRITE_TIMEOUT=" + timeout.String()}})
	isRefusal := func(reply string) bool { return strings.Contains(reply, command.ErrOverloaded.Error()) }
	for key, address := range map[string]string{"direct": cluster.Primary("direct").Addr, "relayed": cluster.Gateway.Addr} {
		t.Run(key, func(t *testing.T) {
			var counted, inDoubt atomic.Int64
			var overloaded atomic.Bool
			var clients sync.WaitGroup
			takePlain := func(reply string, waited time.Duration) {
				switch {
				case reply[0] == ':':
					counted.Add(1)
				case strings.HasPrefix(reply, "-UNKNOWN"):
					inDoubt.Add(1)
				case isRefusal(reply) && waited < timeout:
					t.Errorf("a write without an ID was refused after %v", waited)
				}
			}
			for ids := requestid.NewGenerator(); !overloaded.Load() && !t.Failed(); time.Sleep(joinEvery) {
				for range joining {
					plain := pipelinesTo(t, address)
					clients.Go(func() {
						for last := false; !last && !t.Failed(); { // the last pipeline begins in the overload
							last = overloaded.Load()
							plain(depth, []string{"EVAL", slowIncrement, "1", key}, takePlain)
						}
					})
				}
				withID := pipelinesTo(t, address)
				clients.Go(func() {
					withID(1, []string{"ONCE", ids.Next(), "SET", "{" + key + "}other", "1"}, func(reply string, _ time.Duration) {
						overloaded.CompareAndSwap(false, isRefusal(reply))
					})
				})
			}
			clients.Wait()
			if total := readCounter(t, cluster, key); total < counted.Load() || total > counted.Load()+inDoubt.Load() || counted.Load() == 0 {
				t.Errorf("%d writes were answered and %d are in doubt, and %d ran", counted.Load(), inDoubt.Load(), total)
			}
		})
	}
}

// pipelinesTo opens a connection, and returns what sends a command so many times and passes on each reply.
func pipelinesTo(t *testing.T, address string) func(count int, args []string, each func(reply string, waited time.Duration)) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	replies := resp.NewReaderSize(conn, 4096)
	return func(count int, args []string, each func(string, time.Duration)) {
		sent := time.Now()
		_, err := conn.Write(bytes.Repeat(resp.AppendCommand(nil, args...), count))
		for ; count > 0 && err == nil; count-- {
			var reply []byte
			if reply, err = replies.ReadRaw(); err == nil {
				each(string(reply), time.Since(sent))
			}
		}
		if err != nil {
			t.Error(err)
		}
	}
}

func readCounter(t *testing.T, cluster *testcluster.Cluster, key string) (total int64) {
	exchange := pipelinesTo(t, cluster.Gateway.Addr)
	testcluster.Eventually(t, func() (err error) {
		exchange(1, []string{"INCRBY", key, "0"}, func(reply string, _ time.Duration) {
			if total, err = strconv.ParseInt(strings.Trim(reply, ":\r\n"), 10, 64); err != nil {
				err = fmt.Errorf("the counter gives %q", reply)
			}
		})
		return err
	})
	return total
}
