package library

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

// A subcommand takes between least and most arguments, and returns its neutral reply.
type subcommand struct {
	least, most int
	run         func(a answerer, ctx context.Context, args [][]byte) ([]byte, error)
}

type answerer struct {
	*Library
	reserve func(bytes int) error
}

var scriptSubcommands = map[string]subcommand{
	"load":   {1, 3, answerer.load},
	"exists": {1, resp.MaxArguments, answerer.exists},
	"show":   {1, 1, answerer.show},
	"flush":  {0, 1, answerer.flush},
	"kill":   {0, 0, refusal("NOTBUSY No scripts in execution right now.")},
	"debug":  {1, 2, refusal("ERR Tallow has no debugger for scripts")},
	"help": {0, 0, helpText(
		"SCRIPT <subcommand> [<arg> ...]. Each acts on the whole cluster. Subcommands are:",
		"LOAD <script>", "    Keep a script until FLUSH, and return its SHA1.",
		"EXISTS <sha1> [<sha1> ...]", "    Tell which scripts are known.",
		"SHOW <sha1>", "    Return a script's text.",
		"FLUSH [ASYNC|SYNC]", "    Forget all scripts.",
		"KILL", "    Reply NOTBUSY: a script that runs too long stops by itself.",
	)},
}

func refusal(reply command.Error) func(answerer, context.Context, [][]byte) ([]byte, error) {
	return func(answerer, context.Context, [][]byte) ([]byte, error) { return nil, reply }
}

// Answerer returns what answers SCRIPT or FUNCTION, which may block. It has copied the arguments.
// Reserve is asked for the memory of a long reply, before that is built.
func (l *Library) Answerer(args [][]byte, reserve func(bytes int) error) func(context.Context) ([]byte, error) {
	args = cloneAll(args)
	return func(ctx context.Context) ([]byte, error) {
		family, name, subcommands := strings.ToLower(string(args[0])), strings.ToLower(string(args[1])), scriptSubcommands
		if family == "function" {
			subcommands = functionSubcommands
		}
		sub, known := subcommands[name]
		if !known {
			return nil, command.Error("ERR unknown subcommand " + command.Quote(args[1]) + ". Try " + strings.ToUpper(family) + " HELP.")
		}
		if count := len(args) - 2; count < sub.least || count > sub.most {
			return nil, command.WrongArity(family + "|" + name)
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return sub.run(answerer{l, reserve}, ctx, args[2:])
	}
}

var errLoadArity = command.WrongArity("script|load")

func (l *Library) load(ctx context.Context, args [][]byte) ([]byte, error) {
	text := args[0]
	var id []byte
	if len(args) == 3 {
		if id = args[2]; !command.IsWord(args[1], "once") || l.atGateway() {
			return nil, errLoadArity
		}
	}
	if len(args) == 2 {
		digest, ok := command.ParseDigest(text)
		if !ok || !command.IsWord(args[1], onlyCaches) || l.atGateway() {
			return nil, errLoadArity
		}
		return resp.AppendOK(nil), l.fillCaches(ctx, digest)
	}
	if len(text) > command.MaxScriptBytes {
		return nil, command.ErrScriptTooLong
	}
	source := l.Cache.ByText(text)
	if source == nil {
		source = script.NewSource(text)
	}
	add := l.cacher()
	if err := l.keep(ctx, id, source); err != nil {
		return nil, changeFailure(err, errLoadInDoubt)
	}
	if id == nil { // or this may be a late copy, which has got the stored reply
		add(source)
	}
	return resp.AppendBulk(nil, source.Digest[:]), nil
}

// changeFailure passes a refusal on. After any other error the change may yet reach its shelf.
func changeFailure(err error, inDoubt command.Error) error {
	if reply := asReply(err); !errors.Is(reply, ErrShelfUnavailable) || command.Error(err.Error()).Refusal().InvitesRetry() {
		return reply
	}
	return inDoubt
}

// keep also fills the nodes' caches, so that they need not ask the shelf while its partition fails over.
func (l *Library) keep(ctx context.Context, id []byte, source *script.Source) error {
	if _, failure := l.Cache.Compile(source, clustermap.NewestLevel); failure != "" {
		return failure
	}
	isNew, err := l.change(ctx, id, source.Digest.ShelfKey(), []byte("KEEP"), source.Packed)
	switch {
	case err != nil && strings.HasPrefix(err.Error(), "NOPERM "): // a gateway with a restricted user must leave it to a node
		_, err = l.Do(ctx, []byte("SCRIPT"), []byte("LOAD"), []byte(source.Text), []byte("ONCE"), ids.Append(nil, l.Dating(source.Digest.ShelfKey())))
	case isNew.Int != 1:
	case l.atGateway(): // a node whose cache stays empty asks the shelf
		ctx, cancel := context.WithTimeout(ctx, patience/3)
		defer cancel()
		_, _ = l.Do(ctx, []byte("SCRIPT"), []byte("LOAD"), source.Digest[:], []byte(onlyCaches))
	default:
		l.Announce(ctx, source.Packed)
	}
	return err
}

// fillCaches does nothing if the script is no longer on its shelf.
func (l *Library) fillCaches(ctx context.Context, digest command.Digest) error {
	source, err := l.fetch(ctx, digest)
	if source != nil {
		l.Announce(ctx, source.Packed)
	}
	return err
}

// known asks the shelf at a gateway, whose cache may have a script that was only run there.
func (l *Library) known(ctx context.Context, name []byte) (*script.Source, error) {
	digest, ok := command.ParseDigest(name)
	if source := l.Cache.ByDigest(digest); !ok || source != nil && !l.atGateway() {
		return source, nil
	}
	return l.fetch(ctx, digest)
}

func (l *Library) exists(ctx context.Context, names [][]byte) ([]byte, error) {
	reply := resp.AppendArray(nil, len(names))
	for _, name := range names {
		switch source, err := l.known(ctx, name); {
		case err != nil:
			return nil, err
		case source == nil:
			reply = resp.AppendInt(reply, 0)
		default:
			reply = resp.AppendInt(reply, 1)
		}
	}
	return reply, nil
}

func (a answerer) show(ctx context.Context, args [][]byte) ([]byte, error) {
	source, err := a.known(ctx, args[0])
	if source == nil {
		return nil, cmp.Or[error](err, command.ErrNoScript)
	}
	if err := a.reserve(len(source.Text)); err != nil {
		return nil, err
	}
	return resp.AppendBulk(nil, source.Text), nil
}

// onlyCaches is the option of SCRIPT LOAD and SCRIPT FLUSH by which a gateway has a node update every node's cache, and no shelf.
const onlyCaches = "caches"

const (
	errBadFlushOption command.Error = "ERR SCRIPT FLUSH only support SYNC|ASYNC option"
	errFlushInDoubt   command.Error = "UNKNOWN some or all scripts may have been forgotten; send the command again: "
	errLoadInDoubt    command.Error = "UNKNOWN the partition that keeps this script did not answer, so it may or may not be loaded; send the command again"
)

// flush clears the shelves itself, at a gateway too. Left to a node that then pauses, it would erase the scripts loaded meanwhile.
func (l *Library) flush(ctx context.Context, args [][]byte) ([]byte, error) {
	var err error
	switch {
	case len(args) == 0 || command.IsWord(args[0], "sync") || command.IsWord(args[0], "async"):
		if err = l.clearShelves(ctx); err != nil && clustermap.IsForAnotherCluster(err.Error()) {
			return nil, asReply(err)
		}
	case !command.IsWord(args[0], onlyCaches):
		return nil, errBadFlushOption
	}
	if err = cmp.Or(err, l.clearCaches(ctx)); err != nil { // even if one shelf has refused, others may be empty
		return nil, errFlushInDoubt + command.Error(err.Error())
	}
	return resp.AppendOK(nil), nil
}

func (l *Library) clearShelves(ctx context.Context) error {
	var shelves errgroup.Group
	defer l.flushes.Add(-1)
	if l.flushes.Add(1) > 1 && !l.atGateway() { // each shelf takes a link, so only one flush may ask them all at once
		shelves.SetLimit(4)
	}
	for shelf := range command.ShelfCount {
		shelves.Go(func() error {
			_, err := l.change(ctx, nil, command.ShelfKey(shelf), []byte("CLEAR"))
			return err
		})
	}
	return shelves.Wait()
}

func (l *Library) clearCaches(ctx context.Context) error {
	defer l.clearCache()
	if !l.atGateway() {
		l.Announce(ctx, nil)
		return nil
	}
	_, err := l.Do(ctx, []byte("SCRIPT"), []byte("FLUSH"), []byte(onlyCaches))
	return err
}

func helpText(lines ...string) func(answerer, context.Context, [][]byte) ([]byte, error) {
	return func(answerer, context.Context, [][]byte) ([]byte, error) {
		reply := resp.AppendArray(nil, len(lines))
		for _, line := range lines {
			reply = resp.AppendStatus(reply, line)
		}
		return reply, nil
	}
}
