package admin

import (
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/controlplane/clock"
	"lanternfall.example/tallow/internal/proto/control"
)

// checkClocks names the clocks that are wrong. They make the cluster unhealthy only if it has no time at all.
func checkClocks(c *Cluster, found *control.Findings) {
	clocks := c.View.Clocks
	switch {
	case len(c.Partitions) == 0:
	case clocks.Doubt != 0:
		found.Problem("%s", c.awaitedTime())
	case clocks.Unknown:
		found.Problem("commands that involve expiry wait until %d of the %d machines agree on the time, and %d are heard within a second; "+
			"set their clocks right, mend slow links to the controllers, and start or `tallow remove` the nodes that are down%s", clocks.Machines/2+1, clocks.Machines, clocks.Heard, c.offerAcceptance())
	case clocks.Leap:
		found.Notice("most machines' clocks are %s the cluster's time, which does not follow them unasked; "+
			"set them right, or if they are right run `tallow clock accept`", describeLead(clocks.Step))
	case clocks.Step > 0:
		found.Notice("most machines' clocks are %s the cluster's time, which will follow them in %s and put off every expiry by as much; "+
			"if that time has truly passed, run `tallow clock accept` before then", describeLead(clocks.Step), clocks.FollowsIn.Round(time.Second))
	case clocks.Step < 0:
		found.Notice("most machines' clocks are %s the cluster's time, which will follow them in %s, or at `tallow clock accept`",
			describeLead(clocks.Step), clocks.FollowsIn.Round(time.Second))
	case clock.MayAsk(c.Map):
		found.Notice("the clocks have gone back, to %s their earlier time; if they are right now, run `tallow clock accept`, "+
			"or else a reboot of all machines may wait for that", describeLead(-c.Clock.OpenSetBack()))
	}
	for _, wrong := range clocks.Outvoted {
		found.Notice("the clock of machine %s is %s the others, and is outvoted", wrong.Machine, describeLead(wrong.Ahead))
	}
}

// awaitedTime returns why the cluster's time waits for an operator, if it does.
func (c *Cluster) awaitedTime() string {
	if clocks := c.View.Clocks; clocks.Doubt != 0 {
		return "commands that involve expiry wait, since " + c.describeDoubt()
	}
	return ""
}

func (c *Cluster) describeDoubt() string {
	clocks := c.View.Clocks
	reason, also := "that is a long time to have been stopped", ""
	switch clocks.Doubt {
	case clock.MaybeAReturn:
		reason, also = "they had gone back before, so they may only have returned", ", with --stopped-for if they were set meanwhile"
	case clock.Stepped:
		reason = "they were set while the nodes were stopped"
	}
	return fmt.Sprintf("the clocks show %s, which is %s the cluster's last time, and %s; set them right, or if they are right run `tallow clock accept`%s",
		describeTime(clocks.Shown), describeLead(clocks.Gap), reason, also)
}

func (c *Cluster) offerAcceptance() string {
	if c.View.Clocks.Shown == 0 {
		return ""
	}
	return fmt.Sprintf("; or if it is %s, run `tallow clock accept`", describeTime(c.View.Clocks.Shown))
}

func describeTime(unixMilli int64) string {
	return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339)
}

// describeLead returns words such as "2h0m0s ahead of".
func describeLead(milliseconds int64) string {
	const day = 24 * 3600 * 1000
	direction := "ahead of"
	if milliseconds < 0 {
		milliseconds, direction = -milliseconds, "behind"
	}
	if milliseconds >= 2*day {
		return fmt.Sprintf("%d days %s", (milliseconds+day/2)/day, direction)
	}
	return fmt.Sprintf("%s %s", (time.Duration(milliseconds) * time.Millisecond).Round(time.Second), direction)
}
