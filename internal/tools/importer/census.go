package importer

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/client"
)

// A census tells whether a Tallow has been written to, which has no count of its writes. Each key is noted with its version, and
// then all are counted again. Any that is new, has another version, or has gone before its time, shows a write.
type census struct {
	mutex sync.Mutex
	// balance is the sum of the hashes of the keys that were noted as lasting, less those that were counted again and not as mortal.
	balance uint64
	// mortal has the other keys by their hashes, with the time at which each is gone whole. One that was counted again is absent.
	mortal map[uint64]int64
}

// versionCommand returns the one that shows writes, and not the expiry of fields, given the outcome of a try of WRITEVERSION.
// Below feature level 5 that is VERSION. Above it, VERSION misses no write either.
func versionCommand(tried error) string {
	if tried != nil {
		return "VERSION"
	}
	return "WRITEVERSION"
}

func versionCommandOf(ctx context.Context, cluster *client.Client) string {
	_, err := cluster.Do(ctx, "WRITEVERSION", "any key")
	return versionCommand(err)
}

// askVersion makes its try with a real key, since the source's user may be allowed no other.
func (s *source) askVersion(ctx context.Context, name string) []any {
	s.versionChoice.Do(func() { s.versionCommand = versionCommand(s.Do(ctx, "WRITEVERSION", name).Err()) })
	return []any{s.versionCommand, name}
}

func newCensus() *census { return &census{mortal: map[uint64]int64{}} }

// hashOfVersion hashes both as one input. XXH3 only XORs a seed into a short name, so pairs would collide.
func hashOfVersion(name string, version int64) uint64 {
	return xxh3.Hash(binary.LittleEndian.AppendUint64([]byte(name), uint64(version)))
}

func (c *census) note(name string, version, goneAt int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hash := hashOfVersion(name, version); goneAt == never {
		c.balance += hash
	} else {
		c.mortal[hash] = goneAt
	}
}

func (c *census) recount(name string, version int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hash := hashOfVersion(name, version)
	if _, isMortal := c.mortal[hash]; isMortal {
		c.mortal[hash] = absentExpiry
	} else if version != 0 {
		c.balance -= hash
	}
}

// activity is for after the second count.
func (c *census) activity(d *deadlines) activity {
	last := int64(absentExpiry)
	for _, goneAt := range c.mortal {
		last = later(last, goneAt)
	}
	if c.balance != 0 || !d.isDue(last, 0) {
		return written
	}
	return still
}

func (im *importer) recountTarget(ctx context.Context, c *census) error {
	return im.eachPageOfKeys(ctx, isTallowsOwn, func(ctx context.Context, names []string) error {
		var questions []client.Command
		for _, name := range names {
			questions = append(questions, client.Command{im.askVersion, name})
		}
		for i, result := range im.target.Pipeline(ctx, questions...) {
			if result.Err != nil {
				return result.Err
			}
			version, _ := result.Reply.Int()
			c.recount(names[i], version)
		}
		return nil
	})
}

func (s *source) recount(ctx context.Context, c *census) error {
	return s.eachGroup(ctx, func(ctx context.Context, names []string) error {
		for i, answers := range askEach(ctx, s, names, func(name string) [][]any { return [][]any{s.askVersion(ctx, name)} }) {
			version, err := answers[0].Int64()
			if err != nil {
				return fmt.Errorf("read key %.80q at the source: %w", names[i], err)
			}
			c.recount(names[i], version)
		}
		return nil
	})
}
