package importer

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/stream"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A stream is more than its elements. It is read as a series of the parts that XLOAD takes, in the same way from either side.

var streamKind = &kind{Type: values.TypeStream, write: "XLOAD", length: "XLEN", whole: "XRANGE - +"}

// A streamPart is some arguments of XLOAD. Times and counters are only copied, since a source may keep them moving or lack them.
type streamPart struct{ compared, copied []string }

// A streamReader walks one stream at one server.
type streamReader struct {
	name string
	// entries returns a page of them, from an ID on.
	entries func(from string) (resp.Value, error)
	now     func() time.Time
	do      func(args ...any) (resp.Value, error)
	err     error
	// skipsConsumers is for a replica's copy. A claim that finds nothing creates its consumer at the primary alone.
	skipsConsumers bool
}

// ask returns the zero Value once anything has failed.
func (r *streamReader) ask(args ...any) (reply resp.Value) {
	if r.err == nil {
		reply, r.err = r.do(args...)
	}
	return reply
}

// parts may yield nonsense once err is set.
func (r *streamReader) parts(yield func(streamPart) bool) {
	for entry := range r.paged(r.entries) {
		fields := entry[1].Elements
		part := []string{"ENTRY", entry[0].Text(), strconv.Itoa(len(fields) / 2)}
		for _, text := range fields {
			part = append(part, text.Text())
		}
		if !yield(streamPart{compared: part}) {
			return
		}
	}
	r.partsAfterEntries(yield)
}

func (r *streamReader) partsAfterEntries(yield func(streamPart) bool) {
	for _, group := range r.ask("XINFO", "GROUPS", r.name).Elements {
		if !r.groupParts(group, yield) {
			return
		}
	}
	info := r.ask("XINFO", "STREAM", r.name, "FULL", "COUNT", 1) // the short form has two entries, which may be too long together
	yield(streamPart{
		[]string{"STATE", info.Field("last-generated-id").Text()},
		[]string{cmp.Or(info.Field("max-deleted-entry-id").Text(), "0"), decimal(info.Field("entries-added").Int)},
	})
}

func (r *streamReader) groupParts(group resp.Value, yield func(streamPart) bool) (more bool) {
	name := group.Field("name").Text()
	read := numberOrUnknown(group.Field("entries-read"))
	if !yield(streamPart{[]string{"GROUP", name, group.Field("last-delivered-id").Text()}, []string{decimal(read)}}) {
		return false
	}
	for _, consumer := range r.ask("XINFO", "CONSUMERS", r.name, name).Elements {
		times := []string{r.timeBefore(consumer.Field("idle")), r.timeBefore(consumer.Field("inactive"))}
		if !r.skipsConsumers && !yield(streamPart{[]string{"CONSUMER", name, consumer.Field("name").Text()}, times}) {
			return false
		}
	}
	for delivery := range r.paged(func(from string) (resp.Value, error) {
		return r.do("XPENDING", r.name, name, from, "+", maxPageElements)
	}) {
		id, owner, idle, count := delivery[0], delivery[1], delivery[2], delivery[3]
		if !yield(streamPart{[]string{"PENDING", name, owner.Text(), id.Text()}, []string{r.timeBefore(idle), decimal(count.Int)}}) {
			return false
		}
	}
	return true
}

// paged yields the items of a range, each of which starts with its ID.
func (r *streamReader) paged(read func(from string) (resp.Value, error)) iter.Seq[[]resp.Value] {
	return func(yield func([]resp.Value) bool) {
		var page resp.Value
		for from := "-"; from != "" && r.err == nil; from = afterLast(page.Elements) {
			page, r.err = read(from)
			for _, item := range page.Elements {
				if !yield(item.Elements) {
					return
				}
			}
		}
	}
}

// afterLast returns where the next page of a range starts, or "" if there is none.
func afterLast(page []resp.Value) string {
	if len(page) == 0 {
		return ""
	}
	if last := page[len(page)-1].Elements[0].Text(); last != string(stream.MaxID.Append(nil)) {
		return "(" + last
	}
	return ""
}

func decimal(number int64) string { return strconv.FormatInt(number, 10) }

func numberOrUnknown(value resp.Value) int64 {
	if value.Kind != resp.Int {
		return stream.Unknown
	}
	return value.Int
}

// timeBefore turns an idle time into a moment by Tallow's clock.
func (r *streamReader) timeBefore(idle resp.Value) string {
	if numberOrUnknown(idle) == stream.Unknown {
		return decimal(stream.Unknown)
	}
	return decimal(r.now().UnixMilli() - idle.Int)
}

func (im *importer) sourceStream(ctx context.Context, key *sourceKey) *streamReader {
	entries := func(from string) (resp.Value, error) {
		key.cursor = from
		return key.fetch(ctx, key.nextRead)
	}
	return &streamReader{name: key.name, entries: entries, now: im.target.Now, do: func(args ...any) (resp.Value, error) {
		reply, err := key.source.Do(ctx, args...).Result()
		return valueOf(reply), streamError(sourceError(err))
	}}
}

// targetStream reads pages as large as the key's last, so it keeps step with a sourceStream that reads first.
func (im *importer) targetStream(ctx context.Context, key *sourceKey, name string) *streamReader {
	do := func(args ...any) (resp.Value, error) {
		reply, err := im.do(ctx, args)
		if err == nil && name != key.name { // it is a draft
			_, err = im.do(ctx, keepAlive(name))
		}
		if err != nil {
			return resp.Value{}, streamError(err)
		}
		return resp.ParseValue(reply)
	}
	entries := func(from string) (resp.Value, error) { return do("XRANGE", name, from, "+", "COUNT", key.asked) }
	return &streamReader{name: name, entries: entries, now: im.target.Now, do: do}
}

func streamError(err error) error {
	if err != nil && (strings.Contains(err.Error(), "NOGROUP") || strings.Contains(err.Error(), "no such key") || errors.Is(err, client.ErrWrongType)) {
		return errVanished
	}
	return err
}

// valueOf converts a reply of go-redis, in RESP2.
func valueOf(reply any) (value resp.Value) {
	switch reply := reply.(type) {
	case string:
		return resp.Value{Kind: resp.Bulk, Bytes: []byte(reply)}
	case int64:
		return resp.Value{Kind: resp.Int, Int: reply}
	case []any:
		for _, element := range reply {
			value.Elements = append(value.Elements, valueOf(element))
		}
	}
	return value
}

// writeStreamDraft is writeDraft for a stream. If the draft is lost halfway, checkDraft finds that out.
func (im *importer) writeStreamDraft(ctx context.Context, key *sourceKey, draft string) error {
	var piece []string
	size, source := 0, im.sourceStream(ctx, key)
	for part := range source.parts {
		if source.err != nil {
			return source.err
		}
		if !part.fits() {
			return errTooLarge
		}
		piece, size = append(append(piece, part.compared...), part.copied...), size+part.bytes()
		if size >= pieceBytes {
			if err := im.loadStream(ctx, draft, piece, size); err != nil {
				return err
			}
			piece, size = nil, 0
		}
		im.elements.Add(1)
	}
	return im.loadStream(ctx, draft, piece, size)
}

func (im *importer) loadStream(ctx context.Context, draft string, piece []string, size int) error {
	if size >= longValueBytes { // a block would take twice its size in a node's buffers
		err := im.loadStream(ctx, draft, nil, 0)
		if err == nil {
			_, err = im.do(ctx, client.Command{"XLOAD", draft, piece})
		}
		return err
	}
	replies, err := im.block(ctx, client.Command{"XLOAD", draft, piece}, keepAlive(draft))
	return cmp.Or(err, firstError(replies))
}

func (p streamPart) bytes() int { return sizeOf(p.compared) }

func (p streamPart) fits() bool {
	if p.compared[0] == "ENTRY" {
		return p.bytes() <= resp.MaxArgumentBytes && len(p.compared) <= resp.MaxArguments/2
	}
	return !slices.ContainsFunc(p.compared, func(name string) bool { return len(name) > stream.MaxNameBytes })
}

// hasStream is hasElements for a stream.
func (im *importer) hasStream(ctx context.Context, key *sourceKey, name string) (bool, error) {
	source, target := im.sourceStream(ctx, key), im.targetStream(ctx, key, name)
	source.skipsConsumers, target.skipsConsumers = im.source.deadlines.following, im.source.deadlines.following
	next, stop := iter.Pull(target.parts)
	defer stop()
	for want := range source.parts { // both series end with the state, so neither can be a mere start of the other
		held, _ := next()
		if err := cmp.Or(source.err, target.err); err != nil || !slices.Equal(held.compared, want.compared) {
			return false, err
		}
		im.elements.Add(1)
	}
	return true, nil
}

// checkStream is sourceKey.readRest for a stream.
func (im *importer) checkStream(ctx context.Context, key *sourceKey) error {
	source := im.sourceStream(ctx, key)
	for part := range source.parts {
		if !part.fits() {
			return errTooLarge
		}
	}
	return source.err
}
