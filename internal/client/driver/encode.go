package driver

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

var (
	errWatchWithoutBlock = errors.New("tallow: Watch guards a block; use Multi, or IfVersion for one command")
	errVersionOnBlock    = errors.New("tallow: IfVersion guards one command; use Watch for a block")
	errWrappedTwice      = errors.New("tallow: the command already starts with ONCE or IFVERSION")
)

const errCrossSlot = Error(command.ErrCrossSlot)

// wrapperArguments is how many the client may add to a command.
const wrapperArguments = 4

var errRequestTooLarge = Error(fmt.Sprintf("ERR a command may have %d arguments and about %d bytes at most", resp.MaxArguments-wrapperArguments, resp.MaxRequestBytes))

// An encoder holds a request in wire form, and the memory that it took to get there.
type encoder struct {
	wire    []byte
	id      []byte // the request ID, if there is one
	key     []byte // the first key of a block, or of a command with a request ID
	args    [][]byte
	scratch []byte // holds the arguments that did not come as bytes
	taking  command.Taking
	// publishing says whether a lone command may publish. If that depends on a script, script has its text or digest.
	publishing publishing
	script     []byte
	// changesSettings is [command.Command.ChangesSettings] of a lone command.
	changesSettings bool
}

func (e *encoder) emptied() encoder {
	clear(e.args)
	return encoder{wire: e.wire[:0], id: e.id[:0], key: e.key[:0], args: e.args[:0], scratch: e.scratch[:0]}
}

// encodeCommand makes r one command, or else sets r.blocking.
func (c *Caller) encodeCommand(r *request, args []any) error {
	parsed, err := r.parse(args)
	if (err == nil || errors.Is(err, errCrossSlot)) && c.waitsFor(&parsed) {
		r.blocking, err = c.blockingCommand(parsed)
		return err
	}
	if err != nil {
		return err
	}
	return c.encodeParsed(r, parsed, c.slotOf(&parsed))
}

// slotOf returns where a command goes.
func (c *Caller) slotOf(parsed *command.Command) clustermap.Slot {
	if parsed.HasKey {
		return clustermap.SlotOf(parsed.Key)
	}
	if parsed.Spec.Is(command.Publishes) {
		return clustermap.SlotOf(parsed.Args[1])
	}
	return c.home
}

func (c *Caller) encodeParsed(r *request, parsed command.Command, slot clustermap.Slot) error {
	switch {
	case len(c.watches) > 0:
		return errWatchWithoutBlock
	case parsed.Spec.Is(command.Local) && !parsed.Spec.Is(command.Stateless):
		return Error("ERR '" + parsed.Spec.Name + "' would change a connection that other requests share")
	case c.hasID && parsed.RequestID != nil || c.ifVersion && parsed.HasVersion:
		return errWrappedTwice
	}
	if c.ifVersion {
		parsed.Version, parsed.HasVersion = c.version, true
	}
	r.slot, r.origin, r.inPieces = slot, c.origin, c.inPieces
	r.note(&parsed)
	r.notePublishing(&parsed)
	if r.isWrite() {
		c.identify(r, &parsed)
	}
	if r.changesSettings = parsed.ChangesSettings(); r.changesSettings {
		r.access = max(r.access, logged)
	}
	if r.taking.Takes && r.isPlainWrite() && parsed.SourceCount() == 1 { // a retry is owed its stored reply, whatever the key now holds
		r.ifAbsent = parsed.ReplyIfAbsent()
	}
	if c.stream != noStream && !r.isWrite() && !c.client.options.NoRequestIDs && parsed.Spec.Is(command.Brief) {
		r.pinning = pinnable
	}
	r.appendCommand(&parsed)
	return nil
}

// encodeBlock makes r a MULTI block, or else returns the commands of one that spans slots. Whether it needs
// a request ID depends on all its commands, and the ID goes on the first, so they are parsed before any is written.
func (c *Caller) encodeBlock(r *request, commands []Command) (acrossSlots []command.Command, err error) {
	if c.ifVersion {
		return nil, errVersionOnBlock
	}
	r.slot, r.origin, r.inPieces, r.guarded = c.home, c.origin, c.inPieces, len(c.watches) > 0
	block, spansSlots, err := r.parseBlock(slices.Concat(c.watches, commands))
	switch {
	case err != nil:
		return nil, err
	case spansSlots && c.client.options.RedisCluster:
		return nil, errCrossSlot
	case spansSlots:
		return block, nil
	}
	if r.isWrite() {
		first := slices.IndexFunc(block, func(c command.Command) bool { return !isWatch(c.Spec) })
		if c.hasID && block[first].RequestID != nil {
			return nil, errWrappedTwice
		}
		block = c.scopeBlock(r, block, first)
		c.identify(r, &block[first])
	}
	r.appendWords("MULTI")
	for i := range block {
		r.appendCommand(&block[i])
	}
	r.appendWords("EXEC")
	return nil, nil
}

func (r *request) parseBlock(commands []Command) (block []command.Command, spansSlots bool, err error) {
	block = make([]command.Command, len(commands))
	for i, args := range commands {
		block[i], err = r.parse(args)
		if errors.Is(err, errCrossSlot) && coordinator.Supports(block[i].Spec) {
			spansSlots = true
		} else if err != nil {
			return nil, false, err
		}
		if spec := block[i].Spec; !spec.RunsInBlocks() && !isWatch(spec) {
			return nil, false, Error("ERR '" + spec.Name + "' is not allowed inside a MULTI block")
		}
		spansSlots = spansSlots || !r.joinSlot(&block[i])
		r.note(&block[i])
	}
	return block, spansSlots, nil
}

func isWatch(spec *command.Spec) bool { return spec.Is(command.CarriesWatch) }

// identify gives a write's first command its request ID: its own, the Caller's, or a fresh one.
func (c *Caller) identify(r *request, first *command.Command) {
	switch {
	case first.RequestID != nil:
		r.id, r.idKind = append(r.id, first.RequestID...), callersID
	case c.hasID:
		r.id, r.idKind = append(r.id, c.id...), callersID
		first.RequestID = []byte(c.id)
	case first.HasKey && (!c.client.options.NoRequestIDs || c.client.needsOwnID(r)):
		r.key = append(r.key[:0], first.Key...)
		r.makeID(c.client.ids, c.client.clock.estimate(r.submitted))
		first.RequestID = r.id
	}
	if r.idKind == callersID {
		r.coordinator = c.client
	}
	if r.idKind == callersID && first.HasKey {
		r.key = append(r.key[:0], first.Key...)
	}
}

// note takes in what a command means for retries.
func (r *request) note(c *command.Command) {
	switch {
	case c.Changes():
		r.access = changesKeys
	case c.Writes():
		r.access = max(r.access, logged)
	case c.HasKey && c.Spec.Is(command.Read):
		r.access = max(r.access, readsKey)
	}
	r.keys += c.KeyCount()
	r.feedsCopy = c.Spec.Is(command.FeedsCopies)
	r.taking.Add(c)
	r.staging.Add(c)
	r.lengthy = r.lengthy || c.MayStream() || r.taking.Takes
}

// joinSlot routes a block by one more of its commands, before that is noted, and reports whether that fits the others.
func (r *request) joinSlot(c *command.Command) bool {
	if !c.HasKey {
		return true
	}
	slot := clustermap.SlotOf(c.Key)
	if r.keys == 0 {
		r.slot, r.key = slot, append(r.key, c.Key...)
	}
	return r.slot == slot
}

func (r *request) appendWords(words ...string) {
	r.commands++
	r.wire = resp.AppendCommand(r.wire, words...)
}

func (r *request) appendCommand(c *command.Command) {
	r.commands++
	count := len(c.Args)
	if c.RequestID != nil {
		count += 2
	}
	if c.IDWatch != 0 {
		count += 2
	}
	if c.HasVersion {
		count += 2
	}
	if c.Strict {
		count++
	}
	r.wire = resp.AppendCommandHeader(r.wire, count)
	if c.RequestID != nil {
		r.wire = resp.AppendArgument(resp.AppendArgument(r.wire, "ONCE"), c.RequestID)
	}
	if c.IDWatch != 0 {
		r.wire = resp.AppendArgument(resp.AppendArgument(r.wire, "IFWATCHED"), strconv.FormatUint(c.IDWatch, 10))
	}
	if c.HasVersion {
		r.wire = resp.AppendArgument(resp.AppendArgument(r.wire, "IFVERSION"), strconv.FormatUint(c.Version, 10))
	}
	if c.Strict {
		r.wire = resp.AppendArgument(r.wire, "STRICT")
	}
	for _, arg := range c.Args {
		r.wire = resp.AppendArgument(r.wire, arg)
	}
}

// parse checks a command as a node would. Past the protocol's limits a node closes
// the connection, which others share, so such a command must never be sent.
func (e *encoder) parse(args []any) (command.Command, error) {
	flat, err := e.flatten(args)
	if err != nil {
		return command.Command{}, err
	}
	if err := checkLimits(flat); err != nil {
		return command.Command{}, err
	}
	parsed, err := command.Parse(flat)
	switch {
	case err != nil:
		return parsed, Error(err.Error())
	case parsed.Spec.Is(command.PerPartition):
		return parsed, Error("ERR '" + parsed.Spec.Name + "' spans the cluster; use Client.Scan, DBSize, RandomKey or FlushAll")
	}
	return parsed, nil
}

func checkLimits(args [][]byte) error {
	const wrapperBytes, framingBytes = 512, len("$33554432\r\n\r\n")
	size := wrapperBytes
	for _, arg := range args {
		size += len(arg) + framingBytes
	}
	if len(args)+wrapperArguments > resp.MaxArguments || size > resp.MaxRequestBytes {
		return errRequestTooLarge
	}
	return nil
}

// flatten turns a Command into bytes, which stay valid until the encoder is emptied.
func (e *encoder) flatten(args []any) ([][]byte, error) {
	start := len(e.args)
	for _, arg := range args {
		switch arg := arg.(type) {
		case string:
			e.keep(append(e.scratch, arg...))
		case []byte:
			e.args = append(e.args, arg)
		case [][]byte:
			e.args = append(e.args, arg...)
		case []string:
			for _, text := range arg {
				e.keep(append(e.scratch, text...))
			}
		case int:
			e.keep(strconv.AppendInt(e.scratch, int64(arg), 10))
		case float64:
			e.keep(resp.FormatDouble(e.scratch, arg))
		default:
			if err := e.keepByKind(reflect.ValueOf(arg)); err != nil {
				return nil, err
			}
		}
	}
	return e.args[start:], nil
}

// keepByKind adds an argument of a sized or named type, such as int64 or a PlayerID.
func (e *encoder) keepByKind(value reflect.Value) error {
	switch {
	case value.IsValid() && value.Type() == reflect.TypeFor[time.Duration]():
		return errors.New("tallow: a time.Duration is not an argument; pass seconds or milliseconds")
	case value.CanInt():
		e.keep(strconv.AppendInt(e.scratch, value.Int(), 10))
	case value.CanUint():
		e.keep(strconv.AppendUint(e.scratch, value.Uint(), 10))
	case value.CanFloat():
		e.keep(strconv.AppendFloat(e.scratch, value.Float(), 'g', -1, value.Type().Bits()))
	case value.Kind() == reflect.String:
		e.keep(append(e.scratch, value.String()...))
	default:
		return fmt.Errorf("tallow: an argument must be text or a number, not %s", value.Kind())
	}
	return nil
}

// keep adds as an argument what has just been appended to scratch.
func (e *encoder) keep(scratch []byte) {
	if scratch == nil {
		scratch = []byte{} // to command.Parse, nil means no request ID
	}
	e.args, e.scratch = append(e.args, scratch[len(e.scratch):]), scratch
}
