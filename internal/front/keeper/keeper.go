// Package keeper keeps a gateway's copies of hot sorted sets. Package copies has the rules, and this one the sockets, clock and threads.
//
// A [Keeper] copies the keys that it is told to, and those that it finds hot, as far as its memory goes. Each [Copy] has three parts:
//
//	the puller   sends each pull, and answers the pulls of other copies as soon as it is back   pull.go
//	the applier  owns the members: it applies the changes, and then runs the reads they cover   apply.go
//	the tender   fills the copy, and audits it                                                  tend.go, pages.go
//
// The last two are goroutines. The puller runs wherever a read or a reply arrives, which is mostly an event loop.
// That never waits for the tree, and the next pulls are under way while the last is applied.
package keeper

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

const (
	// A key is hot from 1,024 reads in one window, going by a sample. It has gone cold after coldWindows with less than an eighth of that.
	window, sampledOneIn    = time.Second, 16
	hotSamples, warmSamples = 64, 8
	coldWindows             = 30
	// mostSampled bounds the keys that one window counts. A hot key is sure to be among the first so many.
	mostSampled, longestSampled = 1024, 1024
	// mostFound bounds the copies that nobody has asked for.
	mostFound = 16
	// shunTime is how long a hot key that could not be copied is left alone.
	shunTime = 30 * time.Second
)

// Config holds a Keeper's settings.
type Config struct {
	// Cluster is the client after which the Keeper makes its own.
	Cluster *driver.Client
	// Memory returns the room for all copies. With nil or none, no key is copied unless Keep asks, and then only its ring.
	Memory func() int64
	// Source is the Wish.Source of the keys that are found hot.
	Source string
	// Peers, if set, returns the addresses of others who may have a copy of a key. Any that has more members so far can fill this one, so they form chains.
	Peers func(key string) []string
	// Finish takes back reads that have been answered. It must not keep the slice, or wait.
	Finish func([]*call.Request)
	// InUse, if set, is kept at the memory that the copies take, or are about to.
	InUse  *atomic.Int64
	Logger *slog.Logger
}

// A Wish says how to keep a copy.
type Wish struct {
	// Source is the address of a process with a copy to pull from. Without one, or while it fails, pulls go to the primary.
	Source string
	// RingOnly keeps no members, and so answers only the pulls of other copies.
	RingOnly bool
}

// A Keeper keeps copies. Any goroutine may call its methods.
type Keeper struct {
	config  Config
	cluster *driver.Client
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
	began   time.Time
	counts  counters

	// byKey is replaced, never changed.
	byKey atomic.Pointer[map[string]*Copy]

	// charging is held while a copy takes memory.
	charging sync.Mutex

	mutex   sync.Mutex
	samples map[string]int
	shunned map[string]time.Duration // until when
	made    uint32
}

// New returns a Keeper that must be closed.
func New(config Config) *Keeper {
	config.Logger, config.InUse = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.InUse, new(atomic.Int64))
	if config.Memory == nil {
		config.Memory = func() int64 { return 0 }
	}
	k := &Keeper{
		config: config, cluster: config.Cluster.SiblingOn(nil, false), began: time.Now(),
		samples: map[string]int{}, shunned: map[string]time.Duration{},
	}
	k.life, k.end = context.WithCancel(context.Background())
	k.byKey.Store(&map[string]*Copy{})
	k.running.Go(func() {
		for sleep.For(k.life, window) {
			k.endWindow()
		}
	})
	return k
}

// Close drops all copies. Their reads are relayed.
func (k *Keeper) Close() {
	k.mutex.Lock()
	k.end()
	k.mutex.Unlock()
	k.running.Wait()
	_ = k.cluster.Close()
}

func (k *Keeper) now() time.Duration { return time.Since(k.began) }

func (k *Keeper) all() map[string]*Copy { return *k.byKey.Load() }

// Keep has a key copied until Drop, however cold it is. A second call changes the wish, and keeps the members.
func (k *Keeper) Keep(key string, wish Wish) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.keep(key, wish, true)
}

func (k *Keeper) keep(key string, wish Wish, pinned bool) {
	if c := k.all()[key]; c != nil {
		c.pinned.Store(pinned)
		c.wish.Store(&wish)
	} else if k.life.Err() == nil {
		k.made++
		all := maps.Clone(k.all())
		all[key] = k.startCopy(key, wish, pinned)
		k.byKey.Store(&all)
	}
}

// Drop ends a copy. A key that is hot will be copied again.
func (k *Keeper) Drop(key string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.drop(key)
}

func (k *Keeper) drop(key string) {
	if c := k.all()[key]; c != nil {
		all := maps.Clone(k.all())
		delete(all, key)
		k.byKey.Store(&all)
		c.drop()
	}
}

// Find returns the copy that would answer a command now, or nil. It counts a read towards its key's heat.
func (k *Keeper) Find(parsed *command.Command) *Copy {
	if !parsed.SuitsCopy() {
		return nil
	}
	if rand.Uint32()%sampledOneIn == 0 && parsed.Spec != command.ZPage && len(parsed.Key) <= longestSampled {
		k.sample(parsed.Key)
	}
	if c := k.all()[string(parsed.Key)]; c != nil && c.serves(parsed.Spec == command.ZChanges) {
		return c
	}
	return nil
}

// FindSource returns the copy of a key, in whatever phase, if it has some number of members or else all. Otherwise it returns nil.
func (k *Keeper) FindSource(key []byte, members int64) *Copy {
	if c := k.all()[string(key)]; c != nil && (c.currentPhase() >= copies.Replaying || c.members.Load() >= max(members, 1)) {
		return c
	}
	return nil
}

func (k *Keeper) sample(key []byte) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	count, isKept := k.samples[string(key)], k.all()[string(key)] != nil
	if count >= hotSamples || count == 0 && !isKept && len(k.samples) >= mostSampled {
		return
	}
	name := string(key)
	k.samples[name] = count + 1
	if _, isShunned := k.shunned[name]; count+1 == hotSamples && !isKept && !isShunned && len(k.all()) < mostFound && k.config.Memory() > 0 {
		k.keep(name, Wish{Source: k.config.Source}, false)
	}
}

// endWindow drops the copies that nobody has asked for, if they have gone cold or can't be had.
func (k *Keeper) endWindow() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for key, c := range k.all() {
		if c.coldFor++; k.samples[key] >= warmSamples {
			c.coldFor = 0
		}
		switch obstacle := c.status().Obstacle; {
		case c.pinned.Load():
		case obstacle != nil:
			k.config.Logger.Warn("a hot key is not copied, so its reads go to its primary", "key", key, "reason", obstacle)
			k.shunned[key] = k.now() + shunTime
			k.drop(key)
		case c.coldFor >= coldWindows:
			k.drop(key)
		}
	}
	clear(k.samples)
	maps.DeleteFunc(k.shunned, func(_ string, until time.Duration) bool { return k.now() >= until })
}

// Ready reports whether a key's copy answers its reads, or with Wish.RingOnly its pulls.
func (k *Keeper) Ready(key string) bool {
	c := k.all()[key]
	return c != nil && c.status().Ready
}

// Status describes the copies, in the order of their keys.
func (k *Keeper) Status() (all []Status) {
	for _, c := range k.all() {
		all = append(all, c.status())
	}
	slices.SortFunc(all, func(a, b Status) int { return cmp.Compare(a.Key, b.Key) })
	return all
}
