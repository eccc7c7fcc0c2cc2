package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/tap"
)

// KeyOptions configure RestoreKeys.
type KeyOptions struct {
	Options
	// Match is a pattern, as for KEYS. Prefix goes before the name of each key that it matches.
	Match, Prefix string
	// Confirm is shown the plan before anything is written. Its error ends the restore.
	Confirm func(*Plan) error
}

// A Plan says what RestoreKeys is going to write.
type Plan struct {
	// Instant is that of the Manifest.
	Instant time.Time
	// Overwritten keys exist in the cluster, and Created ones don't.
	Overwritten, Created KeyList
	// Expired counts the keys that are left out, since their time has passed.
	Expired int64
	// Lapsed counts those of the listed keys that were left out after all, since their time passed before their turn.
	Lapsed int64
}

// A KeyList counts keys, and names the largest.
type KeyList struct {
	Count   int64
	Largest []PlannedKey
}

// A PlannedKey has the name that it will get.
type PlannedKey struct {
	Name     []byte
	Type     values.Type
	Elements int
}

func (l *KeyList) add(key PlannedKey) {
	const named = 20
	at, _ := slices.BinarySearchFunc(l.Largest, key, func(a, b PlannedKey) int {
		return cmp.Or(cmp.Compare(b.Elements, a.Elements), bytes.Compare(a.Name, b.Name))
	})
	l.Count++
	l.Largest = slices.Insert(l.Largest, at, key)[:min(l.Count, named)]
}

// A keyRestore is one run of RestoreKeys.
type keyRestore struct {
	*cluster
	selection
	prefix   []byte
	manifest *Manifest
	// now is the cluster's time as the plan is made, or 0. Whether a value has expired since is decided where it is written.
	now int64

	mutex sync.Mutex
	plan  Plan
	// files are those of the backup that have a key to write.
	files []int
}

// RestoreKeys writes chosen keys of a backup or an archive into a cluster that is in use, each in one step.
func RestoreKeys(ctx context.Context, options KeyOptions) (*Plan, error) {
	source, c, err := options.openSourceAndCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer c.close()
	r := &keyRestore{cluster: c, selection: selection{[]byte(options.Match)}, prefix: []byte(options.Prefix)}
	files := r.partitions(len(source.Partitions))
	clearUp, err := c.provide(ctx, source, files, exportKeys)
	if err != nil {
		return nil, err
	}
	defer clearUp()
	r.manifest, r.plan.Instant, r.now = source.Manifest, source.Instant, c.askTime(ctx)
	if err := r.makePlan(ctx, files); err != nil {
		return nil, err
	}
	if len(r.files) == 0 {
		return nil, fmt.Errorf("no key of that instant matches %q, leaving aside %d that have expired since; nothing was changed", options.Match, r.plan.Expired)
	}
	if err := options.Confirm(&r.plan); err != nil {
		return nil, err
	}
	if err := r.writeKeys(ctx); err != nil {
		return nil, fmt.Errorf("%w; each key is either restored or as it was, and the command can be run again", err)
	}
	return &r.plan, nil
}

func (r *keyRestore) isPast(expiry int64) bool { return expiry != 0 && expiry <= r.now }

// rename gives a chosen key the name that it is to have.
func (r *keyRestore) rename(key *values.KeyInfo) (chosen bool, err error) {
	switch {
	case !r.has(key.Name) || transfer.IsDraft(string(key.Name)):
		return false, nil
	case len(r.prefix) == 0 && feed.IsStream(key.Name): // only its feed may write it
		return false, nil
	case len(r.prefix)+len(key.Name) > command.MaxKeyBytes:
		return false, tap.Final(fmt.Errorf("with the prefix, the name of %.80q is over %d bytes", key.Name, command.MaxKeyBytes))
	}
	key.Name, key.Frozen = slices.Concat(r.prefix, key.Name), key.Frozen && len(r.prefix) == 0 // like any copy
	return true, nil
}

// makePlan reads every file that may have a chosen key to its end, which checks it.
func (r *keyRestore) makePlan(ctx context.Context, order []int) error {
	meter := r.newMeter("checking", len(order))
	return r.inParallel(ctx, order, func(ctx context.Context, jobs <-chan int) error {
		files := fileReader{location: r.location, manifest: r.manifest, meter: meter}
		p := &planner{ctx: ctx, restore: r, commander: r.newCommander(), unasked: map[clustermap.PartitionID][]PlannedKey{}}
		p.to = p
		defer p.commander.close()
		for job := range jobs {
			before := p.found
			if err := files.read(ctx, clustermap.PartitionID(job), keysOnly{&p.packer}); err != nil {
				return err
			}
			if meter.add(1, 0); p.found > before {
				r.mutex.Lock()
				r.files = append(r.files, job)
				r.mutex.Unlock()
			}
		}
		return p.ask()
	})
}

// A planner is the destination that writes no key, but adds each chosen one to the plan.
type planner struct {
	packer
	ctx       context.Context
	restore   *keyRestore
	commander *commander
	discarded transfer.Builder
	found     int
	unasked   map[clustermap.PartitionID][]PlannedKey
	current   PlannedKey
}

func (p *planner) batchFor(key *values.KeyInfo) (*transfer.Builder, error) {
	if chosen, err := p.restore.rename(key); !chosen {
		return nil, err
	}
	p.current = PlannedKey{Name: key.Name, Type: key.Type, Elements: key.Elements}
	return &p.discarded, nil
}

func (p *planner) packed(complete bool) error {
	const askEvery = 1 << 14
	r := p.restore
	if p.discarded.Start(transfer.Place{}); !complete {
		return nil
	}
	if r.isPast(p.goneAt()) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.plan.Expired++
		return nil
	}
	target := r.partitionOf(p.current.Name)
	p.unasked[target] = append(p.unasked[target], p.current)
	if p.found++; p.found%askEvery == 0 {
		return p.ask()
	}
	return nil
}

// ask finds out which of the keys exist.
func (p *planner) ask() error {
	r, exists := p.restore, command.Lookup([]byte("exists"))
	for _, all := range p.unasked {
		for keys := range slices.Chunk(all, commandsAtOnce) {
			var questions []command.Command
			for _, key := range keys {
				questions = append(questions, newCommand(exists, key.Name))
			}
			answers, err := p.commander.run(p.ctx, questions...)
			if err != nil {
				return err
			}
			for i, found := range answers {
				r.addToPlan(keys[i], found)
			}
		}
	}
	clear(p.unasked)
	return nil
}

func (r *keyRestore) addToPlan(key PlannedKey, exists bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if exists {
		r.plan.Overwritten.add(key)
	} else {
		r.plan.Created.add(key)
	}
}
