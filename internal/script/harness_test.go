package script_test

import (
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

var (
	seedFlag  = flag.Uint64("seed", 1, "of the random scripts")
	countFlag = flag.Int("scripts", 3000, "how many random scripts of each kind to compare")
)

const memoryLimit = 64 << 20

type outOfMemory struct{}

// A host echoes each command's last argument, and counts what it is told.
type host struct {
	steps   int
	charged int64
	// onStep and onCall, if set, may panic.
	onStep, onCall func()
	reply          []byte
}

func (h *host) Call(cmd *command.Command) []byte {
	if h.onCall != nil {
		h.onCall()
	}
	h.reply = resp.AppendBulk(h.reply[:0], cmd.Args[len(cmd.Args)-1])
	return h.reply
}

func (h *host) Step(count int) {
	if h.steps += count; h.onStep != nil {
		h.onStep()
	}
}

func (h *host) Charge(bytes int64) {
	if h.charged += bytes; h.charged > memoryLimit {
		panic(outOfMemory{})
	}
}

func (h *host) Compute(_ int, work func()) { work() }

func (h *host) Detach() {}

// run returns a script's reply in RESP3, or its refusal, or the host's panic.
func (h *host) run(source string) (wire string, cause any) {
	return runAt(h, clustermap.NewestLevel, source)
}

func runAt(h script.Host, level clustermap.Level, source string) (wire string, cause any) {
	defer func() { cause = recover() }()
	program, failure := script.Compile(source, level)
	if failure == "" {
		request := script.Request{Keys: [][]byte{[]byte("key")}, Args: [][]byte{[]byte("3"), []byte("text")}}
		failure = program.Run(h, &request, func(reply []byte) { wire = string(resp.Render(nil, reply, resp.RESP3)) })
	}
	if failure != "" {
		wire = "-" + string(failure) + "\r\n"
	}
	return wire, nil
}

func run(t testing.TB, source string) string {
	t.Helper()
	wire, cause := new(host).run(source)
	if cause != nil {
		t.Fatalf("%s\npanicked with %#v", source, cause)
	}
	return wire
}

// startValkey returns what runs a script on a real Valkey, as run does here.
func startValkey(t *testing.T) func(source string) string {
	conn := testcluster.Valkey(t)
	reader := resp.NewReader(conn)
	call := func(args ...string) string {
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		if _, err := conn.Write(resp.AppendCommand(nil, args...)); err != nil {
			t.Fatal(err)
		}
		raw, err := reader.ReadRaw()
		if err != nil {
			t.Fatalf("%q: %v", args, err)
		}
		return string(raw)
	}
	call("hello", "3")
	return func(source string) string {
		digest := command.DigestOf([]byte(source)) // which some releases put in errors
		return strings.Replace(call("eval", source, "1", "key", "3", "text"), string(digest[:])+", ", "", 1)
	}
}

// scriptsIn reads a file with a script on each line, in which ⏎ stands for a line break.
func scriptsIn(t testing.TB, file string) (scripts []string) {
	content, err := os.ReadFile("testdata/" + file)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(content)) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "--") {
			scripts = append(scripts, strings.ReplaceAll(line, "⏎", "\n"))
		}
	}
	return scripts
}
