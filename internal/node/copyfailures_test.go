package node

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

func TestCopyFailuresLastUntilOneArrivesOrNoneIsWanted(t *testing.T) {
	to, now := clustermap.Member{Node: 2, Incarnation: 5}, time.Unix(1e9, 0)
	later, wanted := now.Add(2*copyFailureMemory), []*outgoingCopy{{to: to}}
	failures := make(copyFailures)
	expect := func(got []control.CopyFailure, want ...control.CopyFailure) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
	failures.note(to, io.ErrClosedPipe, now)
	failures.note(to, io.ErrClosedPipe, now)
	expect(failures.report(nil, now), control.CopyFailure{To: to, Attempts: 2})
	expect(failures.report(wanted, later), control.CopyFailure{To: to, Attempts: 2})
	expect(failures.report(nil, later))

	failures.note(to, io.ErrClosedPipe, now)
	failures.note(to, nil, now)
	expect(failures.report(wanted, now))
}

func TestFailedCopiesAreReportedForAsLongAsProbesFail(t *testing.T) {
	to, failures, now := clustermap.Member{Node: 2, Incarnation: 1}, copyFailures{}, time.Now()
	failures.note(to, os.ErrDeadlineExceeded, now)
	probeFor := func(duration time.Duration, err error) (probes int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(250 * time.Millisecond) {
			if failures.dueForProbe(to, nil, now) {
				probes++
				failures.noteProbe(to, err, now)
			}
			failures.report(nil, now)
		}
		return probes
	}
	probes := probeFor(time.Minute, os.ErrDeadlineExceeded)
	if reported := failures.report(nil, now); probes > 30 || len(reported) != 1 || reported[0].Attempts != 1+probes {
		t.Fatalf("after %d probes that failed it reports %v", probes, reported)
	}
	if probes = probeFor(time.Minute, nil); probes != 1 || len(failures) > 0 {
		t.Errorf("after %d probes that worked it remembers %v", probes, failures)
	}
}
