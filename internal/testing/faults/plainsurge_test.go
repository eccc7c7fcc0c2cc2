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

// A crowd without request IDs overloads one key, until a client with IDs has been refused many times. None
// of the crowd may get an error before its writes' timeout, and each write that it was told of must count once.
func TestASurgeWithoutIDsIsPushedBackAndNotRefused(t *testing.T) {
	const (
		crowd, depth, refusals = 400, 16, 20
		timeout                = 4 * time.Second
		slowIncrement          = "for i = 1, 3000 do end return redis.call('INCR', KEYS[1])"
	)
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_PLAIN_WRITE_TIMEOUT=" + timeout.String()}})
	for key, address := range map[string]string{"direct": cluster.Primary("direct").Addr, "relayed": cluster.Gateway.Addr} {
		t.Run(key, func(t *testing.T) {
			var counted, inDoubt atomic.Int64
			var over atomic.Bool
			var clients sync.WaitGroup
			for range crowd {
				exchange := pipelinesTo(t, address)
				clients.Go(func() {
					for !over.Load() && !t.Failed() {
						sent := time.Now()
						exchange(depth, []string{"EVAL", slowIncrement, "1", key}, func(reply string) {
							switch {
							case reply[0] == ':':
								counted.Add(1)
							case strings.HasPrefix(reply, "-UNKNOWN"):
								inDoubt.Add(1)
							}
							if waited := time.Since(sent); strings.Contains(reply, command.ErrOverloaded.Error()) && waited < timeout {
								t.Errorf("a write without an ID was refused after %v", waited)
							}
						})
					}
				})
			}
			ids, withID := requestid.NewGenerator(), pipelinesTo(t, address)
			for refused := 0; refused < refusals && !t.Failed(); {
				withID(refusals, []string{"ONCE", ids.Next(), "SET", "{" + key + "}other", "1"}, func(reply string) {
					if strings.Contains(reply, command.ErrOverloaded.Error()) {
						refused++
					}
				})
			}
			over.Store(true)
			clients.Wait()
			total := mustGetCounter(t, cluster, key)
			if total < counted.Load() || total > counted.Load()+inDoubt.Load() || counted.Load() == 0 {
				t.Errorf("%d writes were answered and %d are in doubt, and %d ran", counted.Load(), inDoubt.Load(), total)
			}
		})
	}
}

// pipelinesTo opens a connection, and returns what sends a command so many times and passes on each reply.
func pipelinesTo(t *testing.T, address string) func(count int, args []string, each func(reply string)) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	replies := resp.NewReaderSize(conn, 4096)
	return func(count int, args []string, each func(string)) {
		_, err := conn.Write(bytes.Repeat(resp.AppendCommand(nil, args...), count))
		for ; count > 0 && err == nil; count-- {
			var reply []byte
			if reply, err = replies.ReadRaw(); err == nil {
				each(string(reply))
			}
		}
		if err != nil {
			t.Error(err)
		}
	}
}

func mustGetCounter(t *testing.T, cluster *testcluster.Cluster, key string) (total int64) {
	exchange := pipelinesTo(t, cluster.Gateway.Addr)
	testcluster.Eventually(t, func() (err error) {
		exchange(1, []string{"INCRBY", key, "0"}, func(reply string) {
			if total, err = strconv.ParseInt(strings.Trim(reply, ":\r\n"), 10, 64); err != nil {
				err = fmt.Errorf("the counter gives %q", reply)
			}
		})
		return err
	})
	return total
}
