package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The last request is that of a reader which began during the failover, and has only now reached the new primary.
func TestAReadFromNowSkipsNoEntryLongAfterATakeover(t *testing.T) {
	r := startQueueRig(t)
	r.startWorker(r.Gateway, "XADD q 1-1 job old").expect("1-1")
	r.Primary("q").Kill()
	began := time.Now()
	r.expect(":1", "XLEN", "q")
	time.Sleep(6 * time.Second)
	r.expect(`"1-2"`, "XADD", "q", "1-2", "job", "late")
	read := fmt.Sprint("TALLOW PARK POP ", time.Since(began).Microseconds(), " 0 XREAD BLOCK 0 STREAMS q $")
	if reply := r.startWorker(r.Gateway, read).reply(); !strings.Contains(reply, "late") {
		t.Errorf("the reader got %s", reply)
	}
}
