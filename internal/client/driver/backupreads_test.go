package driver

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestBackupGetsReadsOnlyWhileItIsQuicker(t *testing.T) {
	const ms = time.Millisecond
	var s readSplit
	var clock instant
	read := &request{traits: traits{access: readsKey}, commands: 1}
	expect := func(when string, partitions int, primary, backup time.Duration, least, most int) {
		t.Helper()
		count := 0
		for i := range 10_000 {
			clock += ms
			read.submitted = clock
			if s.draw(read, i%partitions) {
				count++
				s.note(i%partitions, true, backup, clock)
			} else {
				s.note(i%partitions, false, primary, clock)
			}
		}
		if count < least || count > most {
			t.Errorf("%d reads of 10,000 go to the backup when %s", count, when)
		}
	}
	expect("the primary is quick", 1, ms, ms/2, 0, 0)
	expect("both are slow", 1, 10*ms, 11*ms, 1, 30)
	expect("only the primary is slow", 1, 10*ms, ms, 6500, 9000)
	expect("the primary has recovered", 1, ms/2, ms, 1, 1000)
	s = readSplit{}
	expect("no partition is hot", hotDivisor+1, 10*ms, ms, 0, 0)
}

func TestBoardIsHotAmongTheRestOfAGame(t *testing.T) {
	const board, reads = 4096, 10_000
	var s readSplit
	read, atBackup := &request{traits: traits{access: readsKey}, commands: 1}, 0
	for i := range reads {
		partition, took := i%board, 10*time.Millisecond
		if i%5 == 0 {
			partition = board
		}
		read.submitted = instant(i) * time.Millisecond
		drawn := s.draw(read, partition)
		if drawn {
			atBackup, took = atBackup+1, time.Millisecond
		}
		s.note(partition, drawn, took, instant(i)*time.Millisecond)
	}
	if s.partition != board || atBackup < reads/10 {
		t.Errorf("%d reads of partition %d went to the backup", atBackup, s.partition)
	}
}

func TestReadsSentTogetherGoToOneNode(t *testing.T) {
	s, bursts := readSplit{share: shareParts / 2}, map[int]int{}
	for burst := range instant(1000) {
		atBackup := 0
		for i := range instant(3) {
			if s.draw(&request{traits: traits{access: readsKey}, commands: 1, deadline: deadline{submitted: burst*time.Millisecond + i*time.Microsecond}}, 0) {
				atBackup++
			}
		}
		bursts[atBackup]++
	}
	if bursts[0]+bursts[3] != 1000 || min(bursts[0], bursts[3]) < 300 {
		t.Errorf("the bursts, by their reads at the backup: %v", bursts)
	}
}

func TestReadReturnsToThePrimaryWhenABackupFailsIt(t *testing.T) {
	for name, fail := range map[string]func(call){
		"redirect": func(c call) { c.redirect(0) },
		"refusal":  func(c call) { c.reply("-OOM no room") },
		"hang-up":  call.hangUp,
		"silence":  func(call) {},
	} {
		for _, ordered := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				f := newFakeCluster(t)
				var readOnly, failed atomic.Bool
				f.setHandler(func(c call) {
					switch {
					case c.node.index == 0:
						c.reply(":1")
					case c.String() == "READONLY":
						readOnly.Store(true)
						c.reply("+OK")
					case c.String() == "GET key" && readOnly.Load():
						failed.Store(true)
						fail(c)
					case c.args[0] != "TALLOW":
						t.Errorf("a backup got %q", c)
					}
				})
				c := f.client(Options{})
				caller := c.Caller
				if ordered {
					caller = c.Stream()
				}
				testcluster.Eventually(t, func() error {
					c.mu.Lock()
					c.reads = readSplit{lead: hotLead, share: shareParts}
					c.unlock()
					read, write := send(t, caller, "GET", "key"), send(t, caller, "INCR", "key")
					read.wantReply(t, ":1")
					write.wantReply(t, ":1")
					if !failed.Load() {
						return errors.New("no backup has had the read")
					}
					return nil
				})
				c.mu.Lock()
				defer c.unlock()
				if c.reads.share != 0 {
					t.Error("the backup keeps its share")
				}
			})
		}
	}
}
