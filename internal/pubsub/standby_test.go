package pubsub

import (
	"strconv"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A backup is node b's part in the messages of the partition that a leads.
type backup struct {
	*world
	Standby
}

// review runs reviews for a second, and reports whether there is more to do.
func (b *backup) review() (hasMore bool) {
	for range time.Second / ReviewInterval {
		hasMore = b.Review(b.hubs["b"].own, b.maps["b"].Load(), idOf("b"))
		time.Sleep(ReviewInterval)
	}
	return hasMore
}

func (b *backup) apply(m command.Message) {
	b.Keep(m, Origin{Time: time.Now().UnixMilli(), AppliedAt: time.Now()})
}

func (b *backup) lead() {
	b.Release(b.hubs["b"].own, time.Now(), func(clustermap.PartitionID) bool { return true })
}

func (w *world) sendAsPrimary(m command.Message) {
	w.hubs["a"].own.PublishLogged(m, time.Now(), time.Now(), func() {})
}

// flood applies more messages than a Standby has room for, in more lanes than it can name. None is in the slot of news.
func (b *backup) flood() {
	for number := range 2*standbyBytes/bytesOf(logged(1)) + 2*mostForgottenLanes {
		m := command.Message{Channel: "other" + strconv.Itoa(number%4), ID: loggedID(0, 2+number)}
		m.ID.Source += uint64(number) << 16
		b.apply(m)
	}
}

func TestABackupNeverForgetsAnUnsentMessage(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l, b := w.listen(w.relay("subscriber"), news), backup{world: w}
		time.Sleep(time.Second)
		b.apply(logged(1))
		b.flood()
		b.review()
		if len(b.forgotten) > mostForgottenLanes {
			w.Errorf("it names %d lanes", len(b.forgotten))
		}
		b.lead()
		l.expect(ErrMayHaveMissed)
	})
}

func TestABackupKeepsAMessageUntilItsPrimaryHasPublishedIt(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l, b := w.listen(w.relay("subscriber"), news), backup{world: w}
		for number := 1; number <= 3; number++ {
			if number == 3 {
				time.Sleep(time.Second)
				w.fail(dead, "a>a", "a>b", "a>c")
			}
			w.sendAsPrimary(logged(number))
			b.apply(logged(number))
		}
		if hasMore := b.review(); !hasMore || len(b.whole.kept) != 1 {
			w.Errorf("with one message unsent it keeps %d", len(b.whole.kept))
		}
		w.fail(none, "a>a", "a>b", "a>c")
		if hasMore := b.review(); hasMore || b.whole.bytes != 0 {
			w.Errorf("with none unsent it keeps %d bytes", b.whole.bytes)
		}
		l.expect(nil, "1", "2", "3")
	})
}

func TestABackupKeepsAMessageForWhichItsPrimaryHadNoRoom(t *testing.T) {
	inWorld(t, "", func(w *world) {
		l, b := w.listen(w.relay("subscriber"), news), backup{world: w}
		w.fail(dead, "a>a", "a>b", "a>c")
		w.hubs["a"].own.Publish(command.Message{Channel: "other", Payload: make([]byte, mostUnsentBytes)}, call.LateWrite, func(int64, error) {})
		for number := 1; number <= 3; number++ {
			w.sendAsPrimary(logged(number))
			b.apply(logged(number))
		}
		b.review()
		b.lead()
		l.expect(nil, "1", "2", "3")
	})
}

func TestABackupThatHasSkippedAnUnsentMessageEndsItsSubscribers(t *testing.T) {
	for cause, how := range map[error]fault{ErrMayHaveMissed: dead, nil: none} {
		inWorld(t, "", func(w *world) {
			l, b := w.listen(w.relay("subscriber"), news), backup{world: w}
			time.Sleep(time.Second)
			w.fail(dead, "a>a", "a>b", "a>c")
			w.sendAsPrimary(logged(1))
			w.hubs["b"].own.NoteSkip(0)
			b.review()
			w.fail(how, "a>a", "a>b", "a>c")
			time.Sleep(time.Second)
			b.lead()
			if cause == nil {
				l.expect(nil, "1")
			} else {
				l.expect(cause)
			}
		})
	}
}
