package copies

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/zset"
	"lanternfall.example/tallow/internal/proto/command"
)

var benchMembers = flag.Int("members", 1_000_000, "the size of the benchmarks' board")

func player(dst []byte, number int) []byte { return fmt.Appendf(dst[:0], "player:%09d", number) }

// A localPager reads a set that does not change, and adds up the time that a source would spend.
type localPager struct {
	set    *zset.SortedSet
	asked  []changes.PageRequest
	buffer changes.List
	spent  time.Duration
	board  *Board
	fill   FillNumber
}

func (p *localPager) Ask(request changes.PageRequest) { p.asked = append(p.asked, request) }

func (p *localPager) Take() (changes.Page, error) {
	began := time.Now()
	page, err := changes.PageOf(p.set, p.buffer, p.asked[0])
	page.Version, p.buffer, p.asked = 1, page.List, p.asked[1:]
	p.spent += time.Since(began)
	return page, err
}

func (p *localPager) Load(page changes.Page, through changes.Bound) Verdict {
	verdict, _ := p.board.Load(p.fill, page, through) // it is then Unwanted
	return verdict
}

func (*localPager) Ahead() int { return 32 }

func (p *localPager) Pause() error { return errors.New("a page is of no use") }

// filledBoard returns an Exact board at version 1, its source, and the time that the source and the filler have spent.
func filledBoard(t testing.TB, members int) (board *Board, source *zset.SortedSet, atSource, atFiller time.Duration) {
	state := changes.State{Version: 1, Members: int64(members), NameBytes: int64(members * len(player(nil, 0))), Level: 1}
	source, err := zset.Build(members, 1, func(_, _ int, visit func([]byte, float64) bool) {
		random := rand.New(rand.NewPCG(1, 1))
		for i, name := 0, []byte(nil); i < members; i++ {
			if name = player(name, i); !visit(name, float64(random.IntN(1_000_000))) {
				return
			}
		}
	})
	board = new(Board)
	err = errors.Join(err, board.Take(&changes.Pull{Kind: changes.Lost, State: state}))
	pager, began := &localPager{set: source, board: board, fill: board.BeginFill()}, time.Now()
	fillErr := Fill(state, pager)
	if _, replayErr := board.Replay(); errors.Join(err, fillErr, replayErr) != nil || board.Phase() != Exact {
		t.Fatal(board.Phase(), err, fillErr, replayErr)
	}
	return board, source, pager.spent, time.Since(began) - pager.spent
}

func TestFillGivesTheSameSetWithinItsEstimate(t *testing.T) {
	board, source, _, _ := filledBoard(t, 150_000)
	for rank := range source.Len() {
		got, gotScore := board.Set().At(rank)
		if want, wantScore := source.At(rank); !slices.Equal(got, want) || gotScore != wantScore {
			t.Fatalf("rank %d has %s, want %s", rank, got, want)
		}
	}
	if most := FillBytes(board.State()); board.Bytes() > most {
		t.Errorf("the board takes %d bytes, and %d were set aside", board.Bytes(), most)
	}
}

func TestAuditAndPullFindAWrongCopy(t *testing.T) {
	all := changes.PageRequest{Count: 1000, Step: 1}
	for name, spoil := range map[string]func(*zset.SortedSet){
		"a score":   func(set *zset.SortedSet) { set.Increment(player(nil, 7), 1) },
		"a loss":    func(set *zset.SortedSet) { set.Remove(player(nil, 7)) },
		"an extra":  func(set *zset.SortedSet) { set.Set([]byte("stranger"), 1) },
		"a swapped": func(set *zset.SortedSet) { score, _ := set.Remove(player(nil, 7)); set.Set(player(nil, 7777), score) },
	} {
		board, source, _, _ := filledBoard(t, 1000)
		page, _ := changes.PageOf(source, nil, all)
		page.Version = 1
		if isDone, err := board.Audit(changes.Open, page, nil); !isDone || err != nil {
			t.Fatalf("the audit of a right copy gave %t and %v", isDone, err)
		}
		spoil(board.Set())
		if _, err := board.Audit(changes.Open, page, nil); !errors.Is(err, ErrWrong) || board.Set() != nil {
			t.Errorf("the audit of %s gave %v", name, err)
		}
	}
	board, _, _, _ := filledBoard(t, 1000)
	board.Set().Remove(player(nil, 7))
	if err := board.Take(&changes.Pull{State: board.State()}); !errors.Is(err, ErrWrong) {
		t.Errorf("a pull for a copy that lacks a member gave %v", err)
	}
}

func TestTurnsServeOneFillerOfAKey(t *testing.T) {
	var turns Turns
	for _, step := range []struct {
		key, filler string
		at          time.Duration
		admitted    bool
	}{
		{"a", "1", 0, true}, {"a", "2", 0, false}, {"b", "2", 0, true}, {"a", Auditor, 0, true},
		{"a", "1", turnSilence - 1, true}, {"a", "2", turnSilence, false}, {"a", "2", 2 * turnSilence, true}, {"a", "1", 2 * turnSilence, false},
		{"a", Farewell("1"), 2 * turnSilence, false}, {"a", "1", 2 * turnSilence, false}, {"a", Farewell("2"), 2 * turnSilence, false}, {"a", "1", 2 * turnSilence, true},
	} {
		parsed, err := command.Parse([][]byte{[]byte("zpage"), []byte(step.key), nil, nil, []byte(step.filler), []byte("1"), []byte("1")})
		if err != nil || turns.Admits(&parsed, step.at) != step.admitted {
			t.Fatalf("%+v did not hold (error: %v)", step, err)
		}
	}
}

func FuzzPullsOfAnyBytesDoNoHarm(f *testing.F) {
	whole := changes.Pull{Kind: changes.Whole, State: changes.State{Version: 1, Members: 1, NameBytes: 1}, List: changes.List{}.WithScore([]byte("m"), 0.5)}
	f.Add(append(whole.AppendHead(nil), whole.List...))
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		var follower Follower[int]
		var board Board
		for _, pull := range []func() (changes.Pull, error){
			func() (changes.Pull, error) { return whole, nil }, func() (changes.Pull, error) { return changes.ParsePull(encoded) },
		} {
			cursor, _ := follower.Pull(0)
			if pull, err := pull(); err == nil {
				follower.Receive(cursor.Ticket, &pull, 0, nil)
				_ = board.Take(&pull)
				follower.Answer(nil, changes.Cursor{Version: 1})
			}
		}
	})
}

// BenchmarkBoard times a fill once, and then changes in pulls of 64.
func BenchmarkBoard(b *testing.B) {
	board, _, atSource, atFiller := filledBoard(b, *benchMembers)
	random, state, built := rand.New(rand.NewPCG(2, 2)), board.State(), board.Bytes()
	var name []byte
	var list changes.List
	var applying time.Duration
	const perPull = 64
	for b.Loop() {
		list = list[:0]
		for range perPull {
			name = player(name, random.IntN(*benchMembers))
			list = list.WithScore(name, float64(random.IntN(1_000_000)))
		}
		began := time.Now()
		if err := board.Take(&changes.Pull{State: state, List: list}); err != nil {
			b.Fatal(err)
		}
		applying += time.Since(began)
	}
	members := float64(*benchMembers)
	b.ReportMetric(float64(applying)/float64(b.N*perPull), "ns/change")
	b.ReportMetric(float64(atSource)/members, "source-ns/member")
	b.ReportMetric(float64(atFiller)/members, "filler-ns/member")
	b.ReportMetric(float64(built)/members, "built-B/member")
	b.ReportMetric(float64(board.Bytes())/members, "later-B/member")
}

func TestLaneStaysDivertedUntilItIsEmpty(t *testing.T) {
	var lane Lane[int]
	first, _ := lane.Enter(SureRead)
	second, _ := lane.Enter(SureRead)
	if lane.HandBack(first, 1, Relay) || !lane.IsDiverted(second) || !lane.HandBack(second, 2, Relay) {
		t.Fatal("the second read may be answered from an older state than the first")
	}
	lane.Drain(func(int, Fate) {})
	if lane.Leave(); lane.Takes(SureRead) {
		t.Fatal("a new read may pass the second")
	}
	if lane.Leave(); !lane.Takes(SureRead) {
		t.Fatal("the lane stays diverted for good")
	}
}
