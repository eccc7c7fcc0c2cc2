# F4: wrong clocks on most machines win at a start

Found by a review. If all nodes start together and most machines' clocks are a year ahead, the cluster takes that time, and keys expire for good.

**After a reboot it cannot be told from a right clock.** Stop a cluster, wait a year, and start it. Every disk and every clock is then exactly as in the fault. That cluster must expire its keys,
and must not serve a lock or a session that ended months ago. Only the operator knows which happened, and asking after every long stop would make an unattended restart refuse ordinary work.

A review found one case that could be told: the machines keep running, and only the nodes stop. The kernel's time since boot then shows that no year has passed.
It is not used, because stopping the nodes, setting the clocks and starting again is also how an operator makes the cluster take a leap that is right. Refusing that needs another way to say so,
and would not help against the usual cause, a wrong hardware clock at boot. One right clock among wrong ones proves nothing either: a machine without a battery resumes from the time at which it stopped.

The rest of what can be known is used. While any node runs, it keeps the time on its monotonic clock, a step is waited out for `--id-retention`, and one of over 30 days is not followed.
A minority of clocks never decides (A2). The shipped units wait until the clock is synchronised (E6). Once the clocks are put right the cluster works again (B8).

**Tests.** `TestLeapForwardIsFollowedOnlyWhenAllNodesHaveStopped`, `TestClocksStepOnEveryMachine`.
