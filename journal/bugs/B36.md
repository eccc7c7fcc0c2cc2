# B36: in an outage, each round of a full pipeline got its own 4 s

**Found by** a tester. With half of 4,096 partitions out, go-redis sent 1,500 `INCR`s through the gateway. It sent them again after 5 s, and 745 counted twice.

**Cause.** The gateway stops reading at 1,024 commands or 4 MiB. The rest was read after 4 s, and had 4 s more in partitions that the first round had not touched.

**First fix.** If a call times out while go-redis's pipeline has stood still for 3.5 s, all that has not started is refused.
Other clients get a second round with [0.5 s](B35.md) first, and the rest is refused only if that has a timeout too. The case above now ends in 4.8 s, with nothing counted twice.

**What failed.** A second round for go-redis too. The gateway waits 750 ms more for a silent node's word on a write, so two rounds took 6 s.

**Rejected.** One round for every client. One stuck partition would then have nearly all commands of a busy shared connection refused.

**Cost.** In an outage of over 4 s, the unread rest of a pipeline is refused in sound partitions too, until its client pauses.

**Now** every client gets a second round of 0.25 s, within [one deadline](../plain-write-deadline.md).

**Tests.** `TestPipelineGetsOneMoreRoundAfterATimeout`, `TestTimeoutEndsTheRestOfItsPipelineSoon`.
