package replica

import "testing"

func TestBusyQueueKeepsItsBufferAndAnIdleOneGivesItUp(t *testing.T) {
	var q queue[int]
	busySecond := func() {
		for range 2 * hotAfter {
			for i := range mostWindow {
				q.push(i)
			}
			for q.len() > 0 {
				q.pop()
			}
		}
		q.shrink()
	}
	if allocations := testing.AllocsPerRun(5, busySecond); allocations > 0 {
		t.Errorf("a busy queue allocates %.0f times a second", allocations)
	}
	if q.shrink(); cap(q.buf) > idleCapacity {
		t.Errorf("an idle queue keeps room for %d items", cap(q.buf))
	}
}
