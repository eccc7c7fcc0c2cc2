package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

const segmentBytes = 16 << 20

// A spool is a pipe through temporary files, whose writer never waits for its reader. A source keeps
// what its replica has not taken in memory, and hangs up once that passes a limit.
type spool struct {
	mutex sync.Mutex
	// segments have no names, so they go with the process. Reading is at readAt in the first.
	segments []*segment
	readAt   int64
	// err is what the reader gets after the last byte.
	err     error
	arrived chan struct{}
}

type segment struct {
	file *os.File
	size int64
}

var errSpool = errors.New("cannot keep the source's data in a temporary file (TMPDIR says where)")

func newSpool() *spool { return &spool{arrived: make(chan struct{}, 1)} }

func (s *spool) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.signal()
	if s.err != nil || len(data) == 0 {
		return 0, s.err
	}
	if err := s.append(data); err != nil {
		return 0, fmt.Errorf("%w: %w", errSpool, err)
	}
	return len(data), nil
}

func (s *spool) append(data []byte) error {
	if len(s.segments) == 0 || s.segments[len(s.segments)-1].size >= segmentBytes {
		file, err := os.CreateTemp("", "tallow-import-")
		if err != nil {
			return err
		}
		s.segments = append(s.segments, &segment{file: file})
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	last := s.segments[len(s.segments)-1]
	count, err := last.file.Write(data)
	last.size += int64(count)
	return err
}

func (s *spool) signal() {
	select {
	case s.arrived <- struct{}{}:
	default:
	}
}

// end has the reader fail with err once it has read everything.
func (s *spool) end(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = cmp.Or(s.err, err)
	s.signal()
}

func (s *spool) hasData() bool { return len(s.segments) > 0 && s.readAt < s.segments[0].size }

// ready reports whether Read would return at once.
func (s *spool) ready() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasData() || s.err != nil
}

// await returns when the spool may have become ready, or else after the given time.
func (s *spool) await(longest time.Duration) {
	select {
	case <-s.arrived:
	case <-time.After(longest):
	}
}

func (s *spool) Read(buffer []byte) (int, error) {
	for !s.ready() {
		<-s.arrived
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasData() {
		return 0, s.err
	}
	first := s.segments[0]
	count, err := first.file.ReadAt(buffer[:min(int64(len(buffer)), first.size-s.readAt)], s.readAt)
	if s.readAt += int64(count); s.readAt >= max(first.size, segmentBytes) {
		s.segments, s.readAt = s.segments[1:], 0
		err = errors.Join(err, first.file.Close())
	}
	return count, err
}

// close drops what has not been read.
func (s *spool) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, segment := range s.segments {
		_ = segment.file.Close()
	}
	s.segments, s.err = nil, context.Canceled
	s.signal()
}
