package serve

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// In a streamingPrimary's Machine every key is a stream that ends at 1-1.
type streamingPrimary struct{ stockedPrimary }

func (streamingPrimary) Stock(clustermap.PartitionID, []byte) call.Stock {
	return call.Stock{Type: "stream", End: "1-1"}
}

func newStreamingSuccessor() streamingPrimary {
	p := streamingPrimary{newSuccessor()}
	p.r.host.Machine = p
	return p
}

// addTo adds an entry to a stream, and lets some time pass.
func (p streamingPrimary) addTo(t *testing.T, key string) {
	t.Helper()
	p.expectEnded(t, p.do("XADD "+key+" * job 1", nil))
	p.r.host.pass(time.Millisecond)
}

// skipsEntries sends a read of q that began some time ago. It returns an error if that starts from the present.
func (p streamingPrimary) skipsEntries(began time.Duration) error {
	cmd, _ := command.Parse(bytes.Fields([]byte("XREAD BLOCK 0 STREAMS q $")))
	read := &call.Request{Conn: 2, Payload: cmd.AppendPayload(nil), Wait: &call.Wait{Age: p.r.host.now - began}}
	if p.r.host.Submit(read); !bytes.Contains(read.Payload, []byte("1-1")) {
		return errors.New("the read starts behind an entry that was added after it began")
	}
	return nil
}

func TestReadThatBeganBeforeANewPrimarysFirstEntryStartsBeforeIt(t *testing.T) {
	p := newStreamingSuccessor()
	began := p.r.host.now
	p.r.host.pass(time.Millisecond)
	p.addTo(t, "q")
	if err := p.skipsEntries(began); err != nil {
		t.Error(err)
	}
}

func TestOpenBugALateReadThatBeganAfterTheFirstEntrySkipsTheSecond(t *testing.T) {
	p := newStreamingSuccessor()
	p.addTo(t, "q")
	began := p.r.host.now
	p.r.host.pass(time.Millisecond)
	p.addTo(t, "q")
	knownbug.Expect(t, "N34", p.skipsEntries(began))
}

func TestOpenBugALateReadSkipsAnEntryWhoseNoteFoundNoRoom(t *testing.T) {
	const keyBytes = 30_000
	p := newStreamingSuccessor()
	began := p.r.host.now
	for i := range mostStreamEndBytes/keyBytes + 1 {
		p.addTo(t, fmt.Sprint(i, strings.Repeat("x", keyBytes)))
	}
	p.addTo(t, "q")
	knownbug.Expect(t, "N34", p.skipsEntries(began))
}
