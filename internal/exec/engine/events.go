package engine

import (
	"encoding/binary"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file tells of changes, by keyspace notifications and in the outbox of the feeds. Both are part of the Tx.
// So every replica makes the same, and whatever is rolled back or never run tells nothing: a vote, a provisional pop or a retry.

const errFeedIsReadOnly command.Error = "ERR this key belongs to a feed, and takes no writes but those of consumer groups"

// eventBuffers are working memory for one change.
type eventBuffers struct {
	feedIDs, change []byte
	effects         []values.Effects
}

// runTelling runs a write for runWrite, which has noted its keys' lifetimes.
func (x *execution) runTelling(cmd *command.Command, events *clustermap.Events) {
	isFed := false
	for i := range x.lifetimes {
		name := cmd.KeyAt(i)
		if feed.IsStreamOf(events, name) && !mayUseFeed(cmd, i) {
			x.out.Error(errFeedIsReadOnly)
			return
		}
		key := x.tx.Key(name)
		x.reap(key, name)
		key.TakeEffects()
		isFed = x.findFeeds(events, name, takesWrites) || isFed
	}
	mode, start := x.out.Mode, len(x.out.Body)
	if isFed { // a backup needs the reply too
		x.out.Mode = handler.Whole
	}
	x.runner.Run(&x.scope, cmd, &x.out)
	if x.out.Mode = mode; x.out.OverLimit() { // it is about to be undone
		return
	}
	if cmd.Spec.Is(command.PerPartition) && !resp.IsError(x.out.Body[start:]) {
		x.addGap(events, feed.Flushed)
	}
	x.takeEffects(cmd)
	for i, before := range x.lifetimes {
		name, effects := cmd.KeyAt(i), x.effects[i]
		key := x.tx.Key(name)
		exists := key.Type() != values.TypeNone
		isUnseen := before == absent && !exists
		switch {
		case effects == 0 || x.isOwnKey(name):
		case effects&values.ExpiredAtOnce != 0 && !isUnseen:
			x.tellExpiry(events, name, key.EarlyExpiry(), x.requestID())
		case effects&values.ExpiredAtOnce != 0 && x.scope.Level() >= sinceLateTimersFire: // of which Valkey sends no notification
			x.feedExpiry(events, name, key.EarlyExpiry(), x.requestID())
		case !isUnseen:
			if events.Notify.Tells(clustermap.NotifyGeneric) {
				x.notify(events, genericEvent(cmd, i, effects, exists), name)
			}
			if isFed && effects&values.Changed != 0 && (len(x.lifetimes) == 1 || x.findFeeds(events, name, takesWrites)) {
				x.addChange(events, &feed.Record{
					Op: feed.Op(cmd.Spec.Opcode), Version: key.ChangeVersion(), ID: x.requestID(), Key: name, Args: argumentsFor(cmd, i), Reply: x.out.Body[start:],
				})
			}
		}
	}
}

// takeEffects gives each key's to one of its mentions. If those have values, that is the last, whose value has stayed.
func (x *execution) takeEffects(cmd *command.Command) {
	count, lastCounts := len(x.lifetimes), cmd.Spec.Keys.Step > 1 && x.scope.Level() >= sinceLastMentionsAreFed
	x.effects = values.Grow(x.tx, x.effects[:0], count)[:count]
	for i := range count {
		if lastCounts {
			i = count - 1 - i
		}
		x.effects[i] = x.tx.Key(cmd.KeyAt(i)).TakeEffects()
	}
}

func (x *execution) isOwnKey(name []byte) bool {
	return feed.IsOwnKey(name) || x.call.Step != nil && x.scope.Level() >= sinceOldScratchIsHidden && feed.IsOldScratchKey(name)
}

func takesWrites(f *clustermap.Feed) bool { return !f.OnlyExpired }

var groupCommands = map[string]bool{"xgroup": true, "xreadgroup": true, "xack": true, "xclaim": true, "xautoclaim": true}

func mayUseFeed(cmd *command.Command, key int) bool {
	return cmd.Spec == command.FeedPut || cmd.Spec == command.FeedDrop || cmd.Spec == command.FeedTrim || groupCommands[cmd.Spec.Name] || cmd.AccessAt(key) == command.ReadAccess && !cmd.Spec.IsOwn()
}

// argumentsFor returns those that a key's record shows. A command that treats each key alike shows only that key's, and MSETEX
// its options too, or its records would grow with the square of its length.
func argumentsFor(cmd *command.Command, key int) [][]byte {
	keys, args := &cmd.Spec.Keys, cmd.Args
	switch {
	case cmd.Spec == command.FillKey:
		return nil
	case cmd.KeyCount() == 1 || keys.Step == 1 && !cmd.Spec.Is(command.DeletesKeys):
		return args[1:]
	case keys.CountAt == 0:
		return args[1+key*keys.Step:][:keys.Step]
	}
	return append([][]byte{[]byte("1"), args[2+2*key], args[3+2*key]}, args[2+2*cmd.KeyCount():]...)
}

// genericEvent returns Valkey's name for what a command has done to one of its keys, or "" if that is of another class.
func genericEvent(cmd *command.Command, key int, effects values.Effects, exists bool) string {
	switch {
	case cmd.Spec.Is(command.Renames):
		return [...]string{"rename_from", "rename_to"}[key]
	case !exists:
		return "del"
	case effects&values.GivenExpiry != 0:
		return "expire"
	case effects&values.Persisted != 0:
		return "persist"
	case effects&values.CopiedTo != 0:
		return "copy_to"
	}
	return ""
}

func (x *execution) notify(events *clustermap.Events, event string, name []byte) {
	if event != "" && events.Notify&clustermap.NotifyKeyspace != 0 {
		x.tx.Notify(command.KeyspacePrefix+string(name), []byte(event))
	}
	if event != "" && events.Notify&clustermap.NotifyKeyevent != 0 {
		x.tx.Notify("__keyevent@0__:"+event, name)
	}
}

// reap precedes whatever may replace or remove an expired key.
func (x *execution) reap(key *values.Key, name []byte) {
	if expiry, isTold := key.Reap(); isTold {
		x.tellExpiry(x.partition.Events(), name, expiry, nil)
	}
}

func (x *execution) tellExpiry(events *clustermap.Events, name []byte, expiry values.Expiry, requestID []byte) {
	x.feedExpiry(events, name, expiry, requestID)
	if events.Notify.Tells(clustermap.NotifyExpired) && expiry.IsAfter(events.NotifySince) {
		x.notify(events, "expired", name)
	}
}

func (x *execution) feedExpiry(events *clustermap.Events, name []byte, expiry values.Expiry, requestID []byte) {
	if x.findFeeds(events, name, func(f *clustermap.Feed) bool { return expiry.IsAfter(f.Since) }) {
		value := resp.AppendNull(nil)
		if expiry.HasValue {
			value = resp.AppendBulk(nil, expiry.Value)
		}
		x.addChange(events, &feed.Record{Op: feed.Expired, Version: x.tx.Version(), ID: requestID, Key: name, Args: [][]byte{name}, Reply: value})
	}
}

// requestID returns the client's for the call, or for the block or pop that it finishes.
func (x *execution) requestID() []byte {
	id := x.call.RequestID
	if x.finishing != nil {
		id = command.RequestIDOf(x.finishing.Payload)
	}
	if _, origin := requestid.CutOrigin(id); origin != nil {
		return origin
	}
	return id
}

// findFeeds chooses those that the next change is for, and reports whether there are any.
func (x *execution) findFeeds(events *clustermap.Events, name []byte, takes func(*clustermap.Feed) bool) bool {
	x.feedIDs = x.feedIDs[:0]
	for i := range events.Feeds {
		if f := &events.Feeds[i]; takes(f) && f.Matches(name) {
			x.feedIDs = binary.AppendUvarint(x.feedIDs, f.ID)
		}
	}
	return len(x.feedIDs) > 0
}

// addChange never waits for room. A gap stands for the change if the entry has used up its allowance, or the outbox is full (F2).
func (x *execution) addChange(events *clustermap.Events, record *feed.Record) {
	switch {
	case !x.tx.ReserveInOutbox(len(x.feedIDs) + record.Size()):
		x.addGapFor(x.ungapped(), feed.Overflown)
	case x.tx.OutboxBytes() >= feed.OutboxLimit(events):
		x.shedOutbox(events)
	default:
		x.change = record.Append(feed.StartChange(x.change[:0], x.entry.Time, x.feedIDs))
		x.tx.AddToOutbox(x.change)
		x.change = buffers.Recycle(x.change, maxIdleReplyBytes)
	}
}

func (x *execution) shedOutbox(events *clustermap.Events) {
	x.tx.EmptyOutbox()
	x.addGap(events, feed.Overflown)
}

// addGap gives one to every feed.
func (x *execution) addGap(events *clustermap.Events, cause feed.Cause) {
	var all []byte
	for _, f := range events.Feeds {
		all = binary.AppendUvarint(all, f.ID)
	}
	x.addGapFor(all, cause)
}

func (x *execution) addGapFor(feedIDs []byte, cause feed.Cause) {
	if len(feedIDs) > 0 {
		x.tx.AddToOutbox(cause.Record().Append(feed.StartChange(nil, x.entry.Time, feedIDs)))
	}
}

// ungapped returns those of the next change's feeds that have had no gap for the entry's allowance.
func (x *execution) ungapped() (feedIDs []byte) {
	for in := wire.NewReader(x.feedIDs); in.Len() > 0; {
		if id := in.Uint(); x.tx.NoteGap(id) {
			feedIDs = binary.AppendUvarint(feedIDs, id)
		}
	}
	return feedIDs
}

// takeUpEvents follows an entry of settings, which every generation starts with.
func (x *execution) takeUpEvents() {
	settings := *x.tx.Settings()
	last, _ := x.partition.Settings().Events.Unpack() // both were checked as they were parsed
	next, _ := settings.Events.Unpack()
	next.Succeed(last, x.tx.OwnTime())
	settings.Events = next.Pack()
	x.tx.SetSettings(settings)
	if len(next.Feeds) == 0 {
		x.tx.EmptyOutbox()
	}
	var added []byte
	for _, f := range next.Feeds {
		if last.Feed(f.ID) == nil {
			added = binary.AppendUvarint(added, f.ID)
		}
	}
	if next.Revision != 0 && x.tx.Generation() > x.partition.Applied().Epoch.Generation() {
		x.tx.StartEra()
		x.addGap(next, feed.Recovered)
	}
	if added != nil {
		x.tx.AddToOutbox(append(feed.StartChange(nil, x.entry.Time, added), feed.Start...))
	}
}

// applyDelivery forgets the changes that every stream has, or else all of them (F7).
func (x *execution) applyDelivery() error {
	offset, err := call.DeliveredOffset(x.call.Payload)
	if events := x.partition.Events(); offset == feed.ShedAll && events != nil {
		x.shedOutbox(events)
	} else {
		x.tx.TrimOutbox(offset)
	}
	return err
}
