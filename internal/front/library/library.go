package library

import (
	"bytes"
	"cmp"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

const (
	// patience outlasts a failover of a shelf's partition.
	patience = 3 * time.Second
	// Each of these takes an event loop about 100 µs.
	longestPackedAtOnce, longestSearchedAtOnce = 8 << 10, 2 << 10

	// ErrShelfUnavailable says that it is not known whether a script has been loaded.
	ErrShelfUnavailable command.Error = "TRYAGAIN the partition that keeps this script or function is unavailable; nothing was run"
)

// A Library is one process's way to the cluster's scripts. It is safe for concurrent use.
type Library struct {
	Cache *script.Cache
	// Do runs a command on the primary of its key. An error reply is an error.
	Do func(ctx context.Context, args ...[]byte) (resp.Value, error)
	// Announce has every node that it can reach call Hear. It is nil at a gateway.
	Announce func(ctx context.Context, news []byte)
	// Refer is Announce for the primary of a key, unless that is this node.
	Refer func(ctx context.Context, key, news []byte)
	// Dating returns that of a request ID for a key.
	Dating func(key []byte) requestid.Dating

	catalogReader catalogReader
	draws         draws
	echoes        echoes
	flushCount    flushCount
	flushes       atomic.Int32 // under way
	// leaseEnds is nil at a node. See cacheLease.
	leaseEnds atomic.Pointer[time.Time]
	// clearings counts those of the cache.
	clearing  sync.Mutex
	clearings atomic.Uint64
}

func (l *Library) atGateway() bool { return l.Announce == nil }

// Hear takes a packed script that has been loaded, a draw, a change of libraries, or nothing after a flush.
func (l *Library) Hear(ctx context.Context, news []byte) {
	switch {
	case len(news) == 0:
		l.clearCache()
		l.flushCount.tellGateways(ctx)
	case news[0] == drawMark:
		in := wire.NewReader(news[1:])
		l.draws.add(draw{in.Uint(), in.Uint()})
	case news[0] == echoMark:
		l.echoes.expect(string(news[1:]))
	default:
		l.hearOfLoad(ctx, news)
	}
}

// A Finding is what a command that runs a script had to wait for.
type Finding struct {
	digest command.Digest
	source *script.Source // nil if the cluster does not know the script
	// key is the first that a script uses, if it declares none and draws by seed.
	key  []byte
	seed uint64
	// roams says that the slot of that key may change with the time, so that a gateway must run the script itself.
	roams bool
	err   error
}

// A Use says how a command has come.
type Use struct {
	InBlock bool
	// BlockKey is that block's first key, if it has one yet.
	BlockKey []byte
	// Seed is zero unless the block has a request ID. It is then the same for each retry, which must go to the same keys.
	Seed uint64
	// Shared is for a connection of Tallow's own client, whose other callers must not wait while a script is shelved.
	Shared bool
	// Resent is for a command that will be [command.Call.Resent].
	Resent bool
	// Function is the script that Resolve has given the command, if that was FCALL.
	Function *script.Source
}

// Ready makes a command that runs a script fit to be routed, unless that takes a wait. It then returns
// what waits, and must be given the same command again with the finding. Until then found is nil.
// The error is command.ErrCrossSlot if the command has become one across slots.
func (l *Library) Ready(cmd *command.Command, use Use, found *Finding) (wait func(context.Context) *Finding, err error) {
	if found == nil || found.digest != cmd.ScriptDigest() { // the command that waited may have been refused meanwhile
		source := l.atHand(cmd, use)
		if source == nil || needsKey(cmd, source) || !use.Shared && !source.IsSearched() && len(source.Text) > longestSearchedAtOnce {
			return l.finder(cmd, use, source), nil
		}
		found = &Finding{source: source}
	}
	switch {
	case cmd.HasKey:
	case found.roams:
		cmd.RunScriptAcrossSlots(found.key)
		use.InBlock, err = true, command.ErrCrossSlot
	case found.key != nil && !l.atGateway() && use.Seed != 0 && use.BlockKey != nil && !command.SameSlot(found.key, use.BlockKey):
		cmd.Strand(use.BlockKey)
	case found.key != nil:
		cmd.RunScriptAt(found.key, found.seed)
	}
	cmd.ScriptMayPublish = found.source != nil && cmd.IsWritingScript() && !use.Shared && found.source.MayPublish()
	switch {
	case found.source == nil: // the partition may still have the reply to an earlier attempt
	case !cmd.Spec.Is(command.NamesScript) && cmd.RequestID != nil && !use.InBlock && (use.Resent || !cmd.IsWritingScript()):
		// It keeps its text, or it would get the stored NOSCRIPT of an EVALSHA with that ID.
	case !l.atGateway():
		cmd.SetScript(found.source.Packed, true)
	case use.InBlock: // which may reach its nodes as a payload
		cmd.SetScript([]byte(found.source.Text), false)
	}
	return nil, cmp.Or(found.err, err)
}

func (l *Library) atHand(cmd *command.Command, use Use) *script.Source {
	if use.Function != nil {
		return use.Function
	}
	if isLeftToNode := cmd.HasKey && !use.InBlock; !isLeftToNode && l.mayHaveMissedFlush() {
		return nil
	}
	if cmd.Spec.Is(command.NamesScript) {
		return l.Cache.ByDigest(cmd.ScriptDigest())
	}
	source := l.Cache.ByText(cmd.Args[1])
	if source == nil && use.Shared && len(cmd.Args[1]) <= longestPackedAtOnce {
		source = script.NewSource(cmd.Args[1])
		l.Cache.Add(source)
	}
	return source
}

// finder copies the command, whose arguments are in its connection's buffer.
func (l *Library) finder(original *command.Command, use Use, known *script.Source) func(context.Context) *Finding {
	cmd := *original
	if original.HasKey {
		cmd.Args = [][]byte{nil, bytes.Clone(original.Args[1])}
	} else {
		cmd.Args = cloneAll(original.Args)
	}
	return func(ctx context.Context) *Finding {
		found := &Finding{digest: cmd.ScriptDigest(), source: known}
		if known == nil {
			found.source, found.err = l.find(ctx, &cmd, use)
		}
		if found.source != nil && !use.Shared {
			found.source.MayPublish() // so that the event loop need not search
		}
		if found.source != nil && needsKey(&cmd, found.source) {
			found.key, found.seed, found.roams = l.route(ctx, found.source, cmd.Args[3:], use)
		}
		return found
	}
}

func cloneAll(args [][]byte) (clones [][]byte) {
	for _, arg := range args {
		clones = append(clones, bytes.Clone(arg))
	}
	return clones
}

func (l *Library) find(ctx context.Context, cmd *command.Command, use Use) (source *script.Source, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	add := l.cacher()
	if cmd.Spec.Is(command.NamesScript) {
		source, err = l.fetch(ctx, cmd.ScriptDigest())
	} else if source = script.NewSource(cmd.Args[1]); !use.Shared {
		l.share(ctx, source)
	}
	add(source)
	return source, err
}

// share shelves a script that is about to run, since its client may take it to be known for all keys.
// If that fails, the client gets NOSCRIPT once from each other node, and sends the text again.
func (l *Library) share(ctx context.Context, source *script.Source) {
	if _, failure := l.Cache.Compile(source, clustermap.NewestLevel); failure == "" {
		ctx, cancel := context.WithTimeout(ctx, patience/3)
		defer cancel()
		_, _ = l.change(ctx, nil, source.Digest.ShelfKey(), []byte("CACHE"), source.Packed)
	}
}

// fetch returns nil for a script that is not on its shelf.
func (l *Library) fetch(ctx context.Context, digest command.Digest) (*script.Source, error) {
	packed, err := l.Do(ctx, []byte("SHELVED"), digest.ShelfKey(), digest[:])
	if cached := l.Cache.ByDigest(digest); cached != nil && bytes.Equal(cached.Packed, packed.Bytes) {
		return cached, nil // so that each of many callers need not hold a copy
	}
	return script.Unpack(packed.Bytes), asReply(err)
}

// asReply invites a retry unless the cluster has refused for good. Every use of a shelf may be repeated.
func asReply(err error) error {
	if err == nil {
		return nil
	}
	if code, _, _ := strings.Cut(err.Error(), " "); code == "ERR" || code == "OOM" || clustermap.IsForAnotherCluster(err.Error()) {
		return command.Error(err.Error())
	}
	return ErrShelfUnavailable
}
