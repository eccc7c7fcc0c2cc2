package engine_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/resp"
)

func (n *node) pull(key string, cursor changes.Version) changes.Pull {
	pull, err := changes.ParsePull(n.finishPull(n.submit(requestFor("ZCHANGES", key, strconv.FormatUint(cursor, 10), "0").Payload, false)).Bytes)
	n.check(err)
	return pull
}

func (n *node) scores(key string) map[string]float64 {
	scores := map[string]float64{}
	for _, pair := range n.call("ZRANGE", key, "0", "-1", "WITHSCORES").Elements {
		scores[pair.Elements[0].Text()], _ = strconv.ParseFloat(pair.Elements[1].String()[1:], 64)
	}
	return scores
}

func applyChanges(scores map[string]float64, list changes.List) error {
	for item := new(changes.Item); len(list) > 0; {
		if err := list.Cut(item); err != nil {
			return err
		}
		if item.Removed {
			delete(scores, string(item.Member))
		} else if item.Step == 0 {
			scores[string(item.Member)] = item.Score
		}
	}
	return nil
}

func (n *node) addPlayers(key string, count int) {
	args := []string{"ZADD", key}
	for i := range count {
		args = append(args, strconv.Itoa(i), playerName(i))
	}
	n.call(args...)
}

// Only a change of value may break the ring, and whatever it gives must be right.
func TestPullsFollowEveryCommittedChange(t *testing.T) {
	n, random := newNode(t, engine.Options{}), rand.New(rand.NewPCG(1, 2))
	keeping := []string{
		"ZINCRBY {b}a 1.5 %s", "ZADD {b}a 7 %s 8 new", "ZREM {b}a %s new", "ZPOPMIN {b}a 2", "ZREMRANGEBYRANK {b}a 3 5", "ZINCRBY {b}b 2 %s",
		"ZINCRBY {b}a 1 %s; STRICT LPUSH {b}a x", "ZREM {b}a %s; ZINCRBY {b}b 1 x; ZADD {b}a 3 y", "ZINCRBY {b}a 1 %s; ZCARD {b}a; ZINCRBY {b}a 1 z",
		"EXPIRE {b}a 100000", "FREEZE {b}a; THAW {b}a", "RENAME {b}a {b}c; ZINCRBY {b}c 1 %s; RENAME {b}c {b}a",
	}
	breaking := []string{
		"RENAME {b}a {b}c; RENAME {b}b {b}a; RENAME {b}c {b}b", "COPY {b}b {b}a REPLACE", "ZUNIONSTORE {b}a 2 {b}a {b}b", "ZREMRANGEBYRANK {b}a 200 -1", "FLUSHALL",
	}
	var cursor changes.Version
	var copied map[string]float64
	for round := range 1000 {
		line, mayBreak := keeping[random.IntN(len(keeping))], round%40 == 0
		if mayBreak {
			line = breaking[random.IntN(len(breaking))]
			n.do("ZINCRBY {b}a 1 x; ZINCRBY {b}b 1 x") // both have one version
			n.pull("{b}b", 0)
			copied, cursor = n.scores("{b}a"), n.pull("{b}a", 0).Version
		}
		n.do(strings.ReplaceAll(line, "%s", playerName(random.IntN(300))))
		if mayBreak {
			n.addPlayers("{b}a", 300)
			n.addPlayers("{b}b", 400)
		}
		want := n.scores("{b}a")
		switch pull := n.pull("{b}a", cursor); {
		case pull.Kind == changes.Lost && mayBreak:
			copied, cursor = want, pull.Version
		case pull.Kind != changes.Present:
			t.Fatalf("after %s, a pull is of kind %d", line, pull.Kind)
		default:
			n.check(applyChanges(copied, pull.List))
			if cursor = pull.Version; !maps.Equal(copied, want) || pull.Members != int64(len(want)) {
				t.Fatalf("after %s, the copy differs", line)
			}
		}
	}
}

// A cursor from the primary must be good at a backup, which nobody has pulled from, and which has cut its bundles elsewhere.
func TestBackupHasThePrimarysRing(t *testing.T) {
	primary, backup := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	primary.addPlayers("{b}", 30_000)
	var cursors []changes.Version
	for i := range 100 {
		if primary.do("ZINCRBY {b} 1 " + playerName(i%7)); i%10 == 0 {
			primary.do("ZREM {b} " + playerName(i) + "; STRICT LPUSH {b} x")
		}
		cursors = append(cursors, primary.pull("{b}", 0).Version)
	}
	backup.applyInBundles(primary.log, nil)
	for _, cursor := range cursors {
		got, want := backup.pull("{b}", cursor), primary.pull("{b}", cursor)
		if got.Kind != changes.Present || got.State != want.State || string(got.List) != string(want.List) {
			t.Fatalf("the backup gives %+v, and the primary %+v", got, want)
		}
	}
}

// Only pulls give a small set a ring, and a backup gets none. But reads that updates have passed need its ring after a failover.
func TestMarksGiveABackupTheRingOfASmallSet(t *testing.T) {
	primary, backup := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	primary.addPlayers("b", 2000)
	var cursors []changes.Version
	for i := range 20 {
		cursors = append(cursors, primary.pull("b", 0).Version)
		primary.call("ONCE", fmt.Sprint(primary.now, "-", i), "ZCHANGES", "b", strconv.FormatUint(cursors[i], 10), "0")
		primary.do("ZINCRBY b 1 " + playerName(i%7))
	}
	backup.applyInBundles(primary.log, nil)
	for _, cursor := range cursors {
		got, want := backup.pull("b", cursor), primary.pull("b", cursor)
		if got.Kind != changes.Present || got.State != want.State || string(got.List) != string(want.List) {
			t.Fatalf("the backup gives %+v, and the primary %+v", got, want)
		}
	}
}

func TestMarkGivesChangesOnceAndItsVersionAgain(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.addPlayers("b", 2000)
	cursor := strconv.FormatUint(n.pull("b", 0).Version, 10)
	mark := func(name string) resp.Value {
		return n.finishPull(n.submit(requestFor("ONCE", fmt.Sprint(n.now, "-", name), "ZCHANGES", "b", cursor, "0").Payload, true))
	}
	n.do("ZINCRBY b 1 x")
	first, err := changes.ParsePull(mark("first").Bytes)
	n.check(err)
	n.do("ZINCRBY b 1 y")
	again, err := changes.ParsePull(mark("first").Bytes)
	n.check(err)
	if first.Kind != changes.Present || len(first.List) == 0 || again.Kind != changes.Marked || again.State != first.State || again.Latest != first.Version {
		t.Errorf("a mark gives %+v, and then %+v", first, again)
	}
	n.do("PEXPIRE b 5000")
	expiring := mark("second")
	n.do("PERSIST b; ZUNIONSTORE b 1 b")
	if replaced := mark("third"); expiring.Kind != resp.Error || replaced.Kind != resp.Error || mark("first").Kind == resp.Error {
		t.Errorf("marks that are out of reach give %v and %v, or a stored one is refused", expiring, replaced)
	}
}
