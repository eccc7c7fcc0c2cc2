package importer

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestAWriteOutsideItsMastersSlotsIsNotApplied(t *testing.T) {
	for line, want := range map[string]error{"MSETEX 1 {own}k 1 KEEPTTL": nil, "MSETEX 1 other 1 KEEPTTL": errStrayKey, "DEL {own}k other": errStrayKey} {
		s := &shard{in: new(wireReader), importer: &importer{source: &source{isCluster: true}}, owns: new(slotSet), batch: new(batch)}
		s.holds, s.owns[clustermap.SlotOf("own")] = newHolds(s.batch, time.Now), true
		if err := s.replay(t.Context(), strings.Fields(line)); !errors.Is(err, want) || (len(s.batch.commands) > 0) != (want == nil) {
			t.Errorf("%s became %q, with the error %v", line, s.batch.commands, err)
		}
	}
}

// Which forms a source rewrites differs between releases. Redis 8.8 passes on MSETEX with EXAT, and options after fields.
func TestNoFormOfExpiryLeavesAnEarlierOneHeld(t *testing.T) {
	const earlier, later = "1000", 2_000_000
	for line, isFetched := range map[string]bool{
		"SET k v PXAT 2000000": false, "SET k v IFEQ ex exat 2000": false, "MSETEX 1 k v EXAT 2000 XX": false, "MSETEX 1 k v EXAT 1 EXAT 2000": false,
		"PEXPIREAT k 2000000 GT": false, "HSETEX k EXAT 2000 FIELDS 1 ex v": false, "HPEXPIREAT k 2000000 FIELDS 1 ex": false,
		"SET k v EX 5": true, "MSETEX 1 k v NX px 5": true, "SETEX k 5 v": true, "GETEX k EXAT 2000": true, "EXPIRE k 5": true, "EXPIREAT k 2000": true,
		"HSETEX k PX 5 FIELDS 1 f v": true, "HSETEX k FIELDS 1 f v PXAT 2000000": true, "HPEXPIREAT k 2000000 FIELDS 1 f GT": true,
		"HPEXPIREAT k FIELDS 1 f 2000000": true, "HEXPIRE k 5 FIELDS 1 f": true, "HGETEX k EX 5 FIELDS 1 f": true,
	} {
		s := &shard{in: new(wireReader), importer: &importer{source: new(source)}, batch: new(batch)}
		s.keyNotes, s.source.deadlines.now = newKeyNotes(s.batch, time.Now), time.Now
		s.lead.Store(new(time.Duration))
		for _, line := range []string{"PEXPIREAT k " + earlier, line} {
			if err := s.replay(t.Context(), strings.Fields(line)); err != nil {
				t.Fatalf("%s: %v", line, err)
			}
		}
		noted, sent := s.holds.keys["k"], strings.Join(slices.Concat(s.batch.commands[1:]...), " ")
		if line[0] == 'H' && !isFetched {
			noted = s.holds.fields["k"]["ex"]
		}
		isHeld := noted == later && strings.Contains(sent, decimal(putOff(later, heldFor))) && !strings.Contains(strings.ToUpper(sent), " EXAT")
		if s.doubted["k"] != isFetched || isFetched && sent != "" || !isFetched && !isHeld {
			t.Errorf("%s became %s, with the expiry %d noted and the doubts %v", line, sent, noted, s.doubted)
		}
		if isFetched { // the earlier expiry goes when the fetched value, which has none, is put in place
			const dumpOfV = "\x00\x01v\x0b\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00"
			err := s.putInPlace(t.Context(), "k", redis.NewStringResult(dumpOfV, nil), redis.NewCmdResult(int64(-1), nil))
			if err != nil || s.holds.keys["k"] != never || s.isStale("k") {
				t.Errorf("after %s and a fetch, the expiry %d is noted: %v", line, s.holds.keys["k"], err)
			}
		}
	}
}

func TestAWriteIsReplayedWithoutItsComparison(t *testing.T) {
	for line, want := range map[string]string{
		"SET k v IFNE old": "SET k v", "SET k v ifdeq 0123456789abcdef KEEPTTL": "SET k v KEEPTTL", "SET k v KEEPTTL IFDNE ex": "SET k v KEEPTTL",
		"SET k v IFEQ ifne KEEPTTL": "SET k v KEEPTTL", "SET k v IFNE a IFNE b": "SET k v", "SET ifne ifne KEEPTTL": "SET ifne ifne KEEPTTL",
		"DELEX k": "DEL k", "DELEX k IFNE old": "DEL k",
	} {
		s := &shard{in: new(wireReader), importer: &importer{source: new(source)}, batch: new(batch)}
		s.holds = newHolds(s.batch, time.Now)
		if err := s.replay(t.Context(), strings.Fields(line)); err != nil || len(s.batch.commands) != 1 || strings.Join(s.batch.commands[0], " ") != want {
			t.Errorf("%s became %q, with the error %v", line, s.batch.commands, err)
		}
	}
}
