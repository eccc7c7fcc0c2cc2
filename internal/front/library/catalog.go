package library

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

// The libraries of functions are one value on one shelf. No process trusts its copy: each FCALL is resolved by a read
// of that shelf which began after the command had arrived. So a change needs no announcement, and none can be missed.

// Functions is one version of the cluster's libraries. It is safe for concurrent use.
type Functions struct {
	packed  []byte
	catalog script.Catalog
	// byName has each function under its name in lower case.
	byName map[string]*function
}

// A function's script is made when it is first needed, and lives in the cache, since each has a copy of the library.
type function struct {
	name    string
	library *script.Library
	digest  atomic.Pointer[command.Digest]
}

func newFunctions(packed []byte) (*Functions, error) {
	catalog, err := script.UnpackCatalog(packed)
	f := &Functions{packed: bytes.Clone(packed), catalog: catalog, byName: map[string]*function{}}
	for _, library := range catalog {
		for _, registered := range library.Functions {
			f.byName[strings.ToLower(registered.Name)] = &function{name: registered.Name, library: library}
		}
	}
	return f, err
}

// Agrees reports whether another version has the same code, or none, for a function.
func (f *Functions) Agrees(other *Functions, name string) bool {
	a, b := f.byName[strings.ToLower(name)], other.byName[strings.ToLower(name)]
	return a == b || a != nil && b != nil && a.library.Code == b.library.Code
}

// Resolve turns FCALL into a command that runs a script, and returns that script for [Use.Function].
// An unknown function gets one too, since its partition may still have the reply to an earlier attempt.
func (l *Library) Resolve(cmd *command.Command, functions *Functions) *script.Source {
	name := strings.ToLower(string(cmd.Args[1]))
	var source *script.Source
	if f := functions.byName[name]; f != nil {
		source = l.scriptOf(f)
	} else if script.IsName(name) && len(name) < command.MaxScriptBytes/2 {
		source = script.NewSource(command.FunctionScript(name, ""))
	} else {
		source = script.NewSource(command.FunctionScript("", ""))
	}
	cmd.ResolveFunction(source.TextBytes())
	return source
}

func (l *Library) scriptOf(f *function) *script.Source {
	if digest := f.digest.Load(); digest != nil {
		if source := l.Cache.ByDigest(*digest); source != nil {
			return source
		}
	}
	source := script.NewSource(command.FunctionScript(strings.ToLower(f.name), f.library.Code))
	l.Cache.Add(source)
	f.digest.Store(new(source.Digest))
	return source
}

// A catalogReader lets all who ask while one read is under way share the next.
type catalogReader struct {
	mu sync.Mutex
	// next is the read that has yet to begin, if anyone waits for one.
	next *catalogRead

	// reading is held during a read, and guards latest.
	reading sync.Mutex
	latest  *Functions
}

type catalogRead struct {
	done      chan struct{}
	functions *Functions
	err       error
}

// Functions returns the libraries as they were at some instant after it was called.
func (l *Library) Functions(ctx context.Context) (*Functions, error) {
	r := &l.catalogReader
	r.mu.Lock()
	if r.next == nil {
		r.next = &catalogRead{done: make(chan struct{})}
		go l.readCatalog(context.WithoutCancel(ctx), r.next)
	}
	read := r.next
	r.mu.Unlock()
	select {
	case <-read.done:
		return read.functions, asReply(read.err)
	case <-ctx.Done():
		return nil, ErrShelfUnavailable
	}
}

func (l *Library) readCatalog(ctx context.Context, read *catalogRead) {
	defer close(read.done)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r := &l.catalogReader
	r.reading.Lock()
	defer r.reading.Unlock()
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	if r.latest == nil {
		r.latest = new(Functions)
	}
	reply, err := l.Do(ctx, []byte("CATALOG"), command.CatalogKey(), command.CatalogVersion(r.latest.packed))
	if read.functions, read.err = r.latest, err; err == nil && reply.Kind != resp.Int {
		if read.functions, read.err = newFunctions(reply.Bytes); read.err == nil {
			r.latest = read.functions
		}
	}
}

const errCatalogInDoubt command.Error = "UNKNOWN the partition that keeps the libraries did not answer, so they may or may not have changed; see FUNCTION LIST"

// editCatalog stores what edit makes of the libraries. It starts over if another change has come between.
func (l *Library) editCatalog(ctx context.Context, edit func(script.Catalog) (script.Catalog, error)) error {
	for {
		old, err := l.Functions(ctx)
		if err != nil {
			return err
		}
		edited, err := edit(old.catalog)
		if err != nil {
			return err
		}
		packed, err := edited.Pack()
		if err != nil || bytes.Equal(command.CatalogVersion(packed), command.CatalogVersion(old.packed)) {
			return err
		}
		reply, err := l.sendOnce(ctx, nil, []byte("SWAPCATALOG"), command.CatalogKey(), command.CatalogVersion(old.packed), packed)
		if err != nil {
			return changeFailure(err, errCatalogInDoubt)
		}
		if reply.Kind == resp.Int {
			return nil
		}
	}
}
