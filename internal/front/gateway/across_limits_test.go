package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func testLimitAcrossSlotsHoldsBackLaterWrites(t *testing.T, u *user) {
	var manySlots []string
	for key := range 2 * twophase.MaxSlots {
		manySlots = append(manySlots, fmt.Sprint("GET ", key))
	}
	const deletion, push = "DEL large", "RPUSH jobs job"
	u.script("SETRANGE large 3000000 x => :3000001")
	for _, c := range []struct {
		call   []string
		limit  command.Error
		behind string
	}{
		{[]string{"LCS small large"}, command.ErrCarriesTooMuch, deletion},
		{inBlock("LCS small large"), command.ErrCarriesTooMuch, deletion},
		{[]string{"EVAL repeat--[[]]until(false) 2 small large"}, command.ErrScriptTooCostly, deletion},
		{inBlock(manySlots...), command.ErrTooManySlots, deletion},
		{[]string{"COPY large copy"}, command.ErrCarriesTooMuch, push},
		{inBlock("SET small 1", "SET copy "+strings.Repeat("x", twophase.MaxShareBytes)), command.ErrShareTooLarge, push},
	} {
		if got := u.last(c.call...); got.Kind != resp.Error || !strings.HasPrefix(got.Text(), string(c.limit)) {
			t.Errorf("%.60q: got %s, want %s", c.call, got, c.limit)
		}
		if got := u.last(slices.Concat(c.call, []string{c.behind})...); got.Text() != string(command.ErrOutOfTurn) {
			t.Errorf("%s behind %q: got %s", c.behind, c.limit, got)
		}
		u.script("PING => +PONG", "", "EXISTS large => :1", "LLEN jobs => :0")
	}
}

func TestIntersectionGoesToABoardThatIsTooLargeToCarry(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}))
	u.awaitValue("board", "_")
	for _, key := range []string{"board", "rival"} {
		for batch := range 51 {
			add := []string{"ZADD", key}
			for member := 1000 * batch; member < 1000*(batch+1); member++ {
				add = append(add, fmt.Sprint(member), fmt.Sprint("m", member))
			}
			u.script(strings.Join(add, " ") + " => :1000")
		}
	}
	u.script("SADD friends m7 m9 stranger => :3", `ZINTER 2 friends board => *["m7" "m9"]`, `ZDIFF 2 friends board => *["stranger"]`)
	for _, refused := range []string{"ZINTER 3 friends board rival", "ZINTERSTORE both 2 friends board"} {
		if got := u.last(refused); !strings.HasPrefix(got.Text(), string(command.ErrCarriesTooMuch)) {
			t.Errorf("%s: got %s", refused, got)
		}
	}
}
