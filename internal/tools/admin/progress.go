package admin

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Backlog is work that is queued or under way.
type Backlog struct {
	Partitions int `json:"partitions"`
	// Bytes have yet to be copied.
	Bytes int64 `json:"bytes"`
}

// moves yields each partition with where it is going, and why: that of its queued move if it
// has one, or else of its goal. It needs a cluster that was fetched in detail.
func (c *Cluster) moves() iter.Seq2[*clustermap.Partition, placement.Move] {
	queued := make(map[clustermap.PartitionID]placement.Move)
	for _, move := range c.View.Outlook.Queue {
		queued[move.Partition] = move
	}
	return func(yield func(*clustermap.Partition, placement.Move) bool) {
		for id, p := range c.Partitions {
			move, ok := queued[p.ID]
			if !ok {
				move = placement.Move{Partition: p.ID, To: c.View.Goals[id].Target, Cause: c.View.Goals[id].Cause}
			}
			if !yield(p, move) {
				return
			}
		}
	}
}

// backlog sums up the moves that match.
func (c *Cluster) backlog(matches func(*clustermap.Partition, placement.Cause) bool) (backlog Backlog) {
	for p, move := range c.moves() {
		if !matches(p, move.Cause) {
			continue
		}
		backlog.Partitions++
		backlog.Bytes += c.bytesLeft(p, move)
	}
	return backlog
}

// uncopied returns how much of p a node has yet to be sent.
func (c *Cluster) uncopied(p *clustermap.Partition, to clustermap.NodeID) int64 {
	if usage := c.View.Health[p.Primary().Node-1].Usage; usage != nil {
		for _, sending := range usage.Copies {
			if sending.Partition == p.ID && sending.To == to {
				return max(cmp.Or(sending.Total, c.View.Outlook.Bytes[p.ID])-sending.Sent, 0)
			}
		}
	}
	return c.View.Outlook.Bytes[p.ID]
}

// rateWindow is how far back a meter looks. Nodes report every two seconds, so it must be several times that.
const rateWindow = 20 * time.Second

// meter turns a shrinking backlog into a line of progress.
type meter struct {
	copied  int64
	left    Backlog
	samples []sample
}

type sample struct {
	at     time.Time
	copied int64
}

// note takes the backlog as it is now. One that grows has been planned anew, which undoes no copying.
func (m *meter) note(now time.Time, left Backlog) {
	m.copied += max(m.left.Bytes-left.Bytes, 0)
	m.left = left
	m.samples = slices.DeleteFunc(append(m.samples, sample{now, m.copied}), func(s sample) bool { return now.Sub(s.at) > rateWindow })
}

// update notes the moves that match, and returns a line on them that says what holds them up.
func (m *meter) update(c *Cluster, matches func(*clustermap.Partition, placement.Cause) bool) string {
	m.note(time.Now(), c.backlog(matches))
	return m.String() + c.hindrance(matches)
}

// bytes says how much has been copied, how fast, and how long the rest should take.
func (m *meter) bytes() string {
	if m.copied == 0 {
		return "copied nothing yet of " + size(m.left.Bytes)
	}
	line := fmt.Sprintf("copied %s of %s", size(m.copied), size(m.copied+m.left.Bytes))
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	if last.copied > first.copied {
		rate := float64(last.copied-first.copied) / last.at.Sub(first.at).Seconds()
		line += fmt.Sprintf(" at %s/s, about %s left", size(int64(rate)), time.Duration(float64(m.left.Bytes)/rate+1)*time.Second)
	}
	return line
}

func (m *meter) String() string { return partitionCount(m.left.Partitions) + " to go; " + m.bytes() }
