package fifo

import "testing"

func TestBusyQueueKeepsItsBufferAndAnIdleOneGivesItUp(t *testing.T) {
	var q Queue[int]
	busySecond := func() {
		for range 2 * hotAfter {
			for i := range 4096 {
				q.Push(i)
			}
			for q.Len() > 0 {
				q.Pop()
			}
		}
		q.Shrink()
	}
	if allocations := testing.AllocsPerRun(5, busySecond); allocations > 0 {
		t.Errorf("a busy queue allocates %.0f times a second", allocations)
	}
	if q.Shrink(); cap(q.buf) > IdleCapacity {
		t.Errorf("an idle queue keeps room for %d items", cap(q.buf))
	}
}
