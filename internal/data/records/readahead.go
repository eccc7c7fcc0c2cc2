package records

import (
	"context"
	"errors"
	"runtime/pprof"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A copy, an audit or a backup passes over a partition in the order of its keys, but values lie in the order of their
// writing. So Pebble reads a block here and a block there, in hundreds of files, and its own read-ahead seldom starts.
//
// Each file is sorted, though, so a partition's part of it is in one stretch, and a pass will want all that lies between
// any two of its reads. It has the kernel fetch that into the page cache, in one request. Pebble still reads and checks
// each block itself. See journal/bulk-reads.md.

const (
	// zoneBytes divides a file into zones, and so bounds a request, behind which the reads for clients may wait.
	zoneBytes = 512 * kibibyte
	// Once a pass's reads span provenBytes of a zone, a fetch goes marginBytes beyond its read. Any sooner,
	// and it would mostly take the neighbours' data from a file that has little of each partition.
	provenBytes, marginBytes = 32 * kibibyte, 64 * kibibyte
	// A read that ends within tailBytes of a file's end is of its index or footer, which belong to no partition.
	tailBytes = 128
)

// A pass remembers what it has fetched. It fetches nothing twice, so if the page cache
// is too small for the partition, it merely falls back to reading a block at a time.
type pass struct {
	mutex   sync.Mutex
	fetched map[fileZone]stretch
}

type fileZone struct {
	path  string
	start int64
}

// A stretch is the bytes of a file from one offset up to, but not including, another.
type stretch struct{ from, to int64 }

// plan returns what to fetch before a read, which may be nothing.
func (p *pass) plan(path string, read stretch) (fetch stretch) {
	// A read belongs to the zone that it ends in, since one that crosses a border usually comes from the zone before.
	zone := fileZone{path, (read.to - 1) / zoneBytes * zoneBytes}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	had, visited := p.fetched[zone]
	var margin int64
	if max(had.to, read.to)-min(had.from, read.from) >= provenBytes {
		margin = marginBytes
	}
	switch {
	case !visited:
		p.fetched[zone] = read
		return stretch{}
	case read.to > had.to:
		fetch = stretch{had.to, min(read.to+margin, zone.start+zoneBytes)}
	case read.from < had.from:
		fetch = stretch{min(read.from, max(read.from-margin, zone.start)), had.from}
	default:
		return stretch{}
	}
	p.fetched[zone] = stretch{min(had.from, fetch.from), max(had.to, fetch.to)}
	return fetch
}

// passes tells the reads of a pass from those for clients. Pebble gives a file no context, so a pass is known by
// its goroutine's profiler labels, which the goroutines that it starts inherit.
type passes struct{ byLabels sync.Map }

//go:linkname goroutineLabels runtime/pprof.runtime_getProfLabel
func goroutineLabels() unsafe.Pointer

// run does work as one pass.
func (p *passes) run(work func() error) (err error) {
	pprof.Do(context.Background(), pprof.Labels("store", "pass"), func(context.Context) {
		labels := goroutineLabels()
		p.byLabels.Store(labels, &pass{fetched: map[fileZone]stretch{}})
		defer p.byLabels.Delete(labels)
		err = work()
	})
	return err
}

// current returns the calling goroutine's pass, or nil.
func (p *passes) current() *pass {
	found, _ := p.byLabels.Load(goroutineLabels())
	current, _ := found.(*pass)
	return current
}

// readAheadDisk fetches ahead of passes.
type readAheadDisk struct {
	vfs.FS
	passes *passes
}

func (r readAheadDisk) Unwrap() vfs.FS { return r.FS }

func (r readAheadDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &readAheadFile{file, path, info.Size(), r.passes}, nil
}

type readAheadFile struct {
	vfs.File
	path   string
	size   int64
	passes *passes
}

func (f *readAheadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	read := stretch{offset, offset + int64(len(buffer))}
	if pass := f.passes.current(); pass != nil && read.to < f.size-tailBytes {
		if fetch := pass.plan(f.path, read); fetch != (stretch{}) {
			_ = f.Prefetch(fetch.from, fetch.to-fetch.from) // the read reports any fault in what it needs
		}
	}
	return f.File.ReadAt(buffer, offset)
}
