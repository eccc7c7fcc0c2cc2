package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
)

// Each request under TALLOW PARK is that of a reader which has only now reached a primary.
func TestALateReadFromNowStartsWhereItsStreamEndedWhenItBegan(t *testing.T) {
	r := startQueueRig(t)
	var starts []time.Time
	add := func() {
		// The first pause covers the nodes' clocks, and the second the time that a reader's request is on its way.
		time.Sleep(300 * time.Millisecond)
		starts = append(starts, time.Now())
		time.Sleep(2 * time.Second)
		job := fmt.Sprint("job", len(starts))
		if _, err := r.client.Do(t.Context(), "XADD", "{q}generated", "*", "name", job); err != nil {
			t.Fatal(err)
		}
		r.expect(fmt.Sprintf(`"%d-0"`, len(starts)), "XADD", "{q}chosen", len(starts), "name", job)
	}
	add()
	first := r.Primary("q")
	first.Pause()
	add()
	add()
	first.Resume()
	r.WaitHealthy()
	r.Primary("q").Kill()
	add()
	for i, began := range starts {
		for _, key := range []string{"{q}generated", "{q}chosen"} {
			read := fmt.Sprint("TALLOW PARK POP ", time.Since(began).Microseconds(), " 0 XREAD COUNT 1 BLOCK 0 STREAMS ", key, " $")
			if reply := r.startWorker(r.Gateway, read).reply(); !strings.Contains(reply, fmt.Sprint("job", i+1)) {
				t.Errorf("the reader of %s that began before entry %d got %s", key, i+1, reply)
			}
		}
	}
}

// The pauses are those of the test above.
func TestALateReadFromNowIsExactOrRefused(t *testing.T) {
	r := startQueueRig(t)
	ahead := time.Now().Add(time.Hour).UnixMilli()
	r.expect(fmt.Sprintf(`"%d-0"`, ahead), "XADD", "q", ahead, "name", "old")
	time.Sleep(300 * time.Millisecond)
	began := time.Now()
	time.Sleep(2 * time.Second)
	r.expect(fmt.Sprintf(`"%d-1"`, ahead), "XADD", "q", "*", "name", "new")
	read := func() string {
		return r.startWorker(r.Gateway, fmt.Sprint("TALLOW PARK POP ", time.Since(began).Microseconds(), " 0 XREAD COUNT 1 BLOCK 0 STREAMS q $")).reply()
	}
	if reply := read(); !strings.Contains(reply, "new") {
		t.Errorf("a reader that began before a generated ID which is ahead got %s", reply)
	}

	// Entries of another stream push its note out.
	const script = "for n = 1, 1000 do redis.call('XADD', KEYS[1], 'MAXLEN', 1, '1-*', 'n', n) end"
	for range 66 {
		if _, err := r.client.Do(t.Context(), "EVAL", script, 1, "{q}other"); err != nil {
			t.Fatal(err)
		}
	}
	if reply := read(); !strings.Contains(reply, "too late") {
		t.Errorf("a reader that is older than the notes got %s", reply)
	}
}

func TestAReadFromNowLacksTheEntryThatPrecedesItInItsPipeline(t *testing.T) {
	r := startQueueRig(t)
	r.expect(`"1-1"`, "XADD", "q", "1-1", "job", "old")
	primary := r.Primary("q")
	for _, controller := range r.Controllers {
		controller.Pause()
		time.AfterFunc(time.Second, controller.Resume)
	}
	primary.Kill()
	results := r.client.Pipeline(t.Context(), client.Command{"XADD", "q", "1-2", "job", "own"}, client.Command{"XREAD", "BLOCK", 2000, "STREAMS", "q", "$"})
	if add, read := results[0], results[1]; add.Err != nil || read.Err != nil || !read.Reply.IsNull() {
		t.Errorf("XADD got %v, and the read %q, %v", add.Err, read.Reply, read.Err)
	}
}
