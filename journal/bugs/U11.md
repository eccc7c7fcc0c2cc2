# U11: two controllers passed for healthy

**Found by** the review of c65b260. With two controllers, status exited with 0, though the loss of either stops failovers.

**Cause.** A machine with half the controllers was only a notice, and none at all on loopback.

**Fix.** It is a problem, and machines are told apart as for `can_lose_machines`.

**Cost.** A cluster with one or two controllers, or with most on one host, is never `HEALTHY`.

**Test.** Three rows of `TestStatusFindings`, two of which required the old verdict.
