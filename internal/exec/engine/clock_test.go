package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

const year = 365 * 24 * time.Hour

// stepClock moves the clock and logs a new clock epoch, as a primary does when the cluster follows a step.
func (n *node) stepClock(step time.Duration) {
	n.now += step.Milliseconds()
	settings := newestSettings
	settings.ClockEpoch = clustermap.Version(len(n.log) + 1)
	n.stepped += step.Milliseconds()
	settings.ClockStepped = n.stepped
	n.apply(n.nextEntry(call.SettingsPayload(settings)), nil)
}

func (n *node) wait(span time.Duration) { n.now += span.Milliseconds() }

// dated returns a line under a request ID of the present time.
func (n *node) dated(name, line string) string {
	return fmt.Sprintf("ONCE %d-%s %s", n.now, name, line)
}

func TestKeysKeepTheirTimeLeftWhenTheClockIsPutRight(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("SET expired v EX 60", "+OK")
	n.restartAfter(year)
	n.expect("SET lock v EX 60", "+OK")
	n.expect("ZADD board 1 a", ":1")
	n.expect("EXPIRE board 100", ":1")
	n.stepClock(-year)

	backup := newNode(t, engine.Options{})
	for _, entry := range n.log {
		backup.apply(entry, nil)
	}
	n.reopen()
	if n.digest() != backup.digest() {
		t.Error("the replicas differ")
	}
	n.expect("EXISTS expired", ":0")
	n.expect("TTL lock", ":60")
	n.expect("TTL board", ":100")
	n.expect("SET pass v", "+OK")
	n.expect(fmt.Sprintf("PEXPIREAT pass %d", n.now+600_000), ":1")
	n.expect("PEXPIRETIME pass", fmt.Sprintf(":%d", n.now+600_000))
	n.wait(time.Minute)
	n.tickIfDue(true)
	n.expect("EXISTS lock", ":0")
	n.expect("TTL pass", ":540")
	n.expect("PEXPIREAT pass 9223372036854775807", ":1")
	n.expect("EXISTS pass", ":1")
}

func TestClockThatWronglyWentBackAgesNoKeyByItsReturn(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("SET before v EX 3600", "+OK")
	n.stepClock(-year)
	n.wait(time.Minute)
	n.expect("SET during v EX 3600", "+OK")
	n.stepClock(year)
	n.expect("TTL before", ":3540")
	n.expect("TTL during", ":3600")
}

func TestStepForwardAgesNoKey(t *testing.T) {
	const step = 20 * 24 * time.Hour
	n := newNode(t, engine.Options{})
	n.stepClock(0)
	moment := n.now + 3600_000
	n.expect(fmt.Sprint("SET before v PXAT ", moment), "+OK")
	n.expect("HSETEX hash EX 3600 FIELDS 1 f v", ":1")
	n.wait(time.Minute)
	n.stepClock(step)
	n.expect("TTL before", ":3540")
	n.expect(fmt.Sprint("SET during v PXAT ", n.now+600_000), "+OK")
	n.restartAfter(time.Minute)
	n.expect("TTL before", ":3480")
	n.expect("TTL during", ":540")

	n.expect("SET edge v PXAT 9223372036854775807", "+OK")
	n.expect("PEXPIRETIME edge", ":9223372036854775807")
	n.expect(fmt.Sprint("PEXPIREAT edge ", step.Milliseconds()), ":1")
	n.expect("EXISTS edge", ":0")

	n.stepClock(-step)
	n.expect("PEXPIRETIME before", fmt.Sprint(":", moment))
	n.expect("TTL during", ":540")
	n.expect("HLEN hash", ":1")
	n.wait(time.Hour)
	n.tickIfDue(true)
	n.expect("HLEN hash", ":0")
}

func TestIdlePartitionIsSetBackByTheWholeStep(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.stepClock(0)
	n.expect("SET before v EX 600", "+OK")
	n.wait(45 * time.Second)
	n.stepClock(-time.Minute)
	n.expect("TTL before", ":555")
	n.expect("SET lock v EX 30", "+OK")
	n.wait(10 * time.Second)
	n.stepClock(time.Minute)
	n.expect("TTL lock", ":20")
}

func TestOnlyCallsThatInvolveExpiryNeedTheTime(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("SET lock v EX 60", "+OK")
	for line, want := range map[string]bool{
		"SET k v": false, "ZINCRBY board 1 a": false, "GETEX k": false, "TTL k": false,
		"SET k v EX 1": true, "SETEX k 1 v": true, "GETEX k PX 1": true, "EXPIREAT k 1": true, "MSETEX 1 k v EX 1": true,
		"GET lock": true, "APPEND lock v": true, "DBSIZE": true,
		"ONCEKEY k 1-a": false, "ONCEKEY k a KEEP 1": true,
	} {
		cmd, err := parse(strings.Fields(line))
		n.check(err)
		c := n.prepare(cmd.AppendPayload(nil))
		n.onCore(func() {
			if got := n.engine.NeedsTime(testPartition, c); got != want {
				t.Errorf("%s needs the time: %t", line, got)
			}
		})
	}
}

func TestEveryCommandThatTakesATimeIsMarkedAsSettingAnExpiry(t *testing.T) {
	for _, spec := range command.All() {
		isOfID := spec.Name == "oncekey" // the test above has that
		if strings.Contains(spec.Syntax, "seconds") && !isOfID && !spec.Is(command.SetsExpiry|command.OptionsSetExpiry) {
			t.Errorf("%s would run while the time is unknown", spec.Name)
		}
	}
}

func TestUpgradeCorrectsWhatAClockAheadLeftBehind(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	n.wait(year)
	n.expect(n.dated("a", "SET lock v EX 3660"), "+OK")
	n.wait(time.Hour)
	n.expect("INCR k", ":1")
	n.stepClock(-year)
	n.expect("TTL lock", ":60")
	told, _ := requestid.ParseRefusal(n.do(n.dated("~0~made", "INCR k")).Text())
	n.expect(n.dated(fmt.Sprintf("~%d~made", told.Era), "INCR k"), ":2")
}

func TestOldEntriesNeverSetTheTimeBack(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	n.expect(n.dated("a", "INCR k"), ":1")
	n.wait(time.Hour)
	n.expect(n.dated("b", "INCR k"), ":2")
	n.expect("INCR k", ":3")
	n.wait(-30 * time.Minute)
	n.expect(n.dated("c", "INCR k"), "-IDEXPIRED")
}

func TestIDsWorkAgainWhenTheClockIsPutRightAndNoneRunsTwice(t *testing.T) {
	n := newNode(t, engine.Options{})
	before := n.dated("before", "INCR k")
	n.expect(before, ":1")
	n.stepClock(2 * time.Hour)
	forgotten, forgottenAt := n.dated("forgotten", "INCR k"), n.now
	n.expect(forgotten, ":2")
	n.wait(20 * time.Minute)
	remembered := n.dated("remembered", "INCR k")
	n.expect(remembered, ":3")
	n.stepClock(-2 * time.Hour)
	n.reopen()

	fresh := n.dated("fresh", "INCR k")
	n.expect(fresh, ":4")
	n.expect(fresh, ":4")
	n.expect(remembered, ":3")
	n.expect(before, "-IDEXPIRED")
	n.expect(forgotten, "-ERR")

	// When its date comes round again, only an ID that shows it is new may run.
	n.now = forgottenAt
	n.expect(forgotten, "-IDEXPIRED")
	told, ok := requestid.ParseRefusal(n.do(n.dated("~0~made", "INCR k")).Text())
	if !ok || told.Time != n.now {
		t.Fatalf("a client was told %+v", told)
	}
	made := n.dated(fmt.Sprintf("~%d~made", told.Era), "INCR k")
	n.expect(made, ":5")
	n.reopen()
	n.expect(made, ":5")
	n.expect(forgotten, "-IDEXPIRED")
}

func TestBackupFromAClockAheadDoesNotPassItsErrorOn(t *testing.T) {
	n := newNode(t, engine.Options{})
	then := n.now + year.Milliseconds()
	source := transfer.Source{Time: then, Versions: headStart + uint64(then)*1000}
	var b transfer.Builder
	b.Start(transfer.Place{Attempt: 1})
	b.Source(source)
	b.Key([]byte("lock"), values.TypeString)
	b.Element(values.Element{Member: []byte("v")})
	n.setRestore(1)
	n.expectBatch(b.Payload(), "")
	b.Start(transfer.Place{Attempt: 1, Number: 1})
	b.Key([]byte("lock"), values.TypeString)
	b.EndKey(then+60_000, false)
	n.expectBatch(b.Payload(), "")
	n.setRestore(0)

	n.expect("TTL lock", ":60")
	if version := n.do("VERSION lock").Int; uint64(version) <= source.Versions {
		t.Errorf("the version fell from %d to %d", source.Versions, version)
	}
}

// restartAfter moves the clock while no node runs, so that nobody can measure the step.
func (n *node) restartAfter(step time.Duration) {
	n.wait(step)
	n.reopen()
	n.stepClock(0)
}

func TestWrongStepBackAfterACorrectionAgesNoKeyByItsReturn(t *testing.T) {
	for name, move := range map[string]func(*node, time.Duration){"running": (*node).stepClock, "restarted": (*node).restartAfter} {
		for _, correction := range []time.Duration{4 * time.Second, year} {
			t.Run(fmt.Sprint(name, correction), func(t *testing.T) {
				n := newNode(t, engine.Options{})
				n.stepClock(0)
				n.stepClock(-correction)
				n.expect("SET before v EX 1800", "+OK")
				move(n, -time.Hour)
				n.wait(time.Minute)
				n.expect("SET during v EX 1800", "+OK")
				move(n, time.Hour)
				n.expect("TTL before", ":1740")
				n.expect("TTL during", ":1800")
			})
		}
	}
}

func TestClockThatReturnsInPartsAgesNoKey(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.stepClock(0)
	n.expect("SET k v EX 600", "+OK")
	n.stepClock(-time.Hour)
	n.stepClock(20 * time.Minute)
	n.expect("TTL k", ":600")
	n.stepClock(41 * time.Minute)
	n.expect("TTL k", ":600")
}

func TestKeysAgeThroughARestartAfterACorrection(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.stepClock(0)
	n.stepClock(-year)
	n.expect("SET k v EX 600", "+OK")
	n.restartAfter(time.Minute)
	n.expect("TTL k", ":540")
}

func TestPartialReturnAtLevel2ReplaysAsItFirstRan(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	settings := newestSettings
	settings.Level = clustermap.Level2
	stepClock := func(step time.Duration) {
		n.wait(step)
		settings.ClockEpoch++
		settings.ClockStepped += step.Milliseconds()
		n.apply(n.nextEntry(call.SettingsPayload(settings)), nil)
	}
	stepClock(0)
	n.expect("SET k v EX 3600", "+OK")
	stepClock(-time.Hour)
	stepClock(20 * time.Minute)
	n.expect("TTL k", ":2400")
}

func TestMeasuredPartialReturnOfTheClocksAcrossARestartAgesNoKey(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.stepClock(0)
	n.expect("SET k v EX 600", "+OK")
	n.stepClock(-2 * time.Hour)
	n.wait(time.Minute)
	n.reopen()
	n.stepClock(time.Hour)
	n.expect("TTL k", ":540")
}
