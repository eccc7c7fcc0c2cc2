package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A season is the matches and single updates that one connection has sent. Each adds one to the keys that it uses, so every reply shows its place.
type season struct {
	*user
	ids    *requestid.Generator
	counts map[string]int
	// boardLooks counts the blocks that have read the board, and were not left in doubt.
	boardLooks int
}

// A play is one match or update, with the reply that it has if all run in order.
type play struct {
	commands []string
	want     string
}

func (s *season) next(key string) int {
	s.counts[key]++
	return s.counts[key]
}

func (s *season) match(players ...int) play {
	commands, want := []string{"ONCE " + s.ids.Next() + " ZINCRBY board 1 m"}, fmt.Sprintf(`*["%d"`, s.next("board"))
	for _, player := range players {
		wallet := fmt.Sprint("wallet", player)
		commands, want = append(commands, "INCR "+wallet), want+fmt.Sprint(" :", s.next(wallet))
	}
	return play{inBlock(commands...), want + "]"}
}

func (s *season) score() play {
	return play{[]string{"ONCE " + s.ids.Next() + " ZINCRBY board 1 m"}, fmt.Sprintf(`"%d"`, s.next("board"))}
}

// look is a block that reads some keys.
func (s *season) look(keys ...string) play {
	var commands, wanted []string
	for _, key := range keys {
		read, want := "GET "+key, fmt.Sprintf(`"%d"`, s.counts[key])
		if key == "board" {
			read = "ZSCORE board m"
		}
		if s.counts[key] == 0 {
			want = "_"
		}
		commands, wanted = append(commands, read), append(wanted, want)
	}
	return play{inBlock(commands...), "*[" + strings.Join(wanted, " ") + "]"}
}

func (s *season) draw(count int) (plays []play) {
	const players = 12
	for range count {
		switch wallet := fmt.Sprint("wallet", rand.N(players)); rand.N(11) {
		case 8:
			other := fmt.Sprint("wallet", rand.N(players))
			trade := inBlock("ONCE "+s.ids.Next()+" STRICT INCR "+wallet, "STRICT INCR "+other)
			plays = append(plays, play{trade, fmt.Sprintf("*[:%d :%d]", s.next(wallet), s.next(other))})
		case 9:
			plays = append(plays, s.look("board", wallet))
		case 10:
			plays = append(plays, s.look(fmt.Sprint("wallet", rand.N(players)), wallet))
		case 0:
			plays = append(plays, play{[]string{"ONCE " + s.ids.Next() + " INCR " + wallet}, fmt.Sprint(":", s.next(wallet))})
		case 1, 2:
			plays = append(plays, s.score())
		default:
			plays = append(plays, s.match(rand.N(players), rand.N(players)))
		}
	}
	return plays
}

// insist sends a pipeline, and then again what has been refused, as an adapter does. meanwhile runs after the first sending.
func (s *season) insist(plays []play, meanwhile func()) {
	for ; len(plays) > 0 && !s.t.Failed(); meanwhile = func() {} {
		var commands []string
		for _, p := range plays {
			commands = append(commands, p.commands...)
		}
		s.send(slices.Insert(commands, 0, fmt.Sprint("TALLOW PIPELINE ", len(commands)))...)
		meanwhile()
		s.read()
		isFirst := true
		plays = slices.DeleteFunc(plays, func(p play) (hasRun bool) {
			var got resp.Value
			for range p.commands {
				got = s.read()
			}
			hasRun = got.Kind != resp.Error || command.Error(strings.TrimPrefix(got.String(), "-")).Refusal() == command.NotRefused
			if onlyReads := !strings.Contains(strings.Join(p.commands, " "), "ONCE"); onlyReads && strings.HasPrefix(got.String(), "-UNKNOWN") {
				isFirst = false
				return true // later writes may have run
			}
			if hasRun && slices.Contains(p.commands, "ZSCORE board m") {
				s.boardLooks++
			}
			if hasRun && got.String() != p.want {
				s.t.Errorf("%q got %s, want %s", p.commands, got, p.want)
			}
			if !hasRun && isFirst && got.Text() == command.ErrOutOfTurn.Error() {
				s.t.Errorf("%q is refused behind no refusal", p.commands)
			}
			isFirst = isFirst && hasRun
			return hasRun
		})
	}
}

// lockUntilSwept has a coordinator lock a key, and die.
func lockUntilSwept(t *testing.T, cluster *testcluster.Cluster, key string) {
	var share command.Block
	cmd, _ := command.Parse([][]byte{[]byte("EXISTS"), []byte(key)})
	_ = share.Add(cmd)
	step := twophase.Step{Kind: twophase.Prepare, Slot: clustermap.SlotOf(key), Wait: true, Attempt: []byte(requestid.NewGenerator().Next())}
	node := connect(t, cluster.Primary(key).Addr)
	_, _ = node.socket.Write(resp.AppendCommand(nil, []byte(twophase.Command), []byte(key), step.AppendPayload(nil, &share)))
	node.read()
}

func TestPipelinedMatchesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	s := &season{connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})), requestid.NewGenerator(), map[string]int{}, 0}
	s.awaitValue("board", "_")
	s.insist(append(s.draw(300), s.match(0), s.look("board", "wallet0"), s.score()), func() {})
	if s.boardLooks == 0 {
		t.Error("with no fault, every block that read the board was left in doubt")
	}

	lockUntilSwept(t, cluster, "board") // so that a Decide is given up with commands behind it
	s.insist([]play{s.match(0), s.score(), s.match(1), s.score()}, func() {})
	lockUntilSwept(t, cluster, "wallet0") // so that the later match has its shares first
	s.insist([]play{s.match(0, 1), s.match(1), s.score()}, func() {})

	s.insist(s.draw(300), cluster.Primary("board").Kill)
}

// While no match can end, only those start for which others make way. The rest of the pipeline must not even be parsed.
func TestBacklogOfMatchesIsLeftUnread(t *testing.T) {
	t.Parallel()
	const matches, commandsInMatch, startsAtOnce, makesWayAfter = 200, 4, 4, 100 * time.Millisecond
	cluster := testcluster.Start(t, testcluster.Options{})
	proxies := proxy.Start(t, cluster.Seeds())
	address, totals := startObserved(t, Config{
		Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: proxy.Dialer(proxies.Addresses), Timeout: time.Hour, QuietAfter: time.Hour},
		Clients: conn.Config{PlainWriteTimeout: time.Hour},
	})
	s := &season{connect(t, address), requestid.NewGenerator(), map[string]int{}, 0}
	s.awaitValue("board", "_")
	var plays []play
	for player := range matches {
		plays = append(plays, s.match(player))
	}
	resume, before, began := make(chan struct{}), totals().Commands, time.Now()
	proxies.Inject(proxy.Fault{Marker: twophase.Command, Stalls: time.Millisecond, Until: resume, Times: len(cluster.Seeds())})
	s.insist(plays, func() {
		awaitStruck(t, proxies, 1)
		time.Sleep(makesWayAfter)
		parsed := int(totals().Commands-before) / commandsInMatch
		if most := 1 + startsAtOnce*int(1+time.Since(began)/makesWayAfter); parsed > most {
			t.Errorf("%d matches have been parsed, and at most %d can have started or be next", parsed, most)
		}
		close(resume)
	})
}
