package library

import (
	"context"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

// Whatever is sent to a shelf or a cache may arrive after a later flush. So each change of a shelf has a request ID,
// and a cache takes a loaded script only on its shelf's word, and only if it has not been cleared since it asked.

var ids = requestid.NewGenerator()

// change sends SHELVE under an ID, or under a new one if that is nil.
func (l *Library) change(ctx context.Context, id, key []byte, args ...[]byte) (resp.Value, error) {
	return l.sendOnce(ctx, id, append([][]byte{[]byte("SHELVE"), key}, args...)...)
}

// sendOnce is change for any command whose first argument is the key of a shelf.
func (l *Library) sendOnce(ctx context.Context, id []byte, shelve ...[]byte) (resp.Value, error) {
	key := shelve[1]
	once := func(id []byte) (resp.Value, error) {
		return l.Do(ctx, append([][]byte{[]byte("ONCE"), id}, shelve...)...)
	}
	switch {
	case id != nil:
		return once(id)
	case l.atGateway(): // whose client adds one
		return l.Do(ctx, shelve...)
	}
	reply, err := once(ids.Append(nil, l.Dating(key)))
	if err != nil {
		if told, isMisdated := requestid.ParseRefusal(err.Error()); isMisdated {
			return once(ids.Append(nil, told))
		}
	}
	return reply, err
}

// cacher returns what adds a script to the cache, unless that is cleared first.
func (l *Library) cacher() (add func(*script.Source)) {
	clearings := l.clearings.Load()
	return func(source *script.Source) {
		l.clearing.Lock()
		defer l.clearing.Unlock()
		if source != nil && l.clearings.Load() == clearings {
			l.Cache.Add(source)
		}
	}
}

func (l *Library) clearCache() {
	l.clearing.Lock()
	defer l.clearing.Unlock()
	l.clearings.Add(1)
	l.Cache.Clear()
}

// hearOfLoad leaves the cache as it is if the shelf does not answer. The script's first use asks again.
func (l *Library) hearOfLoad(ctx context.Context, packed []byte) {
	digest, ok := command.ParseDigest(packed[:min(len(packed), len(command.Digest{}))])
	if add := l.cacher(); ok && l.Cache.ByDigest(digest) == nil {
		source, _ := l.fetch(ctx, digest)
		add(source)
	}
}
