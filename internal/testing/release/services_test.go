package release

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// This file has what releases store from feature level 4 on.

// An answer is what a release replied to a read, which later ones must repeat.
type answer struct{ Command, Reply string }

func words(line string) client.Command {
	fields := strings.Fields(line)
	return numbered(nil, len(fields), func(i int) []any { return []any{fields[i]} })
}

// addServices writes streams, expiring fields, scripts and a block across slots.
func (want *contents) addServices(t *testing.T, c *client.Client, prefix string) {
	before, err := c.DBSize(t.Context())
	check(t, err)
	expand := strings.NewReplacer("@", prefix, "FAR", fmt.Sprint(sample.FarFuture)).Replace
	do := func(line string) client.Reply { return sample.Do(t, c, words(expand(line))...) }
	for i := range 600 {
		do(fmt.Sprintf("XADD @stream %d-1 score %d", i+1, i))
		do(fmt.Sprintf("HSETEX @{fields}many PXAT %d FIELDS 1 f%d %d", sample.FarFuture+i, i, i))
	}
	for _, line := range []string{
		"XGROUP CREATE @stream workers 0", "XREADGROUP GROUP workers first COUNT 5 STREAMS @stream >", "XACK @stream workers 2-1", "XDEL @stream 7-1",
		"HSET @{fields}many lasting 1 f1 renewed", "COPY @{fields}many @{fields}copy", "HDEL @{fields}copy f2",
		"HSET @few a 1 b 2", "HPEXPIREAT @few FAR FIELDS 1 a",
		"PFADD @visitors a b c", "SETBIT @days 9000 1", "GEOADD @places 13.4 52.5 inn",
	} {
		do(line)
	}
	digest, err := sample.Do(t, c, "SCRIPT", "LOAD", fmt.Sprintf("return %q", prefix)).Text()
	check(t, err)
	sample.Do(t, c, "EVAL", "for _, key in ipairs(KEYS) do redis.call('RPUSH', key, math.random(1000000)) end", 2, prefix+"{drawn}1", prefix+"{drawn}2")
	_, err = c.Multi(t.Context(), words(expand("INCRBY @buyer -5")), words(expand("INCRBY @seller 5")))
	check(t, err)

	for _, line := range []string{
		"XRANGE @stream - +", "XINFO GROUPS @stream", "XPENDING @stream workers",
		"HLEN @{fields}many", "HPEXPIRETIME @{fields}many FIELDS 4 f1 f2 f599 lasting",
		"HLEN @{fields}copy", "HPEXPIRETIME @{fields}copy FIELDS 4 f1 f2 f599 lasting", "HPEXPIRETIME @few FIELDS 2 a b",
		"PFCOUNT @visitors", "BITPOS @days 1", "GEOHASH @places inn",
		"EVALSHA " + digest + " 0", "LRANGE @{drawn}1 0 -1", "LRANGE @{drawn}2 0 -1", "GET @buyer", "GET @seller",
	} {
		want.Answers = append(want.Answers, answer{expand(line), do(line).String()})
	}
	after, err := c.DBSize(t.Context())
	check(t, err)
	want.AnsweredKeys += int(after - before)
}

func (want *contents) checkAnswers(t *testing.T, c *client.Client) {
	t.Helper()
	for _, a := range want.Answers {
		if reply := sample.Do(t, c, words(a.Command)...).String(); reply != a.Reply {
			t.Errorf("%s = %.200q, want %.200q", a.Command, reply, a.Reply)
		}
	}
}

const userPassword = "an analyst's password"

// addUnbackedUp leaves what only the folders hold: a user, a block and a match that have committed and not finished, and a block that is undecided.
// The cluster must be killed before it sweeps their locks.
func (want *contents) addUnbackedUp(t *testing.T, c *client.Client, cluster *testcluster.Cluster) {
	want.User = "analyst"
	sample.Do(t, c, "ACL", "SETUSER", want.User, "on", ">"+userPassword, "%R~stored:*", "+@read", "+@connection", "+cluster", "+writeversion")
	nodes := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds()})
	defer nodes.Close()
	want.Committed, want.Undecided = []string{"won0", "won1", "open0", "open1"}, []string{"lost0", "lost1"}
	for i, keys := range [][]string{want.Undecided, want.Committed[:2], want.Committed[2:]} {
		increments := make([]command.Command, len(keys))
		for i, key := range keys {
			increments[i], _ = command.Parse(bytes.Fields([]byte("INCR " + key)))
		}
		id, _ := requestid.Parse([]byte(requestid.NewGenerator().Next()))
		step := twophase.Step{
			Attempt: fmt.Appendf(nil, "%d-~0~%s", id.Time, rand.Text()), Identity: twophase.Identify(id, increments), Pivot: clustermap.SlotOf(keys[0]),
		}
		send := func(kind twophase.Kind, i int, want twophase.Outcome) {
			step.Kind, step.Slot = kind, clustermap.SlotOf(keys[i])
			share := new(command.Block)
			check(t, share.Add(increments[i]))
			reply, err := nodes.Do(t.Context(), twophase.Command, keys[i], step.AppendPayload(nil, share)).Text()
			check(t, err)
			if got, _ := twophase.ParseAnswer([]byte(reply)); got.Outcome != want {
				t.Fatalf("a step on %s ended in %v", keys[i], got.Outcome)
			}
		}
		vote, decision := twophase.Agreed, twophase.Committed
		if step.IsOpen = i == 2; step.IsOpen {
			vote, decision = twophase.Opened, twophase.Ordered
		}
		send(twophase.Prepare, 1, vote)
		if i > 0 {
			step.Writers, step.Around = []clustermap.Slot{clustermap.SlotOf(keys[1])}, [][]byte{resp.AppendOK(nil)}
			send(twophase.Decide, 0, decision)
		}
	}
}

// checkUnbackedUp also deletes the blocks' keys.
func (want *contents) checkUnbackedUp(t *testing.T, c *client.Client, cluster *testcluster.Cluster) {
	t.Helper()
	for value, keys := range map[string][]string{"1": want.Committed, "": want.Undecided} {
		for _, key := range keys {
			if got, _ := sample.Do(t, c, "GETDEL", key).Text(); got != value {
				t.Errorf("an unfinished block left %q in %s, want %q", got, key, value)
			}
		}
	}
	if want.User == "" {
		return
	}
	user := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds(), Username: want.User, Password: userPassword})
	defer user.Close()
	check(t, user.Ping(t.Context()).Err())
	if err := user.Del(t.Context(), "stored:few").Err(); !redis.HasErrorPrefix(err, "NOPERM") {
		t.Errorf("the user's DEL got %v", err)
	}
}
