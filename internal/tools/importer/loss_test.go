package importer_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// An import deletes nothing from Tallow before it holds the replacement, since the source may be lost in between.
func TestSourceThatIsLostLeavesItsCopyInTallow(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		settings []string
		commands []client.Command
		// The source is lost as the import sends this.
		lostAt string
	}{
		"while a board is fetched": {commands: []client.Command{words("ZREMRANGEBYLEX board [a [a")}, lostAt: "dump\r\n$5\r\nboard"},
		"while a renamed board is fetched": {
			// The long member makes the board too large to be fetched together with its old name.
			commands: []client.Command{{"EVAL", `redis.call('zremrangebylex', 'board', '[a', '[a')
				redis.call('zadd', 'board', 9, string.rep('m', 200000)) return redis.call('rename', 'board', 'old')`, 0}},
			lostAt: "dump\r\n$3\r\nold",
		},
		"while a second snapshot is awaited": {
			settings: []string{"--repl-backlog-size", "16kb"},
			commands: []client.Command{
				words("CONFIG SET rdb-key-save-delay 60000000"),
				{"EVAL", "for i = 1, 100 do redis.call('set', 'filler', string.rep('x', 100000)) end return redis.call('del', 'filler')", 0},
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, scene.settings...)
			empty := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
			do(t, source, words("ZADD board 1 a 2 b 3 c"))
			var link atomic.Pointer[relay]
			lose := func() {
				link.Load().server.Store(empty.Options().Addr)
				link.Load().muted.Store(true)
				source.Do(t.Context(), "CLIENT", "KILL", "TYPE", "normal")
				source.Do(t.Context(), "CLIENT", "KILL", "TYPE", "replica")
				link.Load().muted.Store(false)
			}
			var isLost atomic.Bool
			link.Store(startRelay(t, source.Options().Addr, func(sent []byte) {
				if scene.lostAt != "" && bytes.Contains(sent, []byte(scene.lostAt)) && !isLost.Swap(true) {
					lose()
				}
			}))
			c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
			f := follow(t, link.Load().address, c)
			f.await(verified)
			if scene.lostAt == "" {
				do(t, source, client.Command{"CONFIG", "SET", "client-output-buffer-limit", "replica 1mb 0 0"})
			}
			do(t, source, scene.commands...)
			if scene.lostAt == "" {
				f.await("Copying its keys again")
				awaitInfo(t, source, "rdb_bgsave_in_progress:1")
				lose()
			}
			f.awaitFailure("Tallow keeps what it has got")
			if members, err := sample.Do(t, c, "ZCARD", "board").Int(); members != 3 {
				t.Errorf("Tallow has %d members of the board (%v), after the import ended with: %v", members, err, f.err)
			}
		})
	}
}
