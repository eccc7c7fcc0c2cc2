package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// StandbyStatus is a cluster's place in a pair.
type StandbyStatus struct {
	Role string `json:"role"`
	Term uint64 `json:"term"`
	// Peer lists the other cluster's controllers.
	Peer []string `json:"peer,omitempty"`
	// Instant, in Unix milliseconds, is the one to which a standby could be promoted, or else to which the cluster last was.
	Instant int64 `json:"instant_ms,omitempty"`
	// Lag is the age of a standby's instant.
	Lag time.Duration `json:"lag_ns,omitempty"`
	// Obstacle says why a standby that has an instant could not be promoted to it as it is.
	Obstacle string `json:"obstacle,omitempty"`
}

func (c *Cluster) standbyStatus() *StandbyStatus {
	standby := &c.Standby
	status := &StandbyStatus{Role: standby.Role.String(), Term: standby.Term, Peer: standby.Seeds}
	switch {
	case standby.Role == clustermap.Serves && standby.Promotion.Instant == 0:
		return nil
	case standby.Role.ServesClients():
		status.Instant = standby.Promotion.Instant
	case standby.Instant != nil:
		status.Instant, status.Lag, status.Obstacle = standby.Instant.Time, c.StandbyLag(c.View.Time), c.PromotionObstacle()
	}
	return status
}

// Summary is the line of text for a status.
func (s *StandbyStatus) Summary() string {
	switch peer := strings.Join(s.Peer, ","); {
	case s.Role == clustermap.Yielding.String():
		return "handing over to " + peer
	case s.Role == clustermap.Replaced.String():
		return "replaced by " + peer
	case s.Role != clustermap.Follows.String():
		return "was one until its promotion to " + control.FormatInstant(s.Instant)
	case s.Instant == 0:
		return fmt.Sprintf("of %s, with no instant yet", peer)
	case s.Obstacle != "":
		return fmt.Sprintf("of %s, at %s, %.1f s behind, and not ready to take over", peer, control.FormatInstant(s.Instant), s.Lag.Seconds())
	default:
		return fmt.Sprintf("of %s, promotable to %s, %.1f s behind", peer, control.FormatInstant(s.Instant), s.Lag.Seconds())
	}
}

// roleTrouble says why the cluster can neither take writes nor be promoted, or is empty.
func (c *Cluster) roleTrouble() string {
	switch peer := strings.Join(c.Standby.Seeds, ","); {
	case c.Standby.Role == clustermap.Yielding:
		return "writes are stopped for a switch; if it was interrupted, run `tallow standby promote --controllers " + peer + "` again, or `tallow standby forget` here"
	case c.Standby.Role == clustermap.Replaced:
		return "its standby has been promoted, so it serves nothing; to drop its last writes and make it that one's standby, run `tallow standby follow --accept-data-loss " + peer + "`"
	case c.Standby.Role == clustermap.Follows && c.Standby.Instant == nil:
		return "the standby has no instant yet: " + c.StandbyObstacle()
	}
	return ""
}

// StandbyObstacle says what a standby's next instant waits for.
func (c *Cluster) StandbyObstacle() string {
	if c.View.PeerTrouble != "" {
		return c.View.PeerTrouble
	}
	waiting := slices.DeleteFunc(slices.Clone(c.Partitions), c.works)
	if len(waiting) == 0 {
		return "its replicas have yet to catch up"
	}
	return explain(fmt.Sprintf("%d of %d partitions are being copied", len(waiting), len(c.Partitions)), c.Names(c.Lagging(waiting[0])))
}

// PromotionObstacle says why a standby's partitions would not serve after a promotion, or is empty.
func (c *Cluster) PromotionObstacle() string {
	if c.Standby.Role != clustermap.Follows || c.View.Halted != "" {
		return c.View.Halted
	}
	for _, p := range c.Partitions {
		if c.doubted(p) {
			return explain("its controllers have all restarted, and it has had no instant since; start the nodes that would know of a later map "+
				"on their own disks, or run `tallow recover` after a promotion", c.Names(c.View.Doubts[p.ID]))
		}
	}
	return ""
}

// SkewTrouble says that a standby's time is far from its source's, or is empty.
func (c *Cluster) SkewTrouble() string {
	skew, direction := c.StandbySkew(), "ahead of"
	if skew < 0 {
		direction = "behind"
	}
	if skew.Abs() < control.WorryingStandbySkew {
		return ""
	}
	return fmt.Sprintf("the standby's time is %v %s its source's; put the wrong clocks right", skew.Abs().Round(time.Second), direction)
}

func checkStandby(c *Cluster, found *control.Findings) {
	if lag := c.StandbyLag(c.View.Time); lag >= control.WorryingStandbyLag {
		found.Problem("the standby is %v behind: %s", lag.Round(time.Second), c.StandbyObstacle())
	} else if lag > 0 && c.View.PeerTrouble != "" {
		found.Notice("%s", c.View.PeerTrouble)
	}
	if obstacle := c.PromotionObstacle(); obstacle != c.View.Halted {
		found.Problem("the standby could not take over: %s", obstacle)
	}
	if trouble := c.SkewTrouble(); trouble != "" {
		found.Problem("%s", trouble)
	}
	if c.Standby.Role.ServesClients() && c.Standby.Promotion.LacksArchive {
		found.Problem("the old source had an archive, and this cluster has none; start `tallow archive` here, with a new folder")
	}
	if c.View.PeerTrouble == failover.ErrRival.Error() {
		found.Problem("%v", failover.ErrRival)
	}
	for _, old := range failover.OwedNotices(c.Map) {
		found.Notice("the old source at %s has not been told that it is replaced, and may be taking writes that will be lost; if it is gone for good, run `tallow standby forget`",
			strings.Join(old.Seeds, ","))
	}
}

// Unserved says which partitions don't serve under the map's present role, or is empty.
func (c *Cluster) Unserved() string {
	for _, p := range c.Partitions {
		if c.Serving(p) && c.View.Health[p.Leader.Node-1].Have < c.Standby.Began {
			return "waiting for " + c.Node(p.Leader.Node).Name + " to get the newest map"
		}
	}
	return c.notServing(c.Partitions)
}
