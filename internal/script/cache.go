package script

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/base/luatext"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// Each log entry carries its script, so no replica, copy or replay depends on having seen it before:
//
//	packed | digest (40) | encoding (1) | text |
//
// Only the digest is there if the script was not known.
// The encoding of a long command.FunctionScript leaves its first line plain, and compresses the rest.
const plainEncoding, zstdEncoding, functionEncoding = 0, 1, 2

// longestPlain is about where compression begins to pay.
const longestPlain = 128

// A Source is the text of a script, and what is derived from it. Nobody may change its fields.
type Source struct {
	Digest command.Digest
	Text   string
	Packed []byte

	mayPublish atomic.Pointer[bool]

	compiling sync.Mutex
	compiled  [clustermap.NewestLevel - clustermap.Level4 + 1]atomic.Pointer[Compilation]

	// library is the cached source whose compiled code this function shares, and sharers is the reverse. The cache's lock guards both.
	library *Source
	sharers map[*Source]bool
}

// Neither can fail with these options.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(128<<10), zstd.WithEncoderCRC(false))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*command.MaxScriptBytes))
		return decoder
	})
)

// NewSource packs a script.
func NewSource(text []byte) *Source {
	s := &Source{Digest: command.DigestOf(text), Text: string(text)}
	s.Packed = bytes.Clone(s.Digest[:])
	if len(text) <= longestPlain {
		s.Packed = append(append(s.Packed, plainEncoding), text...)
	} else if line, code, ok := bytes.Cut(text, []byte("\n")); ok && bytes.HasPrefix(line, []byte(command.FunctionMark)) {
		s.Packed = compressor().EncodeAll(code, append(append(s.Packed, functionEncoding), text[:len(line)+1]...))
	} else {
		s.Packed = compressor().EncodeAll(text, append(s.Packed, zstdEncoding))
	}
	return s
}

// UnpackSteps is about the most microseconds that Unpack takes. A few compressed bytes may stand for the longest text.
func UnpackSteps(packed []byte) int {
	const encodingAt = len(command.Digest{})
	if len(packed) > encodingAt && packed[encodingAt] == plainEncoding {
		return len(packed) >> 9
	}
	return command.MaxScriptBytes >> 9
}

// Unpack returns nil unless packed holds the script that its digest names.
func Unpack(packed []byte) *Source {
	var digest command.Digest
	in := wire.NewReader(packed[copy(digest[:], packed):])
	encoding := in.Uint()
	text, err := packed[len(packed)-in.Len():], in.Err()
	if err == nil && encoding == zstdEncoding {
		text, err = decompressor().DecodeAll(text, nil)
	} else if line, code, ok := bytes.Cut(text, []byte("\n")); ok && encoding == functionEncoding && bytes.HasPrefix(line, []byte(command.FunctionMark)) {
		text, err = decompressor().DecodeAll(code, bytes.Clone(text[:len(line)+1]))
	}
	if err != nil || len(text) > command.MaxScriptBytes || command.DigestOf(text) != digest {
		return nil
	}
	return &Source{Digest: digest, Text: string(text), Packed: bytes.Clone(packed)}
}

// TextBytes returns Text without copying it. The caller must not change it.
func (s *Source) TextBytes() []byte { return bytesOf(s.Text) }

// MayPublish is [luatext.MayPublish]. It takes long for a long text, until IsSearched.
func (s *Source) MayPublish() bool {
	if !s.IsSearched() {
		s.mayPublish.Store(new(luatext.MayPublish(s.Text)))
	}
	return *s.mayPublish.Load()
}

// IsSearched reports whether MayPublish has its answer.
func (s *Source) IsSearched() bool { return s.mayPublish.Load() != nil }

func (s *Source) compiledFor(level clustermap.Level) *atomic.Pointer[Compilation] {
	return &s.compiled[max(level, clustermap.Level4)-clustermap.Level4]
}

// Compiled returns nil until Cache.Compile has been called for the level.
func (s *Source) Compiled(level clustermap.Level) *Compilation { return s.compiledFor(level).Load() }

func (s *Source) size() int {
	const overhead = 512
	size := overhead + len(s.Text) + cap(s.Packed)
	for i := range s.compiled {
		if done := s.compiled[i].Load(); done != nil && done.Program != nil && !done.isShared {
			size += done.Program.size + entryBytes*len(done.Program.callees)
		}
	}
	return size
}

const maxCacheBytes = 16 << 20

// A Cache has the scripts that a process has met lately. It is safe for concurrent use, and the zero value is empty.
type Cache struct {
	mu       sync.RWMutex
	byDigest map[command.Digest]*Source
	byText   map[string]*Source
	bytes    int
}

// ByDigest returns nil for a script that the cache lacks.
func (c *Cache) ByDigest(digest command.Digest) *Source {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.byDigest[digest]
}

// ByText returns nil for a script that the cache lacks.
func (c *Cache) ByText(text []byte) *Source {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.byText[string(text)]
}

// Add keeps a script, in the place of any with its digest.
func (c *Cache) Add(s *Source) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byDigest == nil {
		c.byDigest, c.byText = map[command.Digest]*Source{}, map[string]*Source{}
	}
	if old := c.byDigest[s.Digest]; old != nil {
		c.remove(old)
	}
	c.byDigest[s.Digest], c.byText[s.Text] = s, s
	c.grow(s.size(), s)
}

func (c *Cache) remove(s *Source) {
	delete(c.byDigest, s.Digest)
	delete(c.byText, s.Text)
	c.bytes -= s.size()
	if s.library != nil {
		delete(s.library.sharers, s)
	}
	for sharer := range s.sharers { // they would keep its code in memory, uncounted
		if c.byDigest[sharer.Digest] == sharer {
			c.remove(sharer)
		}
	}
}

// grow evicts at random, so that a hit need not write.
func (c *Cache) grow(bytes int, kept *Source) {
	c.bytes += bytes
	for _, s := range c.byDigest {
		if c.bytes <= maxCacheBytes {
			return
		}
		if s != kept {
			c.remove(s)
		}
	}
}

// Compile compiles a script for calls of some feature level. The first call may take seconds.
func (c *Cache) Compile(s *Source, level clustermap.Level) (*Program, command.Error) {
	if s.Compiled(level) == nil {
		c.compile(s, level)
	}
	done := s.Compiled(level)
	return done.Program, done.Failure
}

func (c *Cache) compile(s *Source, level clustermap.Level) {
	s.compiling.Lock()
	defer s.compiling.Unlock()
	if s.Compiled(level) != nil {
		return
	}
	library, done := c.compileThroughLibrary(s, level)
	if done == nil {
		done = compileScript(s.Text, level)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	isCached := c.byDigest[s.Digest] == s
	if isCached && library != nil && s.library == nil && c.byDigest[library.Digest] == library {
		if library.sharers == nil {
			library.sharers = map[*Source]bool{}
		}
		s.library, library.sharers[s], done.isShared = library, true, true
	}
	before := s.size()
	s.compiledFor(level).Store(done)
	if isCached {
		c.grow(s.size()-before, s)
	}
}

// compileThroughLibrary lets the functions of a library share one compilation, which is cached as the call of no function.
// It returns nil for any other script.
func (c *Cache) compileThroughLibrary(s *Source, level clustermap.Level) (library *Source, done *Compilation) {
	call, isFunction := strings.CutPrefix(s.Text, command.FunctionMark)
	name, code, _ := strings.Cut(call, "\n")
	if !isFunction || name == "" || level < clustermap.Level6 {
		return nil, nil
	}
	text := command.FunctionScript("", code)
	if library = c.ByText(text); library == nil {
		library = NewSource(text)
		c.Add(library)
	}
	program, _ := c.Compile(library, level)
	if program == nil {
		return nil, nil
	}
	return library, program.calling(name, call)
}

// Clear forgets every script.
func (c *Cache) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byDigest, c.byText, c.bytes = nil, nil, 0
}

// Size returns the number of scripts, and about the memory that they take.
func (c *Cache) Size() (scripts, bytes int) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.byDigest), c.bytes
}
