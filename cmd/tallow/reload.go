package main

import (
	"crypto/sha256"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// Files of credentials are polled, since Kubernetes replaces them behind a symbolic link, and sends no signal.
const reloadInterval = 500 * time.Millisecond

// keepLoaded calls load now, and again whenever the files have changed, for as long as the process runs.
// Latest returns the last value that loaded, and never waits. Empty names are ignored.
func keepLoaded[T any](load func() (T, error), files ...localPath) (latest func() T, err error) {
	r := &reloader[T]{load: load, files: slices.DeleteFunc(files, func(file localPath) bool { return file == "" })}
	if err := r.loadAs(r.digest()); err != nil {
		return nil, err
	}
	if len(r.files) > 0 {
		go func() {
			for range time.Tick(reloadInterval) {
				r.poll()
			}
		}()
	}
	return func() T { return *r.value.Load() }, nil
}

type reloader[T any] struct {
	load  func() (T, error)
	files []localPath
	value atomic.Pointer[T]
	// These are digests of the files: as they gave the value, at the last poll, and at the last complaint.
	loaded, seen, refused string
}

func (r *reloader[T]) digest() string {
	sum := sha256.New()
	for _, file := range r.files {
		data, _ := os.ReadFile(string(file)) // load reports the error
		sum.Write(data)
	}
	return string(sum.Sum(nil))
}

func (r *reloader[T]) loadAs(digest string) error {
	value, err := r.load()
	if err == nil {
		r.value.Store(&value)
		r.loaded = digest
	}
	return err
}

// poll takes a change only when it has seen it twice, so as not to load a file that is being written.
func (r *reloader[T]) poll() {
	before := r.seen
	if r.seen = r.digest(); r.seen != before || r.seen == r.loaded {
		return
	}
	if err := r.loadAs(r.seen); err == nil {
		slog.Info("reloaded credentials", "files", r.files)
	} else if r.refused != r.seen {
		r.refused = r.seen
		slog.Error("keeping the credentials in use, since the new ones are unusable", "error", err)
	}
}
