package engine_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const hotMembers = 5000

func newHotBoard(t *testing.T) *node {
	n := newNode(t, engine.Options{})
	n.slice.Time = time.Hour
	for _, key := range []string{"board", "{board}week"} {
		n.fill("ZADD", key, hotMembers, func(i int) []string { return []string{fmt.Sprint(i), playerName(i)} })
	}
	n.changeSettings(func(s *clustermap.Settings) { s.StoredReplyBytes = 600 })
	return n
}

// hotBoardCalls returns an increment, or now and then some calls that its queued moves must not upset.
func hotBoardCalls(random *rand.Rand) []string {
	member := playerName(random.IntN([]int{10, hotMembers}[random.IntN(2)]))
	if random.IntN(20) == 0 {
		member = fmt.Sprint("newcomer", random.IntN(500))
	}
	increment := fmt.Sprint("ZINCRBY board ", random.IntN(2001)-1000, " ", member)
	weekly := strings.Replace(increment, "board", "{board}week", 1)
	others := [][]string{
		{increment + "; ZREVRANK board " + member},
		{increment + "; ZREM board " + member, increment},
		{increment + "; ZMSCORE board " + strings.Repeat(member+" ", 200)}, // is rolled back, for its reply
		{increment + "; ZRANGE board 0 200"},
		{"ZADD board GT 2500 " + member + "; ZSCORE board " + member},
		{increment + "; ZREM {board}week " + member + "; " + weekly},
		{weekly + "; ZREM board " + member + "; " + increment, "ZRANK {board}week " + member},
		{"FREEZE board", increment, "THAW board"},
		{increment + "; RENAME board {board}old", "RENAME {board}old board"},
		{increment + "; COPY board {board}old", increment + "; PEXPIRE board 1", increment, "RENAME {board}old board"},
	}
	if random.IntN(150) == 0 {
		return others[random.IntN(len(others))]
	}
	if random.IntN(4) == 0 {
		return []string{increment + "; " + weekly}
	}
	return []string{increment}
}

func TestSharedBoardAnswersAsAnUnsharedOneDoes(t *testing.T) {
	const entries, readers, speculationsInStep = 12_000, 2, 2
	probes := []string{"ZRANK board " + playerName(1), "ZRANGE board 2500 2503 WITHSCORES"}
	plain, shared, random := newHotBoard(t), newHotBoard(t), rand.New(rand.NewPCG(*seedFlag, 1))
	first := len(plain.log)
	var want []string
	answers := map[clustermap.Seq][]string{}
	noteAnswers := func() {
		answers[clustermap.Seq(len(plain.log))] = []string{plain.do(probes[0]).String(), plain.do(probes[1]).String()}
	}
	for noteAnswers(); len(want) < entries; {
		for _, lines := range hotBoardCalls(random) {
			var reply call.Reply
			plain.apply(plain.nextEntry(plain.block(splitBlock(lines)...).AppendPayload(nil)), &reply)
			want = append(want, plain.describe(&reply))
			noteAnswers()
			if strings.Contains(lines, "PEXPIRE") || random.IntN(30) == 0 {
				plain.now += 2
			}
		}
	}

	var applied, attempts, speculations atomic.Uint64
	var ended atomic.Bool
	var reading sync.WaitGroup
	defer reading.Wait()
	defer ended.Store(true)
	for range readers {
		reading.Go(func() {
			for d := shared.engine.NewSpeculator(); !ended.Load(); attempts.Add(1) {
				before := clustermap.Seq(applied.Load())
				replies, requests := speculationsOf(d, startTime, probes...)
				for i, request := range requests {
					if at := request.Speculation.At.Seq; at != 0 && !t.Failed() {
						if speculations.Add(1); at < before || replies[i] != answers[at][i] {
							t.Errorf("after entry %d, %s shows entry %d as %s, want %s", before, probes[i], at, replies[i], answers[at][i])
						}
					}
				}
				runtime.Gosched()
			}
		})
	}
	replies := make([]call.Reply, len(want))
	for to := 0; to < len(want); {
		from := to
		to = min(from+1+random.IntN(100), len(want))
		shared.share("board")
		shared.share("{board}old")
		shared.share("{board}week")
		shared.applyInBundles(plain.log[first+from:first+to], replies[from:to])
		applied.Store(uint64(first + to))
		for enough := attempts.Load() + uint64(random.IntN(speculationsInStep*readers)); attempts.Load() < enough; {
			runtime.Gosched()
		}
	}
	for i := range replies {
		if got := shared.describe(&replies[i]); got != want[i] {
			t.Fatalf("seed %d: %.200q\n got %s\nwant %s", *seedFlag, plain.log[first+i].Payload, got, want[i])
		}
	}
	shared.expect("ZRANGE board 0 -1 WITHSCORES", plain.do("ZRANGE board 0 -1 WITHSCORES").String())
	if speculations.Load() == 0 || plain.engine.Stats().Refusals == 0 {
		t.Errorf("too little was covered: %d speculations, and %+v", speculations.Load(), plain.engine.Stats())
	}
}

// A backup has no reader to have its board shared. Nor do new members shut one out.
func TestBusyBoardsUpdatesWaitForNoReader(t *testing.T) {
	n := newHotBoard(t)
	payload, total := requestFor("ZINCRBY", "board", "1", playerName(0)).Payload, 0
	increment := func() {
		run := make([]call.Entry, 32)
		for i := range run {
			run[i] = n.nextEntry(payload)
			if i == 0 {
				run[i].Payload = requestFor("ZINCRBY", "board", "-1", fmt.Sprint("newcomer", total)).Payload
			}
			run[i].Seq += clustermap.Seq(i)
		}
		n.applyInBundles(run, nil)
		total += len(run) - 1
	}
	for total < 10_000 {
		increment()
	}
	mirror := n.engine.Store().NewMirror()
	if !mirror.Enter(testPartition, time.Hour) {
		t.Fatal("the board is not shared")
	}
	givingUp := time.AfterFunc(time.Minute, mirror.Leave)
	if increment(); !givingUp.Stop() {
		t.Fatal("the updates waited for the reader")
	}
	mirror.Leave()
	n.expect(fmt.Sprintln("ZCOUNT board", total, total), ":1")
	n.expect("ZREVRANK board "+playerName(0), ":0")
}

func TestQueuedMoveIsSeenWhenItsBlockShutsReadersOutOfAnotherSet(t *testing.T) {
	for _, other := range []string{"ZINCRBY {board}guild 1 newcomer", "ZREM {board}guild " + playerName(0), "DEL {board}guild"} {
		t.Run(other, func(t *testing.T) {
			n := newHotBoard(t)
			n.fill("ZADD", "{board}guild", 1000, func(i int) []string { return []string{fmt.Sprint(i), playerName(i)} })
			n.share("board")
			n.share("{board}guild")
			for range 200 { // after which its moves are queued
				n.do("ZINCRBY board 1 " + playerName(1))
			}
			n.submitBlock(splitBlock("ZINCRBY board 9000 " + playerName(0) + "; " + other)...)
			n.expect("ZREVRANK board "+playerName(0), ":0")
			n.expectSpeculation(n.engine.NewSpeculator(), "ZREVRANK board "+playerName(0), ":0")
		})
	}
}
