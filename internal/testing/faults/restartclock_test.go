package faults

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// startClockRig has no recorded load, since its checker knows the true time.
func startClockRig(t *testing.T, options testcluster.Options) *rig {
	options.Binary, options.Partitions = faultyBinary(t), 4
	r := startRig(t, options)
	r.client = r.newClient()
	return r
}

func (r *rig) setClocks(offset time.Duration) {
	for _, node := range r.Nodes {
		r.inject(node, inject.Faults{ClockOffset: offset})
	}
}

// stopWithNotes stops everything, once each node has noted the time anew.
func (r *rig) stopWithNotes(since time.Time) {
	for _, node := range r.Nodes {
		r.await(node.Name+" has noted the time", func() bool {
			info, err := os.Stat(filepath.Join(node.Dir, "time"))
			return err == nil && info.ModTime().After(since)
		})
	}
	r.KillAll()
}

// rebootAll kills everything, and has it next start on new kernels.
func (r *rig) rebootAll() {
	r.KillAll()
	for _, node := range r.Nodes {
		node.PlaceOn("", fmt.Sprint(rand.Uint64()))
	}
}

func TestClocksLeapWhileAllNodesAreStopped(t *testing.T) {
	t.Parallel()
	for name, reboot := range map[string]bool{"on the same kernels": false, "with a reboot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startClockRig(t, testcluster.Options{})
			r.expect("+OK", "SET", "{k}session", "x", "EX", 3600)
			r.expect("+OK", "SET", "{k}plain", "x")
			restartAhead := func() {
				if r.stopWithNotes(time.Time{}); reboot {
					r.rebootAll()
				}
				r.setClocks(year)
				r.StartAll()
				r.awaitFinding(!reboot, "if they are right run `tallow clock accept`")
			}
			restartAhead()
			r.expect(":1", "EXISTS", "{k}plain")
			if reboot {
				r.await("a key with an expiry is refused for want of the time", func() bool {
					reply, _ := ask(r.Primary("{k}"), testcluster.Patience, "EXISTS", "{k}session")
					return strings.Contains(reply.String(), "does not know the cluster's time")
				})
			}
			r.setClocks(0)
			r.awaitWhole()
			r.expect(":1", "EXISTS", "{k}session")

			restartAhead()
			r.MustRun("clock", "accept")
			r.expect(":0", "EXISTS", "{k}session")
			r.awaitWhole()
		})
	}
}

func TestClocksLeapAtAStartWithoutNotes(t *testing.T) {
	t.Parallel()
	r := startClockRig(t, testcluster.Options{})
	r.expect("+OK", "SET", "{k}session", "x", "EX", 3600)
	r.KillAll()
	for _, node := range r.Nodes {
		r.must(os.RemoveAll(filepath.Join(node.Dir, "time")))
	}
	r.setClocks(year)
	r.StartAll()
	r.awaitFinding(false, "if they are right run `tallow clock accept`")
	r.setClocks(0)
	r.awaitWhole()
	r.expect(":1", "EXISTS", "{k}session")
}

func TestStepForwardThatIsFollowedExpiresNothing(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{Env: []string{"TALLOW_ID_RETENTION=3s"}}
	r := startClockRig(t, options)
	r.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	expectTimeLeft := func(r *rig) {
		t.Helper()
		reply, err := r.client.Do(t.Context(), "TTL", "{k}session")
		if seconds, _ := reply.Int(); seconds < 3000 || seconds > 3600 {
			t.Fatalf("a key that was given 3,600 s has %v left (error: %v)", reply, err)
		}
	}
	follow := func(offset time.Duration) {
		r.setClocks(offset)
		r.await("the cluster follows its clocks", func() bool { return (r.timeError("{k}probe") - offset).Abs() < time.Minute })
		expectTimeLeft(r)
	}
	r.expect("+OK", "SET", "{k}session", "x", "EX", 3600)
	follow(20 * 24 * time.Hour)
	backup := filepath.Join(t.TempDir(), "backup")
	r.MustRun("backup", backup)
	follow(0)
	r.KillAll()
	restored := startClockRig(t, options)
	restored.MustRun("restore", backup)
	expectTimeLeft(restored)
}

func TestClocksReturnPartWayWhileAllNodesAreStopped(t *testing.T) {
	t.Parallel()
	for name, reboot := range map[string]bool{"on the same kernels": false, "with a reboot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startClockRig(t, testcluster.Options{Env: []string{"TALLOW_ID_RETENTION=3s"}})
			awaitFollowed := func(offset time.Duration) {
				r.awaitWhole()
				r.client = r.newClient() // the last would be in doubt of a write that it sent to a dead node
				r.await("the cluster follows its clocks", func() bool { return (r.timeError("{k}probe") - offset).Abs() < time.Minute })
			}
			r.expect("+OK", "SET", "{k}session", "x", "EX", 1200)
			r.stopWithNotes(time.Time{})
			stepped := time.Now()
			r.setClocks(-2 * time.Hour)
			r.StartAll()
			awaitFollowed(-2 * time.Hour)
			if r.stopWithNotes(stepped); reboot {
				r.rebootAll()
			}
			r.setClocks(-time.Hour)
			if r.StartAll(); reboot {
				r.awaitFinding(false, "may only have returned")
				r.MustRun("clock", "accept", "--stopped-for", "1m")
			}
			awaitFollowed(-time.Hour)
			r.expect(":1", "EXISTS", "{k}session")
		})
	}
}

// Two machines of four can't confirm a time.
func TestForcedRecoveryOfTooFewMachinesKeepsVersionsBelowTheTime(t *testing.T) {
	t.Parallel()
	r := startClockRig(t, testcluster.Options{Nodes: 4})
	backup := filepath.Join(t.TempDir(), "backup")
	r.MustRun("backup", backup)
	r.MustRun("restore", backup) // which takes versions up to the time
	version := func() int64 {
		r.expect("+OK", "SET", board, "x")
		reply, _ := r.client.Do(t.Context(), "VERSION", board)
		number, _ := reply.Int()
		return number
	}
	before := version()
	primary, first, _ := r.replicas(board)
	r.stopWithNotes(time.Time{})
	r.rebootAll()
	r.setClocks(year)
	startAll(r.Controllers...)
	for _, node := range r.Nodes {
		if node != primary && node != first {
			node.Start()
		}
	}
	r.awaitFinding(false, "a long time to have been stopped")
	if output, err := r.Run("recover", "--accept-data-loss", "--stopped", "n1,n2"); err == nil || !strings.Contains(err.Error(), "nothing was forced") {
		t.Fatalf("with the survivors' clocks a year ahead, it said %s (%v)", output, err)
	}
	r.setClocks(0)
	r.awaitFinding(false, "or if it is ")
	if output, _ := r.Run("recover"); !strings.Contains(string(output), "taken from their clocks") {
		t.Fatalf("a dry run said %s", output)
	}
	r.MustRun("recover", "--accept-data-loss", "--stopped", "n1,n2")
	const headStart = 1 << 51
	if after := version(); after <= before || after > headStart+time.Now().UnixMicro() {
		t.Errorf("versions went from %d to %d, at %d", before, after, time.Now().UnixMicro())
	}
}

// The first restore is under clocks that are a year ahead. The second is of the same instant, into a cluster whose clocks are right.
func TestRestorePassesTheVersionsThatItsArchiveHasSeenSince(t *testing.T) {
	t.Parallel()
	old, archive := startClockRig(t, testcluster.Options{}), filepath.Join(t.TempDir(), "archive")
	old.expect("+OK", "SET", board, "x", "EX", int((3 * year).Seconds()))
	old.MustRun("archive", archive, "--once")
	until := time.Now().Add(time.Minute).Format(time.RFC3339)
	restore := func(r *rig) (version int64) {
		r.MustRun("restore", archive, "--until", until)
		reply, _ := r.client.Do(t.Context(), "VERSION", board)
		version, _ = reply.Int()
		return version
	}
	old.stopWithNotes(time.Time{})
	old.setClocks(year)
	old.StartAll()
	next := startClockRig(t, testcluster.Options{})
	old.awaitFinding(true, "if they are right run `tallow clock accept`")
	old.MustRun("clock", "accept")
	old.awaitWhole()
	old.client = old.newClient() // the last would be in doubt of a write that it sent to a dead node
	old.await("the cluster follows its clocks", func() bool { return old.timeError(board) > year/2 })
	old.expect(":1", "DEL", board)
	first := restore(old)
	old.MustRun("archive", archive, "--once")
	if second := restore(next); second <= first {
		t.Errorf("the version fell from %d to %d", first, second)
	}
	reply, _ := next.client.Do(t.Context(), "TTL", board)
	if seconds, _ := reply.Int(); time.Duration(seconds)*time.Second < 5*year/2 || time.Duration(seconds)*time.Second > 3*year {
		t.Errorf("a key that was given three years has %d s left", seconds)
	}
}
