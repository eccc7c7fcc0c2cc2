package script_test

import (
	"flag"
	"fmt"
	"hash/fnv"
	"io"
	"os"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
)

var recordFlag = flag.Bool("record", false, "write testdata/level4.txt, which is right only in a checkout of release 0.3")

// A tracer writes down all that a host is told which can decide an entry's outcome.
type tracer struct {
	host
	trace io.Writer
}

func (t *tracer) Call(cmd *command.Command) []byte {
	_, _ = fmt.Fprintf(t.trace, "call %q\n", cmd.Args)
	return t.host.Call(cmd)
}

func (t *tracer) Step(count int) {
	_, _ = fmt.Fprintln(t.trace, "step", count)
	t.host.Step(count)
}

func (t *tracer) Charge(bytes int64) {
	_, _ = fmt.Fprintln(t.trace, "charge", bytes)
	t.host.Charge(bytes)
}

// fingerprint sums up the replies and charges of some scripts, each of which is cut off after so many of the host's steps.
func fingerprint(mostSteps int, scripts ...string) string {
	trace := fnv.New64a()
	var steps, charged int64
	for _, source := range scripts {
		t := &tracer{trace: trace}
		t.onStep = func() {
			if t.steps > mostSteps {
				panic("cut off")
			}
		}
		wire, cause := runAt(t, 4, source)
		_, _ = fmt.Fprintln(trace, wire, cause)
		steps, charged = steps+int64(t.steps), charged+t.charged
	}
	return fmt.Sprintf("%d steps, %d bytes, trace %x", steps, charged, trace.Sum64())
}

// Logs and archives are replayed by later builds, so what a script of level 4 replies and is charged is fixed for good.
func TestLevel4RunsAsReleased(t *testing.T) {
	t.Parallel()
	const allSteps, firstSteps = 1 << 30, 30_000
	var got []string
	for _, source := range scriptsIn(t, "limits.txt") {
		got = append(got, fmt.Sprintf("%s: %.60q", fingerprint(allSteps, source), source))
	}
	for _, source := range scriptsIn(t, "runaways.txt") {
		got = append(got, fmt.Sprintf("%s: %.60q", fingerprint(firstSteps, source), source))
	}
	got = append(got, fingerprint(allSteps, scriptsIn(t, "same_as_valkey.txt")...)+": same_as_valkey.txt")
	for _, file := range []string{"grammar_language.txt", "grammar_libraries.txt"} {
		got = append(got, fingerprint(allSteps, randomScripts(t, file, 5, 1, 1000)...)+": "+file)
	}
	if *recordFlag {
		if err := os.WriteFile("testdata/level4.txt", []byte(strings.Join(got, "\n")+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	want := scriptsIn(t, "level4.txt")
	if len(got) != len(want) {
		t.Fatalf("%d scripts ran, and %d are recorded", len(got), len(want))
	}
	for i := range want {
		if got[i] != want[i] {
			t.Errorf("\n got %s\nwant %s", got[i], want[i])
		}
	}
}
