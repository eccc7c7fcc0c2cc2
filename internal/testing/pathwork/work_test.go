package pathwork

import (
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/storetest"
	"lanternfall.example/tallow/internal/testing/workcount"
)

const (
	recordFile = "testdata/work.txt"
	// A count may pass its record by mostGrowth. One that has fallen by mostSaving must be recorded, or it could grow back unseen.
	mostGrowth, mostSaving = 0.05, 0.2
	// The median of so many rounds counts. A few have a sampled request, a table that grows, or a goroutine that is preempted.
	rounds, commandsInRound = 64, 16
	boardMembers            = 2000
)

// A kind makes the command of some number, and the reply that it must get. Prepare, if set, is run first, uncounted.
type kind struct {
	name             string
	prepare, command func(round, i int) (command, reply string)
}

func set(_, i int) (command, reply string) {
	return fmt.Sprintf("SET key:%02d 0123456789", i), "+OK\r\n"
}

var kinds = []kind{
	{name: "get", prepare: set, command: func(_, i int) (string, string) { return fmt.Sprintf("GET key:%02d", i), "$10\r\n0123456789\r\n" }},
	{name: "set", command: set},
	{
		name:    "pop",
		prepare: func(_, i int) (string, string) { return "RPUSH jobs job", fmt.Sprintf(":%d\r\n", i+1) },
		command: func(int, int) (string, string) { return "LPOP jobs", "$3\r\njob\r\n" },
	},
	{name: "score", command: func(round, i int) (string, string) {
		id := fmt.Sprintf("%d-%04d%02d", time.Now().UnixMilli(), round, i)
		return fmt.Sprintf("ONCE %s ZINCRBY board 1 player:%d", id, 100+i), fmt.Sprintf("$4\r\n%d\r\n", 1101+i+round)
	}},
}

func TestEverydayCommandsTakeNoMoreWork(t *testing.T) {
	const internal = "lanternfall.example/tallow/internal/"
	if workcount.Rerun(t, internal+"front/...", internal+"client/...", internal+"serve", internal+"repl/replica") {
		return
	}
	debug.SetGCPercent(-1) // a collection empties the pools
	counts := map[string]time.Duration{}
	synctest.Test(t, func(t *testing.T) {
		c, played := startCluster(t), 0
		runtime.GOMAXPROCS(1) // only now, since a gateway raises it as it starts
		users := []user{connect(t, "node", c.atNode), connect(t, "gateway", c.atGateway)}
		for i := range boardMembers {
			users[0].exchange(encode(nil, fmt.Sprintf("ZADD board %d player:%d", 1000+i, i)), []byte(":1\r\n"))
		}
		for _, u := range users {
			for _, depth := range []int{1, commandsInRound} {
				for _, k := range kinds {
					counts[fmt.Sprintf("%s/%s/depth=%d", k.name, u.route, depth)] = u.workOf(k, depth, played)
				}
				played += rounds
			}
		}
	})
	names := slices.Sorted(maps.Keys(counts))
	if os.Getenv("TALLOW_TEST_RECORD") != "" {
		var text []byte
		for _, name := range names {
			text = fmt.Appendf(text, "%s %d\n", name, counts[name])
		}
		storetest.Must(t, os.WriteFile(recordFile, text, 0o600))
	}
	recorded := readRecord(t)
	for _, name := range names {
		change := float64(counts[name])/float64(recorded[name]) - 1
		t.Logf("%s %d", name, counts[name])
		if change > mostGrowth || change < -mostSaving {
			t.Errorf("%s: the counted work went from %d to %d (%+.1f%%). If that is meant, run: TALLOW_TEST_RECORD=1 go test -count=1 ./internal/testing/pathwork",
				name, recorded[name], counts[name], 100*change)
		}
	}
}

func readRecord(t *testing.T) map[string]int {
	text, err := os.ReadFile(recordFile)
	storetest.Must(t, err)
	recorded := map[string]int{}
	for line := range strings.Lines(string(text)) {
		name, count, _ := strings.Cut(strings.TrimSpace(line), " ")
		recorded[name], err = strconv.Atoi(count)
		storetest.Must(t, err)
	}
	return recorded
}

// A user is a stock client's connection.
type user struct {
	t      *testing.T
	route  string
	socket net.Conn
}

func connect(t *testing.T, route string, listener pipeListener) user {
	socket, err := listener.dial(t.Context(), "", "")
	storetest.Must(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	storetest.Must(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	return user{t, route, socket}
}

// workOf returns the work of one command, in pipelines of some depth, after so many rounds have been played.
func (u user) workOf(k kind, depth, played int) time.Duration {
	works := make([]time.Duration, rounds)
	for i := range works {
		if k.prepare != nil {
			u.script(k.prepare, played+i, depth)()
		}
		works[i] = workcount.OfBubble(u.script(k.command, played+i, depth))
	}
	slices.Sort(works)
	return works[rounds/2] / commandsInRound
}

// script encodes a round, and returns what plays it.
func (u user) script(command func(round, i int) (string, string), round, depth int) (play func()) {
	requests, replies := make([][]byte, commandsInRound/depth), make([][]byte, commandsInRound/depth)
	for i := range commandsInRound {
		request, reply := command(round, i)
		requests[i/depth], replies[i/depth] = encode(requests[i/depth], request), append(replies[i/depth], reply...)
	}
	return func() {
		for i := range requests {
			u.exchange(requests[i], replies[i])
		}
	}
}

func encode(wire []byte, command string) []byte {
	return resp.AppendCommand(wire, strings.Fields(command)...)
}

// exchange returns when the cluster has nothing left to do.
func (u user) exchange(requests, replies []byte) {
	_, err := u.socket.Write(requests)
	storetest.Must(u.t, err)
	got := make([]byte, len(replies))
	if _, err := io.ReadFull(u.socket, got); err != nil || string(got) != string(replies) {
		u.t.Fatalf("%q got %q, %v; want %q", requests, got, err, replies)
	}
	synctest.Wait()
}
