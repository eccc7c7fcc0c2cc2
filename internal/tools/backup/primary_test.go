package backup

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/openfiles"
	"lanternfall.example/tallow/internal/tap"
)

// clientOfWillingNode reaches a node that agrees to every request, and shows it to seen.
func clientOfWillingNode(t *testing.T, patience time.Duration, seen func(frame []byte)) *primaryClient {
	listener, err := peer.Listen("127.0.0.1:0", peer.Credentials{}, openfiles.Shares{Handshakes: 8, Links: 64})
	if err != nil {
		t.Fatal(err)
	}
	go listener.Serve(t.Context(), func() peer.Hello { return peer.Hello{} }, func(link *peer.Conn) {
		for frame, err := link.ReadFrame(); err == nil; frame, err = link.ReadFrame() {
			seen(frame)
			_ = link.WriteFrame(transfer.Reply{Outcome: transfer.Done}.Encode())
		}
	})
	c := &primaryClient{cluster: &cluster{
		Options: Options{Patience: patience, Progress: func(string) {}},
		fetched: time.Now().Add(time.Hour), // so that it asks no controller
		known: &clustermap.Map{
			Nodes:      []*clustermap.Node{{ID: 1, PeerAddr: listener.Addr().String()}},
			Partitions: []*clustermap.Partition{{InSync: []clustermap.Member{{Node: 1}}}},
		},
	}}
	t.Cleanup(c.close)
	return c
}

func TestTimeSpentCopyingIsNotFailing(t *testing.T) {
	t.Parallel()
	const patience = 20 * time.Millisecond
	for breaks, succeeds := range map[int]bool{3: true, 1000: false} {
		tries := 0
		_, err := clientOfWillingNode(t, patience, func([]byte) {}).deliver(t.Context(), transfer.Request{Verb: transfer.VerbBase}, func(io.Reader) error {
			time.Sleep(2 * patience)
			if tries++; tries <= breaks {
				return io.ErrUnexpectedEOF
			}
			return nil
		})
		if (err == nil) != succeeds {
			t.Errorf("a stream that breaks %d times got %v after %d tries", breaks, err, tries)
		}
	}
}

func TestLongStringTravelsInPiecesWithinTheRoom(t *testing.T) {
	t.Parallel()
	const length, room = 16 << 20, 1 << 20
	inFlight := semaphore.NewWeighted(room)
	var sent atomic.Int64
	c := clientOfWillingNode(t, time.Minute, func(frame []byte) {
		if sent.Add(int64(len(frame))); len(frame) > room || inFlight.TryAcquire(room) {
			t.Errorf("a request of %d bytes is too large, or was not counted", len(frame))
		}
	})
	d := dealer{ctx: t.Context(), primaries: *c, partitions: 1, inFlight: inFlight, room: room, span: span{end: 1}, targets: make([]target, 1)}
	d.to = &d
	defer d.primaries.close()
	err := errors.Join(
		d.Key(values.KeyInfo{Name: []byte("replay"), Type: values.TypeString, Elements: 1}),
		d.Element(values.Element{Member: make([]byte, length)}), d.endBatch(&d.targets[0], true))
	if err != nil || sent.Load() < length {
		t.Errorf("%d bytes were sent: %v", sent.Load(), err)
	}
}

func TestNoRequestGoesToAnAddressThatTheControllersHaveNotConfirmed(t *testing.T) {
	t.Parallel()
	c := clientOfWillingNode(t, time.Millisecond, func([]byte) { t.Error("a node of the original cluster was asked") })
	c.cluster.known.RollCall.Absent = []clustermap.Absence{{Node: 1}}
	if _, err := c.deliver(t.Context(), transfer.Request{Verb: transfer.VerbBase}, nil); err == nil || !strings.Contains(err.Error(), tap.ErrUnconfirmed.Error()) {
		t.Errorf("got %v", err)
	}
}
