package marks

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/sys/host"
)

const here, elsewhere host.Path = 1, 2

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, places Places, path host.Path, id uint64) *Mark {
	t.Helper()
	m, err := places.Open(path, id, slog.New(slog.DiscardHandler))
	check(t, err)
	return m
}

func found(t *testing.T, places Places, path host.Path, id uint64) uint64 {
	t.Helper()
	m := open(t, places, path, id)
	check(t, m.Close())
	return m.Found
}

func TestMarkIsExactOnlyOnceItsNodeWasAdmitted(t *testing.T) {
	places := Places{Memory: t.TempDir(), Disk: t.TempDir()}
	for start, isExact := range []bool{false, false, false, true, true} {
		m := open(t, places, here, 1)
		if m.Store(7); m.Exact != isExact {
			t.Errorf("at start %d, Exact is %v", start, m.Exact)
		}
		if start == 2 {
			m.NoteAdmitted()
		}
		check(t, m.Close())
	}
}

func TestMarkIsKeptForOneLogAtOnePath(t *testing.T) {
	places := Places{Memory: t.TempDir(), Disk: t.TempDir()}
	m := open(t, places, here, 1)
	m.Store(7)
	if got := found(t, Places{Memory: places.Memory}, here, 1); got != 7 {
		t.Errorf("before its process has closed it, the mark is %d", got)
	}
	m.Store(8)
	check(t, m.Close())
	if got := found(t, places, elsewhere, 1) + found(t, places, here, 2); got != 0 {
		t.Errorf("another folder or log has the mark %d", got)
	}
	rebooted := Places{Memory: t.TempDir(), Disk: places.Disk}
	if got := rebooted.LeftAt(here, 1); got != 8 {
		t.Errorf("a folder that has moved left the mark %d", got)
	}
	for range 2 {
		if got := found(t, rebooted, here, 1); got != 8 {
			t.Errorf("after a reboot the mark is %d", got)
		}
	}
}

func TestFolderMustHaveBeenThroughTheLastRunAtItsPath(t *testing.T) {
	places := Places{Memory: t.TempDir(), Disk: t.TempDir()}
	run := func(starts Starts, from, to uint64) Starts {
		m := open(t, places, here, 1)
		starts = ParseStarts(starts.With(from).Bytes())
		m.NoteStart(starts, slog.New(slog.DiscardHandler))
		m.Store(to)
		check(t, m.Close())
		return starts
	}
	first := run(nil, 0, 5)
	last := run(first, 5, 10)
	crashing := last
	for range mostStarts {
		crashing = crashing.With(10)
	}
	for name, c := range map[string]struct {
		starts      Starts
		hasBranched bool
	}{
		"the same folder":                      {last, false},
		"it has since run on another machine":  {last.With(10), false},
		"it has forgotten that run":            {crashing, false},
		"its file is damaged":                  {ParseStarts(first.Bytes()[1:]), false},
		"a copy from before the run":           {first.With(5), true},
		"a copy that was taken during the run": {last.With(9), true},
	} {
		for _, known := range []Places{places, {Memory: t.TempDir(), Disk: places.Disk}} {
			if known.HasBranched(here, 1, c.starts) != c.hasBranched {
				t.Errorf("%s: HasBranched is %t", name, !c.hasBranched)
			}
		}
	}
}

func TestPlaceThatOthersCouldChangeIsLeftOut(t *testing.T) {
	for name, spoil := range map[string]func(dir string) error{
		"writable": func(dir string) error { return os.Chmod(dir, 0o777) },
		"link": func(dir string) error {
			check(t, os.Rename(dir, dir+".real"))
			return os.Symlink(dir+".real", dir)
		},
		"missing": func(dir string) error { return os.RemoveAll(filepath.Dir(dir)) },
	} {
		places := Places{Memory: t.TempDir(), Disk: t.TempDir()}
		planted := open(t, Places{Memory: places.Memory}, here, 1)
		planted.Store(100)
		check(t, planted.Close())
		dir, err := ownDirectory(places.Memory)
		check(t, err)
		check(t, spoil(dir))

		m := open(t, places, here, 1)
		m.Store(5)
		check(t, m.Close())
		if again := found(t, places, here, 1); m.Found != 0 || again != 5 {
			t.Errorf("%s: found %d and then %d; want 0 and 5", name, m.Found, again)
		}
	}
}

func TestMarkWithNoPlaceSaysSo(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing")
	for places, want := range map[Places]bool{{Memory: missing, Disk: missing}: false, {Memory: missing, Disk: t.TempDir()}: true} {
		m := open(t, places, here, 1)
		if m.Store(1); m.Kept() != want {
			t.Errorf("in %v, Kept is %v", places, !want)
		}
		check(t, m.Close())
	}
}

func TestMarksLongestOutOfUseMakeRoom(t *testing.T) {
	places := Places{Memory: t.TempDir()}
	dir, err := ownDirectory(places.Memory)
	check(t, err)
	m := open(t, places, here, 1)
	m.Store(7)
	check(t, m.Close())
	for i := range mostFiles {
		path, longAgo := filepath.Join(dir, fmt.Sprint(i)), time.Now().Add(-time.Hour)
		check(t, os.WriteFile(path, nil, 0o600))
		check(t, os.Chtimes(path, longAgo, longAgo))
	}
	for id := range uint64(2 * pruneStep) {
		found(t, places, elsewhere, id)
		if entries, _ := os.ReadDir(dir); len(entries) > mostFiles {
			t.Fatalf("%d files are left", len(entries))
		}
	}
	if got := found(t, places, here, 1); got != 7 {
		t.Errorf("a recent mark is now %d", got)
	}
}

func TestMarkFollowsItsFolder(t *testing.T) {
	const third host.Path = 3
	places := Places{Memory: t.TempDir(), Disk: t.TempDir()}
	goOn := func(from host.Path, was uint64, to host.Path, id, reached uint64) {
		m := open(t, places, to, id)
		m.Succeed(from, was, slog.New(slog.DiscardHandler))
		m.Store(reached)
		check(t, m.Close())
	}
	goOn(here, 1, elsewhere, 1, 5)
	goOn(elsewhere, 1, here, 1, 6)
	if got := found(t, places, here, 1); got != 6 {
		t.Errorf("a folder that has come back at 6 finds %d", got)
	}
	goOn(here, 1, third, 2, 9)
	if got := found(t, Places{Memory: t.TempDir(), Disk: places.Disk}, elsewhere, 1); got != 9 {
		t.Errorf("two moves, a new ID and a reboot later, the folder left behind finds %d", got)
	}
	m := open(t, places, here, 1)
	check(t, places.ForgetMoves(here, 1))
	m.Store(1)
	check(t, m.Close())
	if got := found(t, places, here, 1); got != 1 {
		t.Errorf("a new log at the old path finds %d", got)
	}
}

func TestNotesLastAsLongAsTheMarkThatTheyLeadTo(t *testing.T) {
	const third, given, stranger host.Path = 3, 4, 5
	places, logger := Places{Disk: t.TempDir()}, slog.New(slog.DiscardHandler)
	second := open(t, places, elsewhere, 1)
	second.Succeed(here, 1, logger)
	second.NoteRivals(given, 2, logger)
	second.Prevail(logger)
	last := open(t, places, third, 1)
	second.Store(5)
	last.Store(5)
	last.Depart(elsewhere, 1, logger)
	last.NoteRecoveries(7, 1, logger)
	last.Store(9)
	unrelated := open(t, places, stranger, 3)
	unrelated.Succeed(here, 3, logger)
	unrelated.Store(1)
	check(t, errors.Join(second.Close(), last.Close(), unrelated.Close()))

	files, err := filepath.Glob(filepath.Join(places.Disk, "*", "*"))
	check(t, err)
	monthAgo := time.Now().AddDate(0, -1, 0)
	for _, file := range files {
		check(t, os.Chtimes(file, monthAgo, monthAgo))
	}
	check(t, open(t, places, third, 1).Close())
	for _, file := range files { // as the system's cleaner would
		if info, err := os.Stat(file); err == nil && info.ModTime().Before(monthAgo.Add(time.Hour)) {
			check(t, os.Remove(file))
		}
	}

	_, recoveries := last.Recoveries()
	got := fmt.Sprint(places.LeftAt(elsewhere, 1), places.LeftAt(here, 1), places.GaveUp(given, 2), recoveries, places.LeftAt(here, 3))
	if want := "9 5 true 1 0"; got != want {
		t.Errorf("the departure, move, verdict, recovery and unrelated move show %s, want %s", got, want)
	}
}

func TestStrangerAtAPathLeavesTheMovesThroughIt(t *testing.T) {
	const third host.Path = 3
	places := Places{Memory: t.TempDir(), Disk: t.TempDir()}
	goOn := func(from, to host.Path, reached uint64) {
		m := open(t, places, to, 1)
		m.Succeed(from, 1, slog.New(slog.DiscardHandler))
		m.Store(reached)
		check(t, m.Close())
	}
	goOn(here, elsewhere, 5)
	goOn(elsewhere, third, 7)
	check(t, places.ForgetMoves(elsewhere, 1))
	goOn(0, elsewhere, 100)
	if got := found(t, places, here, 1); got != 7 {
		t.Errorf("the folder left behind finds %d, and its log got to 7", got)
	}
}

func TestRivalsAreOldOnceARecoveryIsForced(t *testing.T) {
	places, quiet := Places{Memory: t.TempDir(), Disk: t.TempDir()}, slog.New(slog.DiscardHandler)
	first, second := open(t, places, here, 3), open(t, places, here, 5)
	first.NoteRivals(here, 1, quiet)
	if got := places.LeftAt(here, 1); got != 0 {
		t.Errorf("before any recovery, the good folder finds %d", got)
	}
	first.Prevail(quiet)
	if places.LeftAt(here, 1) == 0 || places.LeftAt(here, 3) != 0 {
		t.Error("the first recovery did not leave its own folder alone current")
	}
	second.NoteRivals(here, 1, quiet)
	second.Prevail(quiet)
	if places.LeftAt(here, 3) == 0 || places.LeftAt(here, 5) != 0 {
		t.Error("the second recovery did not leave its own folder alone current")
	}
	check(t, first.Close())
	check(t, second.Close())
}

func TestDepartureCountsOnlyWhileTheOriginalHasLoggedNothing(t *testing.T) {
	places := Places{Memory: t.TempDir(), Disk: t.TempDir()}
	original, copied := open(t, places, here, 1), open(t, places, elsewhere, 1)
	original.Store(7)
	copied.Store(7)
	copied.Depart(here, 1, slog.New(slog.DiscardHandler))
	copied.Store(20)
	if got := places.LeftAt(here, 1); got != 20 {
		t.Errorf("the log that was left behind has reached %d", got)
	}
	original.Store(8)
	if got := places.LeftAt(here, 1); got != 8 {
		t.Errorf("the log that ran on has reached %d", got)
	}
	check(t, original.Close())
	check(t, copied.Close())
}
