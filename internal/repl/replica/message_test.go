package replica

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

func position(epoch clustermap.Epoch, seq clustermap.Seq) clustermap.Position {
	return clustermap.Position{Epoch: epoch, Seq: seq}
}

var sampleMessages = []message{
	{kind: kindProbe, partition: 4095, epoch: 7},
	{kind: kindHello, partition: 1, epoch: 7, since: 3, applied: 9, damaged: true,
		history: History{Base: position(2, 5), Ends: []clustermap.Position{position(2, 8), position(6, 11)}}},
	{kind: kindAppend, partition: 2, epoch: 7, commit: 10, prev: position(6, 11),
		entries: []replog.Entry{{Position: position(7, 12)}, {Position: position(7, 13), Time: 5, Seed: 6, Payload: []byte("call")}}},
	{kind: kindShownAppend, partition: 2, epoch: 7, commit: 10, prev: position(6, 11)},
	{kind: kindQuestion, partition: 2, epoch: 7, since: 3, index: readIndex{ticket: 1 << 40}},
	{kind: kindReadIndex, partition: 2, epoch: 7, index: readIndex{ticket: 1 << 40, seq: 9, now: 1 << 41}},
	{kind: kindClaim, partition: 2, epoch: 7, claim: claimNote{DiskClaim: replog.DiskClaim{Bytes: 1 << 40, Frees: true}, ticket: 5, until: 9}},
	{kind: kindRelease, partition: 2, epoch: 7, release: releaseNote{PopSet: PopSet{1 << 50, []uint64{3, 1<<50 - 1}}, basis: 4}},
	{kind: kindReleaseAck, partition: 2, epoch: 7, since: 3, release: releaseNote{PopSet: PopSet{UpTo: 9}, before: releaseMark{PopSet{8, []uint64{7}}, true}}},
	{kind: kindPromise, partition: 2, epoch: 7, since: 3, claim: claimNote{ticket: 5, promised: true}},
	{kind: kindAsk, ask: ask{round: 4, sync: true}},
	{kind: kindMark, mark: 1 << 40},
	{kind: kindCapacity, capacity: replog.Capacity{Growth: -5, Spare: 1 << 40, SortedSet: 7}},
	{kind: kindEcho, echo: echo{heard: 4, settled: 3, changed: clustermap.Stamp{Era: 1 << 63, Version: 9}}},
	{kind: kindUnreadyAck, partition: 3, epoch: 7, since: 3, synced: 13, applied: 2},
	{kind: kindAck, partition: 3, epoch: 7, since: 3, synced: 13, applied: 10},
}

func checkRoundTrip(t *testing.T, want *message) {
	t.Helper()
	var got message
	in := wire.NewReader(want.appendTo(nil))
	if err := got.read(&in); err != nil || in.Len() > 0 {
		t.Fatalf("reading %+v: error %v, %d bytes left", want, err, in.Len())
	}
	if diff := cmp.Diff(want, &got, cmp.AllowUnexported(message{}, ask{}, echo{}, readIndex{}, claimNote{}, releaseNote{}, releaseMark{}, PopSet{}), cmpopts.EquateEmpty()); diff != "" {
		t.Fatal(diff)
	}
}

func TestMessagesRoundTripAndTruncationIsNoticed(t *testing.T) {
	for _, m := range sampleMessages {
		checkRoundTrip(t, &m)
		encoded := m.appendTo(nil)
		for length := range encoded {
			if in := wire.NewReader(encoded[:length]); new(message).read(&in) == nil {
				t.Errorf("kind %d cut to %d bytes was accepted", m.kind, length)
			}
		}
	}
}

func FuzzMessage(f *testing.F) {
	for _, m := range sampleMessages {
		f.Add(m.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var m message
		if in := wire.NewReader(data); m.read(&in) == nil {
			checkRoundTrip(t, &m)
		}
	})
}

func TestReleasesWithoutExceptionsHaveTheBytesOfLevel5(t *testing.T) {
	for want, m := range map[string]message{
		"\x11\x02\x07\x09\x04":         {kind: kindRelease, release: releaseNote{PopSet: PopSet{UpTo: 9}, basis: 4}},
		"\x12\x02\x07\x03\x09\x08\x01": {kind: kindReleaseAck, since: 3, release: releaseNote{PopSet: PopSet{UpTo: 9}, before: releaseMark{PopSet{UpTo: 8}, true}}},
	} {
		m.partition, m.epoch = 2, 7
		if got := m.appendTo(nil); string(got) != want {
			t.Errorf("kind %d is sent as %q, want %q", m.kind, got, want)
		}
		checkRoundTrip(t, &m)
	}
}
