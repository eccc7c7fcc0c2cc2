package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// headStart is how far a restore puts versions ahead of the time.
const headStart = 1 << 51

func (n *node) forceRecovery() {
	n.epoch = n.epoch.NextGeneration()
	n.apply(n.nextEntry(payloadOf(n, "RPUSH list b")), nil)
}

// restoredVersion returns a key's, when a new cluster restores a backup at some time.
func restoredVersion(t *testing.T, source transfer.Source, now int64) uint64 {
	n := newNode(t, engine.Options{})
	n.now = now
	var b transfer.Builder
	b.Start(transfer.Place{Attempt: 1})
	b.Source(source)
	b.Key([]byte("list"), values.TypeList)
	b.Element(values.Element{Member: []byte("a")})
	n.setRestore(1)
	n.expectBatch(b.Payload(), "")
	n.setRestore(0)
	return n.listVersion()
}

func TestRestorePassesAForcedRecoveryOfVersionsThatWereAhead(t *testing.T) {
	for name, putAhead := range map[string]func(*node){
		"by release 0.1": func(n *node) {
			n.restoreList()
			for range headStart>>48 + 1 {
				n.forceRecovery()
			}
			n.stepClock(0) // which also brings the newest level
		},
		"by a recovery after a step forward": func(n *node) {
			n.stepClock(0)
			n.expect("RPUSH list a", ":1")
			n.stepClock(time.Hour)
		},
		"by a recovery that brings a step forward": func(n *node) {
			n.stepClock(0)
			n.expect("RPUSH list a", ":1")
			n.epoch = n.epoch.NextGeneration()
			n.stepClock(time.Hour)
		},
		"by a wrong clock": func(n *node) {
			n.stepClock(0)
			n.expect("RPUSH list a", ":1")
			n.restartAfter(year)
			n.stepClock(-year)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newBlankNode(t, engine.Options{})
			putAhead(n)
			var source transfer.Source
			n.onCore(func() {
				state := n.engine.Store().Partition(testPartition).State()
				backup := values.PartitionInfo{Applied: state.Applied, Time: state.OwnTime, VersionBase: state.VersionBase, Settings: state.Settings}
				source = transfer.Source{Time: state.Time(), Versions: backup.Versions()}
			})
			for range 2 {
				lost := n.listVersion() + 60*500_000
				n.wait(time.Minute)
				n.reopen()
				n.forceRecovery()
				if forced, restored := n.listVersion(), restoredVersion(t, source, n.now+1000); forced <= lost || restored <= forced {
					t.Errorf("versions went from a lost %d to %d, and after a restore to %d", lost, forced, restored)
				}
			}
		})
	}
}

func TestLimitRestoreStartsBelowARecoveryUnderClocksAhead(t *testing.T) {
	n, next := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	n.expect("RPUSH list a", ":1")
	n.restartAfter(time.Hour)
	n.wait(time.Second)
	n.forceRecovery()
	next.wait(time.Minute)
	next.restoreList()
	knownbug.ExpectLimit(t, versionFall(n, next))
}

func TestTwoRestoresOfABackupFromAClockAheadShareNoVersion(t *testing.T) {
	now := newNode(t, engine.Options{}).now
	then := now + year.Milliseconds()
	source := transfer.Source{Time: then, Versions: headStart + uint64(then)*1000}
	first, second := restoredVersion(t, source, now), restoredVersion(t, source, now+60_000)
	if first <= second && second <= first+60*500_000 {
		t.Errorf("restores a minute apart start at %d and %d", first, second)
	}
}

// Each rename or copy sets a version aside for every field. These ask for three million a second, and get one million.
func TestRestorePassesVersionsThatRenamesSetAside(t *testing.T) {
	n, next := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	n.restoreList()
	const fields = 1000
	set := words("HSETEX", "{t}a", "EX", "3600", "FIELDS", fmt.Sprint(fields))
	for i := range fields {
		set = append(set, fmt.Sprint(i), "1")
	}
	n.call(set...)
	from, to, done := "{t}a", "{t}b", 0
	for range 10 {
		for _, command := range []string{"RENAME %s %s", "COPY %s %s REPLACE", "RENAME %s %s"} {
			if reply := n.do(fmt.Sprintf(command, from, to)); !strings.HasPrefix(reply.String(), "-ERR since its restore") {
				from, to, done = to, from, done+1
			}
		}
		n.wait(time.Millisecond)
	}
	if done < 8 {
		t.Errorf("only %d were done", done)
	}
	n.expect("HLEN "+from, fmt.Sprint(":", fields))
	n.expect("RPUSH list b", ":2")
	next.now = n.now + 1
	next.restoreList()
	if err := versionFall(n, next); err != nil {
		t.Error(err)
	}
}

func versionFall(old, restored *node) error {
	if before, after := old.listVersion(), restored.listVersion(); after <= before {
		return fmt.Errorf("the version fell from %d to %d", before, after)
	}
	return nil
}

// Otherwise the fourth would pass 2⁵³, beyond which JavaScript and Lua round.
func TestRestoresOfRestoresTakeTheHeadStartOnce(t *testing.T) {
	source := transfer.Source{Time: newNode(t, engine.Options{}).now, Versions: 1}
	for range 5 {
		now := source.Time + 1000
		version := restoredVersion(t, source, now)
		if version <= source.Versions || version > headStart+uint64(now+1)*1000 {
			t.Fatalf("versions went from %d to %d, at %d", source.Versions, version, now)
		}
		source = transfer.Source{Time: now, Versions: version}
	}
}
