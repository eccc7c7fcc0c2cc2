# B27: a clock that was being slewed expired keys early

Found by a tester. While chrony slews a slow clock right, at up to 8.3%, the monotonic clock runs fast too. A 60 s lock went to a second client after 55.7 s.

**Cause.** A node took back at most 1 ms for each message from the controllers, since it could not tell a late message from a lead of its own.

**Fix.** Messages now prove how late they can be (B18), which bounds the true time from above. A node that is past that bound by what drift can explain falls back to it at once.
The tester also read that a leader which had heard nobody for 2 s took the first node's time, and would spread its drift. A minority's time is now told only to nodes that have none.

A second tester then slewed the leader's own machine while another was down. No majority corrected the leader, and every node followed it ahead. So a running node
is now corrected only while most machines' clocks confirm the leader's time.

A node that gets no correction still runs at its machine's rate. `CLOCK_MONOTONIC_RAW` would avoid that, but Go's timers don't use it.

**Tests.** `TestClockThatIsBeingSlewedDoesNotRunAhead`, `TestOneNodesDriftDoesNotSpread`, `TestLeadersOwnClockCorrectsNoNode`.
