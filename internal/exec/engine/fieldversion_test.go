package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func (n *node) number(line string) (number int64) {
	_, err := fmt.Sscanf(n.do(line).String(), ":%d", &number)
	n.check(err)
	return number
}

func TestFieldThatExpiresFailsIfVersion(t *testing.T) {
	for _, fields := range []int{2, 1000} {
		n := newNode(t, engine.Options{})
		n.fill("HSET", "h", fields, func(i int) []string { return words(fmt.Sprint(i), "1") })
		n.do("HPEXPIRE h 100 FIELDS 1 0")
		version, written := n.number("VERSION h"), n.do("WRITEVERSION h").String()
		n.now += 100
		n.expect(fmt.Sprint("IFVERSION ", version, " HSET h 1 2"), "-CONFLICT")
		n.expect("WRITEVERSION h", written)
		n.expect(fmt.Sprint("IFVERSION ", n.number("VERSION h"), " HSET h 1 2"), ":0")
	}
}

func TestVersionsRiseWithEveryChangeToHashesWhoseFieldsExpire(t *testing.T) {
	changes := []string{
		"HSET K F N", "HSETEX K PX T FIELDS 3 a N b N F N", "HPEXPIRE K T FIELDS 2 F c", "HPERSIST K FIELDS 1 F", "HDEL K F",
		"RENAME K L", "COPY K L REPLACE", "RENAME K L; RENAME L K", "DEL K", "HLEN K", "HLEN K", "HLEN K", "HSET K long " + strings.Repeat("x", 9000),
	}
	n, random, keys := newBlankNode(t, engine.Options{}), rand.New(rand.NewPCG(1, 2)), words("{t}a", "{t}b")
	n.changeSettings(func(s *clustermap.Settings) { *s = newestSettings; s.Level = clustermap.Level4 })
	n.do("HSETEX {t}a EX 99 FIELDS 3 a 1 b 1 c 1")
	n.expect("VERSION {t}a", fmt.Sprint(":", len(n.log)))
	n.changeSettings(func(s *clustermap.Settings) { s.Level = clustermap.Level5 })
	highest, contents := map[string]int64{}, map[string]string{}
	for step := range 1500 {
		for _, key := range keys {
			version, content := n.number("VERSION "+key), n.do("HGETALL "+key+"; HEXPIRIES "+key).String()
			if version != 0 && (version < highest[key] || version == highest[key] && content != contents[key]) {
				t.Fatalf("at step %d, %s goes from version %d to %d, and from %.80s to %.80s", step, key, highest[key], version, contents[key], content)
			}
			highest[key], contents[key] = max(highest[key], version), content
		}
		first := random.IntN(2)
		line := strings.NewReplacer(" K", " "+keys[first], " L", " "+keys[1-first], " F ", fmt.Sprintf(" %c ", 'a'+random.IntN(5)),
			" N", fmt.Sprint(" ", step), " T ", fmt.Sprint(" ", 1+random.IntN(60), " ")).Replace(changes[random.IntN(len(changes))] + " ")
		replies := n.do(line + "; VERSION " + keys[first]).Elements
		n.expect("VERSION "+keys[first], replies[len(replies)-1].String())
		n.now += 5
	}
	n.apply(n.nextEntry(nil), nil)
	follower := newBlankNode(t, engine.Options{Packing: streamingPacking})
	for i, entry := range n.log {
		if follower.apply(entry, nil); i%200 == 199 {
			copied := newBlankNode(t, engine.Options{})
			copied.installFrom(follower)
			copied.reopen()
			follower = copied
		}
	}
	if follower.digest() != n.digest() {
		t.Error("a replica that was copied and restarted differs from its primary")
	}
}

func TestRandomKeyPassesOverAHashWhoseLastFieldsHaveExpired(t *testing.T) {
	n := newNode(t, engine.Options{})
	long := strings.Repeat("x", 9000)
	n.do("HSETEX {t}h PX 100 FIELDS 1 a " + long + "; HSETEX {t}h EX 999 FIELDS 1 late 1; HDEL {t}h late")
	n.do("HSETEX {t}live PX 100 FIELDS 1 a " + long + "; HSETEX {t}live EX 999 FIELDS 1 late 1")
	n.do(lines("SET {t}# 1 PX 100", 200))
	n.putOffSweep()
	n.now += 200
	n.apply(n.nextEntry(nil), nil)
	for range 40 {
		n.expect("RANDOMKEY", `"{t}live"`)
	}
}

// At level 0 a forced recovery takes a restored cluster's versions past the time.
func TestRestorePassesALeapThatNoBackupHasSeen(t *testing.T) {
	n, next := newBlankNode(t, engine.Options{}), newNode(t, engine.Options{})
	n.restoreList()
	write := n.nextEntry(payloadOf(n, "RPUSH list b"))
	write.Epoch = write.Epoch.NextGeneration()
	n.apply(write, nil)
	next.now = n.now + 1000
	next.restoreList()
	if before, after := n.listVersion(), next.listVersion(); after <= before {
		t.Errorf("the version fell from %d to %d", before, after)
	}
}

func TestFieldThatExpiresRaisesTheVersionOfAHashFromLevel4(t *testing.T) {
	for _, fields := range []int{5, 1000} {
		n := newBlankNode(t, engine.Options{})
		n.changeSettings(func(s *clustermap.Settings) { *s = newestSettings; s.Level = clustermap.Level4 })
		n.fill("HSET", "h", fields, func(i int) []string { return words(fmt.Sprint(i), "1") })
		n.do("HPEXPIRE h 10 FIELDS 1 0; HPEXPIRE h 100 FIELDS 1 1; HPEXPIRE h 2000 FIELDS 2 2 3")
		n.putOffSweep()
		version := n.number("VERSION h")
		var copies []*node // each has the hash as a replica would that had swept it at that step
		for i, step := range []struct {
			changes bool
			take    func()
		}{
			{false, func() { n.now += 10 }}, // which level 4 does not count
			{false, func() { n.changeSettings(func(s *clustermap.Settings) { s.Level = clustermap.Level5 }) }},
			{true, func() { n.now += 100 }},
			{false, func() { n.now += 1000; n.changeSettings(func(*clustermap.Settings) {}); n.reopen() }},
			{true, func() { n.now += 1000 }},
			{true, func() { n.do("HSET h 4 x") }},
		} {
			last, logged := version, len(n.log)
			step.take()
			n.apply(n.nextEntry(nil), nil)
			if version = n.number("VERSION h"); version < last || version > last != step.changes {
				t.Fatalf("with %d fields, step %d takes the version from %d to %d", fields, i, last, version)
			}
			if step.changes {
				n.expect(fmt.Sprint("IFVERSION ", last, " HSET h 4 y"), "-CONFLICT")
			}
			for from, copied := range copies {
				for _, entry := range n.log[logged:] {
					copied.apply(entry, nil)
				}
				if copied.digest() != n.digest() {
					t.Fatalf("with %d fields, the copy from step %d differs after step %d", fields, from, i)
				}
			}
			copies = append(copies, newBlankNode(t, engine.Options{}))
			copies[i].installFrom(n)
		}
	}
}

func TestLevel5ChangesNoVersion(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { *s = newestSettings; s.Level = clustermap.Level4 })
	n.do("HSET lasting a 1")
	n.do("HSET expiring a 1 b 1; HPEXPIRE expiring 100000 FIELDS 1 a")
	versions := func() string { return fmt.Sprint(n.number("VERSION lasting"), n.number("VERSION expiring")) }
	before := versions()
	n.changeSettings(func(s *clustermap.Settings) { s.Level = clustermap.Level5 })
	if after := versions(); after != before {
		t.Errorf("the versions went from %s to %s without a change", before, after)
	}
}

func TestHashesAreInDoubtFromTheEndOfLevel4UntilAnAgreement(t *testing.T) {
	var doubts []bool
	note := func(n *node) {
		n.reopen()
		n.onCore(func() { doubts = append(doubts, n.engine.Store().Partition(testPartition).Settings().HashesInDoubt()) })
	}
	note(newNode(t, engine.Options{}))
	n := newBlankNode(t, engine.Options{})
	for _, level := range []clustermap.Level{clustermap.Level4, clustermap.Level5, clustermap.Level5} {
		n.changeSettings(func(s *clustermap.Settings) { *s = newestSettings; s.Level = level })
		note(n)
	}
	n.apply(n.nextEntry(call.AgreementPayload()), nil)
	n.changeSettings(func(s *clustermap.Settings) { *s = newestSettings })
	if note(n); fmt.Sprint(doubts) != "[false false true true false]" {
		t.Errorf("in a new partition, at level 4, twice at level 5 and after the agreement, the doubts are %v", doubts)
	}
}
