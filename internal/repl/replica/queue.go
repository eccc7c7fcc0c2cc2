package replica

// queue is a first-in, first-out queue whose items stay contiguous.
type queue[T any] struct {
	buf  []T
	head int
	// regrown counts the buffers given up since the last shrink.
	regrown int32
	// filled says that an eighth of the buffer has been used since then.
	filled bool
}

// A node has several queues for each of thousands of replicas, so an empty one keeps room for idleCapacity
// items at most. One that has had to grow again hotAfter times keeps hotCapacity, until a shrink finds that unused.
const idleCapacity, hotCapacity, hotAfter = 64, 16384, 8

func (q *queue[T]) len() int { return len(q.buf) - q.head }

// items is valid until the queue next changes.
func (q *queue[T]) items() []T { return q.buf[q.head:] }

func (q *queue[T]) front() *T { return &q.buf[q.head] }

func (q *queue[T]) push(item T) {
	if len(q.buf) == cap(q.buf) && q.head > len(q.buf)/2 {
		n := copy(q.buf, q.items())
		clear(q.buf[n:])
		q.buf, q.head, q.filled = q.buf[:n], 0, true
	}
	q.buf = append(q.buf, item)
}

func (q *queue[T]) pop() T {
	var zero T
	item := q.buf[q.head]
	q.buf[q.head] = zero
	if q.head++; q.head == len(q.buf) {
		q.truncate(0)
	}
	return item
}

// truncate keeps the first n items.
func (q *queue[T]) truncate(n int) {
	q.filled = q.filled || len(q.buf) > cap(q.buf)/8
	clear(q.buf[q.head+n:])
	q.buf = q.buf[:q.head+n]
	if n > 0 {
		return
	}
	q.buf, q.head = q.buf[:0], 0
	if cap(q.buf) > hotCapacity || cap(q.buf) > idleCapacity && q.regrown < hotAfter {
		q.buf = nil
		q.regrown++
	}
}

// shrink gives up the room that a hot queue has kept, unless that is still in use.
func (q *queue[T]) shrink() {
	if !q.filled || q.regrown < hotAfter {
		q.regrown = 0
		q.truncate(q.len())
	}
	q.filled = false
}
