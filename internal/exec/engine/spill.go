package engine

import (
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/resp"
)

// The room for a write's reply is set aside by an estimate, and a burst of writes is logged before any reply shows
// that to be too low. A logged write can neither be refused nor wait for slow readers. So a reply that finds
// no room waits on the disk, and is streamed from there. That changes nothing in the store, or in what the client reads.

const spilledPieceBytes = 64 << 10

// spillIfCrowded follows the building of a logged call's reply, and may pause.
func (x *execution) spillIfCrowded() {
	if x.reply == nil || x.call.Step != nil || !x.reply.Crowds(len(x.out.Body)) {
		return
	}
	// If the call is cancelled the writing goes on, so its request must not use the buffer again.
	x.reply.Body = nil
	texts := x.out.AroundRanges()
	ends := make([]int, len(texts))
	file := x.tx.Spill(len(x.out.Body), func(yield func([]byte) bool) {
		count := 0
		for i, text := range texts {
			for piece := range resp.Pieces(text, spilledPieceBytes) {
				if count++; !yield(piece) {
					return
				}
			}
			ends[i] = count
		}
	})
	if file != nil {
		x.spilled = &spilledReply{file: file, ranges: x.out.TakeRanges(), rangesAt: ends, release: x.reply.NoteSpill(len(x.out.Body))}
		x.stats.SpilledReplies++
	}
}

// A spilledReply streams the pieces of a file, and between them the long ranges of a block.
type spilledReply struct {
	file   *records.Spill
	ranges []*handler.Stream
	// rangesAt has the number of the piece that follows each range.
	rangesAt []int
	next     int
	loaded   []byte
	err      error
	release  func()
}

func (s *spilledReply) held() (bytes int) {
	for _, stream := range s.ranges {
		bytes += stream.Held()
	}
	return bytes
}

func (s *spilledReply) inRange() bool { return len(s.ranges) > 0 && s.rangesAt[0] == s.next }

func (s *spilledReply) Load(done func()) {
	if s.inRange() {
		s.ranges[0].Load(done)
		return
	}
	s.file.Load(s.next, func(piece []byte, err error) {
		s.loaded, s.err = piece, err
		done()
	})
}

func (s *spilledReply) Next(piece []byte) (_ []byte, more bool, err error) {
	if s.inRange() {
		if piece, more, err = s.ranges[0].Next(piece); more || err != nil {
			return piece, more, err
		}
		s.ranges, s.rangesAt = s.ranges[1:], s.rangesAt[1:]
	} else {
		if s.err != nil {
			return piece, false, s.err
		}
		piece, s.loaded = append(piece, s.loaded...), nil
		s.next++
	}
	return piece, s.next < s.file.Len() || len(s.ranges) > 0, nil
}

func (s *spilledReply) Close() {
	for _, stream := range s.ranges {
		stream.Close()
	}
	s.ranges = nil
	s.file.Close()
	s.release()
}
