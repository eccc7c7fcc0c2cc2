package importer

import (
	"context"
	"errors"
	"math"
	"strings"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/resp"
)

// pageLeeway is how many times longer than expected a page may be.
const pageLeeway = 4

// errLongPage means that a page was dropped as it arrived. The next is asked for with fewer elements.
var errLongPage = errors.New("a page is too long")

// A pageRead takes in one page of a key, and keeps no more than its limit. The source's
// estimate of a key's size is a sample, which misses a run of long elements among short ones.
type pageRead struct {
	key         *sourceKey
	command     *redis.RawWriteToCmd
	reply       []byte
	size, limit int
}

type processor interface {
	Process(context.Context, redis.Cmder) error
}

// askPage puts a question to the source, or queues it in a pipeline.
func (k *sourceKey) askPage(ctx context.Context, source processor, question []any) *pageRead {
	read := &pageRead{key: k, limit: pageLeeway * smallBytes}
	if k.isLarge() {
		read.limit = pageLeeway * pageBytes
	}
	if k.asked = k.pageElements(); k.asked == 1 { // no smaller one can be asked for
		read.limit = math.MaxInt
	}
	read.command = redis.NewRawWriteToCmd(ctx, read, question...)
	_ = source.Process(ctx, read.command) // result has the error
	return read
}

func (p *pageRead) Write(data []byte) (int, error) {
	if p.size += len(data); p.size <= p.limit {
		p.reply = append(p.reply, data...)
	}
	return len(data), nil
}

// result returns the page, and sizes the next by it.
func (p *pageRead) result() (resp.Value, error) {
	if err := p.command.Err(); err != nil {
		return resp.Value{}, sourceError(err)
	}
	switch key, asked := p.key, p.key.asked; {
	case p.size > p.limit:
		key.bytes, key.mostElements = max(key.bytes, p.size), max(min(asked*pageBytes/p.size, asked), 1)
		return resp.Value{}, errLongPage
	case p.size < pageBytes/2 && key.mostElements > 0:
		key.mostElements = 2 * asked
	}
	page, err := resp.ParseValue(p.reply)
	switch {
	case page.Kind == resp.Null, page.Kind == resp.Error && strings.HasPrefix(page.Text(), "WRONGTYPE"):
		return resp.Value{}, errVanished
	case page.Kind == resp.Error:
		err = errors.New(page.Text())
	}
	return page, sourceError(err)
}

// fetch asks until a page fits. go-redis does not repeat a command whose reply it streams, so this does.
func (k *sourceKey) fetch(ctx context.Context, question func() []any) (resp.Value, error) {
	const retries = 3
	for failures := 0; ; {
		switch page, err := k.askPage(ctx, k.source, question()).result(); {
		case errors.Is(err, errLongPage):
		case err == nil, errors.Is(err, errVanished), failures == retries:
			return page, err
		default:
			failures++
			k.source.refreshRoutes(ctx)
			pause(ctx, pollInterval)
		}
	}
}
