package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Each partition records that it has been filled. So any run of the command can join an attempt with the same
// source, and fill what is left. That is how a restore resumes, and how several machines share one. The last to finish opens the cluster.

// An attempt's upper bits name its source, and so many below them are random.
const randomAttemptBits = 24

func sourceBits(checksum string) uint64 { return xxhash.Sum64String(checksum) >> randomAttemptBits }

func (m *Manifest) newAttempt() uint64 {
	return sourceBits(m.Checksum)<<randomAttemptBits | rand.Uint64N(1<<randomAttemptBits) | 1
}

// isSourceOf takes the Checksum of a Manifest.
func isSourceOf(restore clustermap.Restore, checksum string) bool {
	return restore.UnderWay() && checksum != "" && restore.Attempt>>randomAttemptBits == sourceBits(checksum)
}

// canJoin reports whether the cluster is being restored from the manifest's source, and has lost nothing of that.
func (m *Manifest) canJoin(cluster *clustermap.Map) bool {
	return isSourceOf(cluster.Restore, m.Checksum) && cluster.Generation() <= cluster.Restore.Generation
}

// filledPartitions says of each whether the present attempt has completed it.
func (c *cluster) filledPartitions(ctx context.Context) ([]bool, error) {
	filled := make([]bool, len(c.Map().Partitions))
	return filled, c.askEach(ctx, transfer.Request{Verb: transfer.VerbPlace}, func(p int, reply transfer.Reply) {
		filled[p] = uint64(reply.Number) == transfer.Filled
	})
}

// spansLeft returns those of the share that have a partition to fill.
func (c *cluster) spansLeft(ctx context.Context, manifest *Manifest) (left []span, err error) {
	m := c.Map()
	filled := make([]bool, len(m.Partitions))
	if manifest.canJoin(m) {
		if filled, err = c.filledPartitions(ctx); err != nil {
			return nil, err
		}
		c.Progress(fmt.Sprintf("joining an unfinished restore: %d of %d partitions are left", unfilled(filled), len(filled)))
	}
	for i, s := range spans(len(filled), len(manifest.Partitions)) {
		if c.Share.has(i) && unfilled(filled[s.first:s.end]) > 0 {
			left = append(left, s)
		}
	}
	return left, nil
}

func unfilled(filled []bool) int {
	return len(slices.DeleteFunc(slices.Clone(filled), func(is bool) bool { return is }))
}

// filesOf returns, shuffled, the files that some spans need, and those that may have scripts.
func filesOf(spans []span, manifest *Manifest) []int {
	needed := shelfFiles(manifest)
	for _, s := range spans {
		for file := s.firstFile; file < s.endFile; file++ {
			needed[file] = true
		}
	}
	return slices.DeleteFunc(rand.Perm(len(needed)), func(file int) bool { return !needed[file] })
}
