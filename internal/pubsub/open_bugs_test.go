package pubsub

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// silentLoss returns an error if the listener has neither heard a message nor been ended, once all is quiet.
func (l listener) silentLoss(payload string) error {
	time.Sleep(3 * patience)
	if slices.Contains(l.heard(), payload) || len(l.ended) > 0 {
		return nil
	}
	return errors.New("a subscriber missed a published message, and was not told")
}

func TestOpenBugABackupForgetsAnUnsentMessage(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l := w.listen(w.relay("subscriber"), news)
		time.Sleep(time.Second)
		var s Standby
		s.Keep(logged(1), Origin{Time: time.Now().UnixMilli(), AppliedAt: time.Now()})
		for number := range 2*standbyBytes/bytesOf(logged(1)) + 3*mostForgottenLanes {
			other := logged(1)
			other.ID.Source += uint64(1 + number)
			s.Keep(other, Origin{Partition: 1})
		}
		s.Release(w.hubs["b"].own, time.Now(), func(id clustermap.PartitionID) bool { return id == 0 })
		knownbug.Expect(w, "M21", l.silentLoss("1"))
	})
}
