package driver

import (
	"context"
	"sync"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/luatext"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A script's messages are sent after its commit, and a plain one at once. A node can't order the two
// without holding up all who share the connection, so a pipeline waits between them itself.

// A publishing says whether a command may publish.
type publishing uint8

const (
	noMessage publishing = iota
	plainMessage
	// These are scripts that may write, and so may publish, depending on their text.
	byScriptText
	byScriptDigest
	// byFunction is taken to publish, since its library may change at any time.
	byFunction
)

func (e *encoder) notePublishing(c *command.Command) {
	switch {
	case c.Spec.Is(command.Publishes):
		e.publishing = plainMessage
	case c.IsWritingScript() && c.Spec.CallsFunction():
		e.publishing = byFunction
	case c.IsWritingScript() && c.Spec.Is(command.NamesScript):
		e.publishing, e.script = byScriptDigest, c.Args[1]
	case c.IsWritingScript():
		e.publishing, e.script = byScriptText, c.Args[1]
	}
}

// publishers describes a pipeline's unanswered commands that may publish: plain ones, or else scripts of one slot.
type publishers struct {
	any, plain bool
	slot       clustermap.Slot
	// unshown has the scripts that the cluster has not shown to this pipeline. Those may publish.
	unshown map[xxh3.Uint128]bool
}

// mustWait takes the pipeline's next request, and reports whether the earlier ones must end first.
func (a *publishers) mustWait(ctx context.Context, c *Client, r *request) bool {
	isPlain := r.publishing == plainMessage
	if r.publishing == noMessage || !isPlain && !a.mayPublish(ctx, c, r) {
		return false
	}
	waits := a.any && (a.plain != isPlain || !a.plain && a.slot != r.slot)
	a.any, a.plain, a.slot = true, isPlain, r.slot
	return waits
}

func (a *publishers) mayPublish(ctx context.Context, c *Client, r *request) bool {
	if r.publishing == byFunction {
		return true
	}
	name, text := xxh3.Hash128(r.script), r.script
	if may, known := c.searched.get(name); known || a.unshown[name] {
		return may || !known
	}
	if r.publishing == byScriptDigest {
		reply, err := c.Do(ctx, "SCRIPT", "SHOW", r.script)
		shown, _ := resp.ParseValue(reply)
		if text = shown.Bytes; err != nil {
			a.unshown[name] = true
			return true
		}
	}
	may := luatext.MayPublish(string(text))
	c.searched.set(name, may)
	return may
}

// searchedScripts says of some texts and digests whether their scripts may publish.
type searchedScripts struct {
	mu  sync.Mutex
	may map[xxh3.Uint128]bool
}

func (s *searchedScripts) get(name xxh3.Uint128) (may, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	may, known = s.may[name]
	return may, known
}

func (s *searchedScripts) set(name xxh3.Uint128, may bool) {
	const most = 4096
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.may == nil || len(s.may) == most {
		s.may = map[xxh3.Uint128]bool{}
	}
	s.may[name] = may
}
