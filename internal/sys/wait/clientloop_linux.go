package wait

import "sync"

// A ClientLoop drives the sockets of many clients from one goroutine of its own. It is a client.Loop.
type ClientLoop struct {
	*Upstreams
	closed bool

	mutex sync.Mutex
	tasks []func()
	next  int // in tasks
}

// StartClientLoop returns a running loop.
func StartClientLoop() (*ClientLoop, error) {
	poller, err := NewPoller()
	if err != nil {
		return nil, err
	}
	l := new(ClientLoop)
	l.Upstreams = NewUpstreams(poller, l.Post)
	go func() {
		for !l.closed {
			l.serve(false)
		}
		l.CloseAll()
		poller.Close()
	}()
	return l, nil
}

// Close ends the loop, with any sockets that it still has.
func (l *ClientLoop) Close() { l.Post(func() { l.closed = true }) }

// Post has the loop run a task soon. Any goroutine may call it.
func (l *ClientLoop) Post(task func()) {
	l.mutex.Lock()
	l.tasks = append(l.tasks, task)
	l.mutex.Unlock()
	l.poller.Wake()
}

// Serve runs the posted tasks, and handles the sockets that are ready. A task that lasts must call it often.
func (l *ClientLoop) Serve() { l.serve(true) }

func (l *ClientLoop) serve(busy bool) {
	l.poller.forgetWake()
	for task := l.takeTask(); task != nil; task = l.takeTask() {
		task()
	}
	for _, event := range l.poller.next(busy || l.closed, 0) {
		l.Handle(event)
	}
}

// takeTask takes one at a time, since a task may call Serve.
func (l *ClientLoop) takeTask() (task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.next == len(l.tasks) {
		l.tasks, l.next = l.tasks[:0], 0
		return nil
	}
	task, l.tasks[l.next] = l.tasks[l.next], nil
	l.next++
	return task
}
