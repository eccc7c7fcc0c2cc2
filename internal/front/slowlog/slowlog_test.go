package slowlog

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func parse(line string) *command.Command { return new(must(command.Parse(bytes.Fields([]byte(line))))) }

func block(lines ...string) []byte {
	var b command.Block
	for _, line := range lines {
		must(0, b.Add(*parse(line)))
	}
	return b.AppendPayload(nil)
}

func clusterOf(logs ...*Log) survey.Cluster {
	return func(_ context.Context, question survey.Question) (survey.Report, error) {
		var reports []*survey.Report
		for _, log := range logs {
			reports = append(reports, new(log.Answer(question)))
		}
		return survey.Sum(question, reports), nil
	}
}

// commandsSeen returns the commands in SLOWLOG GET -1, for a user with some patterns of keys.
func commandsSeen(t *testing.T, ask survey.Cluster, patterns ...string) string {
	user := must(must(acl.Superuser("reader")).With(append([]string{"resetkeys"}, patterns...)...))
	var lines []string
	for _, entry := range must(resp.Decode(must(Answer(t.Context(), ask, user, []string{"get", "-1"})), resp.RESP2)).Elements {
		var words []string
		for _, arg := range entry.Elements[3].Elements {
			words = append(words, arg.Text())
		}
		lines = append(lines, strings.Join(words, " "))
	}
	return strings.Join(lines, ", ")
}

func TestEntriesAreBoundedAndHideWhatTheClientDidNotSend(t *testing.T) {
	digest := strings.Repeat("a", 40)
	script := parse("evalsha " + digest + " 1 k v")
	script.SetScript([]byte(digest+"packed"), true)
	script.Restrict([]byte("permissions"))
	for want, payload := range map[string][]byte{
		"INCR k":                         parse("once 1799145600000-x incr k").AppendPayload(nil),
		"EVALSHA " + digest + " 1 k v":   script.AppendPayload(nil),
		"MULTI ; SET k 1 ; SORT k alpha": block("set k 1", "sort k alpha"),
		"":                               {0x81, 1, 2},

		"SET k " + strings.Repeat("v", 128) + "... (2 more bytes)":                                   parse("set k " + strings.Repeat("v", 130)).AppendPayload(nil),
		"SADD k" + strings.Repeat(" m", 29) + " ... (9971 more arguments)":                           parse("sadd k" + strings.Repeat(" m", 10_000)).AppendPayload(nil),
		"MULTI" + strings.Repeat(" ; SADD k ... (40 more arguments)", 7) + " ... (93 more commands)": block(strings.Split(strings.Repeat(",sadd k"+strings.Repeat(" m", 40), 100), ",")[1:]...),
	} {
		if args, _ := describe(payload); string(bytes.Join(args, []byte(" "))) != want || len(args) > maxArguments {
			t.Errorf("got %q, want %q", args, want)
		}
	}
}

func TestAUserSeesOnlyTheArgumentsOfKeysThatItMayRead(t *testing.T) {
	log := New("n1", 0, 128)
	for _, line := range []string{"sort board:1 by secret:*", "copy {b}secret {b}open", "set secret hunter2", "get board:1"} {
		log.Add(parse(line).AppendPayload(nil), time.Second, survey.Sender("127.0.0.1:1", "", "default"))
	}
	for patterns, want := range map[string]string{
		"%R~*":                        "GET board:1, SET secret hunter2, COPY {b}secret {b}open, SORT board:1 by secret:*",
		"~board:* ~{b}open %W~secret": "GET board:1, SET (redacted), COPY (redacted), SORT (redacted)",
	} {
		if got := commandsSeen(t, clusterOf(log), strings.Fields(patterns)...); got != want {
			t.Errorf("with %s: got %q, want %q", patterns, got, want)
		}
	}
}

func TestSettingsReachEveryLogWholeOrNotAtAll(t *testing.T) {
	a, b := New("a", 10_000, 128), New("b", 10_000, 128)
	ask := clusterOf(a, b)
	for _, bad := range []string{"slowlog-max-len -1", "slowlog-max-len 1025", "slowlog-max-len x", "maxmemory 1"} {
		if err := Configure(t.Context(), ask, strings.Fields("slowlog-log-slower-than 0 "+bad)); err == nil || a.Wants(9*time.Millisecond) || !a.Wants(10*time.Millisecond) {
			t.Errorf("%s gave %v, or changed the threshold", bad, err)
		}
	}
	for _, off := range []string{"-1", "9223372036854775807"} {
		if must(0, Configure(t.Context(), ask, []string{"slowlog-log-slower-than", off})); b.Wants(time.Hour) {
			t.Errorf("%s leaves the log on", off)
		}
	}
	must(0, Configure(t.Context(), ask, []string{"SLOWLOG-MAX-LEN", "3"}))
	for i := range 10 {
		time.Sleep(time.Millisecond) // so that the clock orders the two logs' entries
		[]*Log{a, b}[i%2].Add(parse(fmt.Sprint("get ", i)).AppendPayload(nil), time.Second, "")
	}
	if got := commandsSeen(t, ask, "~*"); got != "GET 9, GET 8, GET 7" || len(a.entries) != 3 {
		t.Errorf("got %q, and one log keeps %d", got, len(a.entries))
	}
}
