package locktest

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestABlockThatOnlyReadsTakesNoLocks(t *testing.T) {
	r := startRig(t, testcluster.Options{Gateway: true})
	gateway, ctx := redis.NewClient(&redis.Options{Addr: r.Gateway.Addr, ReadTimeout: testcluster.Patience}), t.Context()
	defer gateway.Close()
	expect := func(want string, commands ...[]any) {
		t.Helper()
		block := gateway.TxPipeline()
		var replies []*redis.Cmd
		for _, args := range commands {
			replies = append(replies, block.Do(ctx, args...))
		}
		_, err := block.Exec(ctx)
		var got []any
		for _, reply := range replies {
			got = append(got, reply.Val())
		}
		if err != nil || fmt.Sprint(got) != want {
			t.Errorf("%v: got %.100s, %v; want %.100s", commands, fmt.Sprint(got), err, want)
		}
	}

	r.do("HSET", "profile", "xp", 7)
	r.abandon(true, "board", "wallet")
	prepared := r.figure("block_shares_prepared_total")
	expect("[1 1 map[xp:7] 0]", []any{"GET", "board"}, []any{"GET", "wallet"}, []any{"HGETALL", "profile"}, []any{"EXISTS", "{x}1", "{x}2"})
	if more := r.figure("block_shares_prepared_total") - prepared; more != 0 {
		t.Errorf("%d shares were locked", more)
	}

	// A reply that a node would stream needs the locks after all.
	long := numbered("element", 50_000)
	if err := gateway.RPush(ctx, "long", long).Err(); err != nil {
		t.Fatal(err)
	}
	expect(fmt.Sprint([]any{1, long}), []any{"GET", "board"}, []any{"LRANGE", "long", 0, -1})
}
