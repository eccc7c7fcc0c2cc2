package library

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/script"
)

// A script that draws random numbers before its first key must draw the same when it runs, so it is sent on with its rehearsal's seed.
// A node can only redirect its client. So it leaves the seed with the key's primary, for the next call there with those arguments.

// drawMark starts such news. A packed script starts with its digest.
const drawMark = 0

// A draw is a seed, and the hash of the call that it is for.
type draw struct{ call, seed uint64 }

// draws are those that other nodes have left, oldest first.
type draws struct {
	mu   sync.Mutex
	list []draw
}

func (d *draws) add(next draw) {
	const most = 4096
	d.mu.Lock()
	defer d.mu.Unlock()
	d.list = append(d.list[max(len(d.list)+1-most, 0):], next)
}

// take returns a new seed if none has been left for the call.
func (d *draws) take(call uint64) (seed uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	i := slices.IndexFunc(d.list, func(left draw) bool { return left.call == call })
	if i < 0 {
		return rand.Uint64()
	}
	seed = d.list[i].seed
	d.list = slices.Delete(d.list, i, i+1)
	return seed
}

// route returns the first key of a script that declares none, and the seed that it must run with, if any.
// If the script roams, the key is only where it reads the time.
func (l *Library) route(ctx context.Context, source *script.Source, args [][]byte, use Use) (key []byte, seed uint64, roams bool) {
	call := xxh3.Hash(source.Digest[:])
	for _, arg := range args {
		call = xxh3.HashSeed(arg, call)
	}
	if seed = use.Seed; seed == 0 {
		seed = l.draws.take(call)
	}
	r := l.rehearse(source, args, seed, time.Now())
	switch key = r.key; {
	case l.atGateway() && l.roams(source, args, seed, r):
		return strconv.AppendUint(nil, call, 10), 0, true
	case !r.drew:
		return key, 0, false
	case key == nil && use.BlockKey != nil:
		return use.BlockKey, seed, false
	case key == nil: // with another seed it might need one
		key = []byte{}
	}
	if !l.atGateway() && use.Seed == 0 {
		l.Refer(ctx, key, wire.AppendUint(nil, drawMark, call, seed))
	}
	return key, seed, false
}
