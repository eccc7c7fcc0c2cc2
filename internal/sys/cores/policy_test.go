package cores

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/sys/cpu"
)

// A model is a node whose threads do as much of some work as they can.
type model struct {
	policy
	now   time.Time
	share share
}

func (m *model) run(duration time.Duration, offered work) {
	for range duration / window {
		done := work{offered.main, min(offered.sockets, float64(m.Threads)), slowPass / 4}
		if offered.main+offered.sockets >= 1 {
			done.pass = 4 * slowPass
		}
		if m.Threads == 0 {
			done.sockets = min(offered.sockets, 1-offered.main)
		}
		m.now = m.now.Add(window)
		m.decide(m.now, done, m.share)
	}
}

func TestThreadsComeWithinOnePeakAndStayForTheNext(t *testing.T) {
	m := model{share: share{cores: 16}}
	quiet, usual, peak := work{main: 0.1, sockets: 0.2}, work{main: 0.3, sockets: 1.8}, work{main: 0.6, sockets: 3.6}
	for _, step := range []struct {
		what     string
		duration time.Duration
		offered  work
		want     int
	}{
		{"a quiet minute", time.Minute, quiet, 0},
		{"one slow window", window, work{main: 0.1, sockets: 0.9}, 0},
		{"a backup's work", time.Minute, work{main: 0.9, sockets: 0.05}, 0},
		{"a busy minute of short passes", time.Minute, work{main: 0.4, sockets: 0.5}, 0},
		{"a sudden load", 20 * time.Millisecond, usual, 4},
		{"the start of a peak", 20 * time.Millisecond, peak, 8},
		{"the gap between peaks", 4 * time.Second, usual, 8},
		{"an even load", 2 * memory, usual, 4},
		{"the end of the load", 2 * memory, quiet, 0},
	} {
		if m.run(step.duration, step.offered); m.Threads != step.want {
			t.Fatalf("after %s it has %d threads, not %d", step.what, m.Threads, step.want)
		}
	}
}

func TestOnlyABusyBackupStartsThreadsBeforeItsClientsCome(t *testing.T) {
	for main, want := range map[float64]int{0.05: 0, 0.5: threadsIfSaturated} {
		m := model{share: share{cores: 16}}
		m.run(time.Second, work{main: main})
		m.expectClients(m.now)
		if m.run(window, work{main: main}); m.Threads != want {
			t.Errorf("with %v cores of work it has %d threads, not %d", main, m.Threads, want)
		}
		if m.run(2*memory, work{main: main}); m.Threads != 0 {
			t.Errorf("it keeps %d threads although no client has come", m.Threads)
		}
	}
}

func TestThreadsKeepToTheNodesShareOfItsMachine(t *testing.T) {
	for name, test := range map[string]struct {
		use   cpu.Use
		limit int
		want  Plan
	}{
		"alone on 32 cores":            {cpu.Use{Own: 1, Idle: 31, All: 32}, 32, Plan{16, true, true, false}},
		"beside its backups on 22":     {cpu.Use{Own: 5, Idle: 14, All: 22}, 22, Plan{8, true, true, false}},
		"a backup until now, on 22":    {cpu.Use{Own: 0.5, Idle: 12, All: 22}, 22, Plan{8, true, true, false}},
		"one of five busy nodes on 8":  {cpu.Use{Own: 1, Idle: 3, All: 8}, 8, Plan{Assisted: true}},
		"beside programs that fill 32": {cpu.Use{Own: 1, Idle: 0.1, All: 32}, 32, Plan{}},
		"under a quota of two cores":   {cpu.Use{Own: 1, Idle: 31, All: 32}, 2, Plan{Threads: 1}},
		"without /proc":                {cpu.Use{Own: 1}, 32, Plan{}},
	} {
		m := model{share: shareOf(test.use, 0, test.limit)}
		if m.run(time.Second, work{main: 0.5, sockets: 8}); m.Plan != test.want {
			t.Errorf("%s: the plan is %+v, not %+v", name, m.Plan, test.want)
		}
	}
}

func TestThreadsEndWhenOthersNeedTheCores(t *testing.T) {
	m := model{}
	for _, step := range []struct {
		cores float64
		want  int
	}{{9, 8}, {8, 8}, {6, 4}, {8, 4}, {1.2, 0}} {
		m.share.cores = step.cores
		if m.run(time.Second, work{main: 0.5, sockets: 4}); m.Threads != step.want {
			t.Fatalf("with %v cores it has %d threads, not %d", step.cores, m.Threads, step.want)
		}
	}
}

func TestOnlyABusyNodeWithClientsSpins(t *testing.T) {
	m := model{share: share{cores: 8}}
	for offered, want := range map[work]bool{{main: 0.2, sockets: 0.2}: true, {main: 0.05, sockets: 0.1}: false, {main: 0.6, sockets: 0.01}: false} {
		if m.run(time.Second, offered); m.Spins != want {
			t.Errorf("with %+v, Spins is %t", offered, m.Spins)
		}
	}
}

func TestTwoSocketThreadsSpinWhileThereIsWorkAndCoresToSpare(t *testing.T) {
	var m model
	hot := work{main: 0.4, sockets: 0.9}
	m.Threads = 2
	for _, step := range []struct {
		what    string
		use     cpu.Use
		limit   int
		offered work
		threads int
		want    bool
	}{
		{"beside its backups on 8 cores", cpu.Use{Own: 1.8, Idle: 5.1, All: 8}, 8, hot, 2, true},
		{"with the idle time that spinning leaves", cpu.Use{Own: 3.2, Idle: 3.7, All: 8}, 8, hot, 2, true},
		{"beside three busy programs", cpu.Use{Own: 3.2, Idle: 0.7, All: 8}, 8, hot, 2, false},
		{"under a quota of three cores", cpu.Use{Own: 1.8, Idle: 30, All: 32}, 3, hot, 2, false},
		{"alone on 4 cores", cpu.Use{Own: 1.8, Idle: 2.1, All: 4}, 4, hot, 2, true},
		{"beside a busy program on 4", cpu.Use{Own: 2.9, Idle: 0.1, All: 4}, 4, hot, 2, false},
		{"alone on 32 cores", cpu.Use{Own: 1.8, Idle: 30, All: 32}, 32, hot, 2, true},
		{"in a peak", cpu.Use{Own: 3, Idle: 29, All: 32}, 32, work{main: 0.5, sockets: 1.4}, 2, true},
		{"in a lull", cpu.Use{Own: 3, Idle: 29, All: 32}, 32, work{main: 0.05, sockets: 0.1}, 2, false},
		{"with twice the load", cpu.Use{Own: 3, Idle: 29, All: 32}, 32, work{main: 0.6, sockets: 1.8}, 4, false},
	} {
		m.share = shareOf(step.use, 0, step.limit)
		if m.run(time.Second/2, step.offered); m.Threads != step.threads || m.SocketsSpin != step.want {
			t.Errorf("%s, the plan is %+v", step.what, m.Plan)
		}
	}
}

func TestSocketThreadsSoonSpinAgainAfterAStall(t *testing.T) {
	hot, catchingUp := work{main: 0.4, sockets: 0.9}, work{main: 0.6, sockets: 2}
	m := model{share: share{cores: 8}}
	m.run(time.Second, hot)
	for range 2 {
		if m.run(2*window, catchingUp); m.Threads != 4 {
			t.Fatalf("it catches up with %d threads", m.Threads)
		}
		if m.run(shortMemory, hot); m.Threads != 2 || !m.SocketsSpin {
			t.Fatalf("the plan is then %+v", m.Plan)
		}
	}
}

func TestBusyBackupSpinsOnlyOnCoresThatNobodyWants(t *testing.T) {
	var m model
	for _, step := range []struct {
		what    string
		idle    float64
		limit   int
		offered work
		want    bool
	}{
		{"with little to do", 5, 8, work{main: 0.05}, false},
		{"with a few clients of its own", 5, 8, work{main: 0.13, sockets: 0.05}, false},
		{"with two idle cores", 2, 8, work{main: 0.3}, false},
		{"under a quota", 5, 4, work{main: 0.3}, false},
		{"with three idle cores", 3, 8, work{main: 0.3}, true},
		{"with the idle time that spinning leaves", 1.5, 8, work{main: 0.3}, true},
		{"beside busy programs", 0.5, 8, work{main: 0.3}, false},
		{"once those have ended", 3, 8, work{main: 0.3}, true},
		{"after the load", 5, 8, work{main: 0.01}, false},
	} {
		m.share = shareOf(cpu.Use{Own: 0.5, Idle: step.idle, All: 8}, 0, step.limit)
		if m.run(2*backupDelay, step.offered); m.Spins != step.want || m.SocketsSpin {
			t.Errorf("%s, the plan is %+v", step.what, m.Plan)
		}
	}
}

func TestBackupLeavesTheIdleCoresToItsPrimaryWhenALoadBegins(t *testing.T) {
	m := model{share: share{cores: 8, spare: 7}}
	m.run(time.Second, work{})
	if m.run(backupDelay/2, work{main: 0.5}); m.Spins {
		t.Fatal("it spins at once")
	}
}

func TestPrimarySpinsAlthoughItsBackupsBeganFirst(t *testing.T) {
	for name, test := range map[string]struct {
		use  cpu.Use
		full int
	}{
		"pinned backups":           {cpu.Use{Own: 1.2, Idle: 4.2, All: 8}, 2},
		"backups that move around": {cpu.Use{Own: 2, Idle: 3.3, All: 8}, 0},
	} {
		m := model{share: shareOf(test.use, test.full, 8)}
		if m.run(time.Second, work{main: 0.4, sockets: 0.9}); m.Threads != 2 || !m.SocketsSpin {
			t.Errorf("beside %s, the plan is %+v", name, m.Plan)
		}
	}
}
