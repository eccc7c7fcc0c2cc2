# D84: a node whose links work only for moments was never repaired

**Found by** a tester. A node's peer links dropped packets over 1,400 bytes, or were up for one second in 21. Its partitions kept two copies for good, and status named no cause.

**Cause.** One survey without a complaint ended an outage, so the grace period kept starting again. A link that drops large packets is closed after 3 s, and the next one passes a few small frames.

**Fix.**

- Each link has a leaky bucket (`failover/flaps.go`). Suspicion fills it, and any other time drains it four times as fast. The link counts as broken when the bucket holds a grace period.
  Time in which the controllers don't hear both ends drains it too, so pauses add nothing.
- The first frame after a link broke carries 10 KiB of padding (`replica/padding.go`), so only a large frame ends the suspicion. Every 5 s, one of a node's monitored links carries it too.
  Otherwise heartbeats would show the link as mended, and the node would be refilled and emptied in circles.
- An outage that a new leader has inherited survives a gap of under 3 s.

With default settings, both forms are repaired once, after 60 s and about 80 s.

**Tests.** `failover/flaps_test.go` and `replica/padding_test.go`.

**What failed.** The bucket alone missed dropped packets in one run on a busy machine, and with `--silence 400ms`. Each reconnection then earned more patience, until the link was hardly ever suspected.
And at first every monitored link was padded each second. A tester cut a machine with 4 Mbit for 6 s, and the padding then filled its link for 30 s.

**Cost.** 10 KiB each way for a reconnection, and every 5 s from a node that monitors any link. Earlier builds ignore the padding, and send none. A link that works for a fifth of the time or more is still not repaired.
