package driver

// requestList is a queue linked through its requests.
type requestList struct{ head, tail *request }

func (l *requestList) push(r *request) {
	r.prev, r.next = l.tail, nil
	if l.tail == nil {
		l.head = r
	} else {
		l.tail.next = r
	}
	l.tail = r
}

func (l *requestList) insertBefore(r, next *request) {
	r.prev, r.next = next.prev, next
	if next.prev == nil {
		l.head = r
	} else {
		next.prev.next = r
	}
	next.prev = r
}

func (l *requestList) remove(r *request) {
	if r.prev == nil {
		l.head = r.next
	} else {
		r.prev.next = r.next
	}
	if r.next == nil {
		l.tail = r.prev
	} else {
		r.next.prev = r.prev
	}
}

// all visits the requests in order. The one being visited may be removed.
func (l *requestList) all(yield func(*request) bool) {
	for r := l.head; r != nil; {
		next := r.next
		if !yield(r) {
			return
		}
		r = next
	}
}
