package sim

import (
	"fmt"
	"os"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestSeedsWithBackupReads(t *testing.T) {
	if *oneSeed != 0 {
		report(t, Run(*oneSeed, Coverage{}, os.Stdout))
		return
	}
	violations, coverage := Search(FirstBackupReadSeed+*firstSeed, *seedCount/4, *enough, counts)
	for _, violation := range violations {
		report(t, violation)
	}
	for _, event := range []Event{readAtBackup, readAtBackupOfFive, failedOver, handedOver, snapshotInstalled} {
		if t.Logf("%12d %s", coverage[event], event); coverage[event] == 0 && len(violations) == 0 {
			t.Errorf("this never happened: %s", event)
		}
	}
}

var backupReadScenarios = []scenario{
	{"each_backup_shows_the_last_write_of_a_quiet_partition", func(s script) { s.expectBackupReads(s.b, s.c) }},
	{"backup_that_is_cut_off_redirects_its_reads", func(s script) {
		s.expectBackupReads(s.b)
		mend := s.sever(at(s.b), s.allEndpoints())
		s.write(1)
		s.expect(s.readAt(s.b).Outcome == call.Moved, "the read is redirected")
		mend()
		s.expectBackupReads(s.b)
	}},
	{"backup_that_lags_redirects_its_reads_at_once", func(s script) {
		s.expectBackupReads(s.b)
		release := s.holdLoads(s.b)
		s.write(1)
		s.expect(s.readAt(s.b).Outcome == call.Moved, "the read is redirected")
		s.pass(s.plan.tuning.Tick)
		began := s.now
		s.expect(s.readAt(s.b).Outcome == call.Moved && s.now-began < s.plan.tuning.Resend, "the next does not wait")
		release()
		s.expectBackupReads(s.b)
	}},
	{"one_question_serves_many_reads", func(s script) {
		s.heal() // so that no disk stalls
		s.expectBackupReads(s.b)
		before := s.b.node.host.Stats()
		for conn := range 200 {
			s.b.node.submit(0, false, conn)
		}
		s.pass(s.plan.tuning.Hold)
		after := s.b.node.host.Stats()
		reads, questions := after.BackupReads-before.BackupReads, after.ReadIndexes-before.ReadIndexes
		// Some plans give a Flush time for only one read, and the rest are then redirected.
		s.expect(questions < 10 && reads > questions, fmt.Sprint(reads, " reads take fewer questions than ", questions))
	}},
}

var fiveCopiesBackupReadScenarios = []scenario{
	{"echo_from_another_era_confirms_no_read_index", script.readAtABackupWithAForkedMap},
	{"each_of_four_backups_shows_the_last_write", func(s script) { s.expectBackupReads(s.instances[1:5]...) }},
	{"backup_of_a_deposed_primary_serves_nothing", func(s script) {
		s.expectBackupReads(s.b)
		s.lasting(s.sever(s.border([]*instance{s.a, s.b})))
		s.until("another node serves", func() bool { return s.config().Epoch > 1 && s.config().Phase == clustermap.Active })
		s.write(1)
		s.expect(!s.readAt(s.b).succeeded, "the read is refused")
	}},
}

// readAt returns a read that was sent after READONLY, once it has ended.
func (s script) readAt(inst *instance) *operation {
	s.plan.backupReads = 1
	read := inst.node.submit(0, false, 0)
	s.until("the read ends", func() bool { return read.Outcome != 0 })
	return read
}

// expectBackupReads allows a few tries, since any read may find a key overdue or the disk slow.
func (s script) expectBackupReads(backups ...*instance) {
	s.plan.coldData = 0
	s.awaitNewestLevel()
	s.awaitWhole()
	s.pass(time.Second)
	for _, inst := range backups {
		last := s.write(1)
		read := s.readAt(inst)
		for try := 0; try < 5 && !read.succeeded; try++ {
			s.pass(time.Second)
			read = s.readAt(inst)
		}
		s.expect(read.succeeded && read.answer.written >= last.effect.Seq, inst.name()+" shows the write")
	}
}

var backupReadBreakages = []breakage{
	{"B1 an earlier question covers a read"},
	{"B1 a backup reads before it has applied the index"},
	{"B2 the asker alone confirms an index of five copies"},
	{"B2 a primary gives an index before it serves"},
	{"B3 a backup shows what its primary has not applied"},
	{"B3 what is committed passes for applied"},
	{"B4 a backup answers a read that needs the log"},
}
