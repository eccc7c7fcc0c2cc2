# A flushed script ran again after a switch back

**Found by** a tester of the standby (a model), on real processes.

**How it showed.** A script was flushed while the other region served. After the switch back, `EVALSHA` ran it at a node and at the gateway.

**Cause.** A flush empties the caches by telling the nodes of its own cluster. A standby gets only the change of the shelves.

**Fix.** Each change of role empties a node's cache, and counts as a flush for its gateways.

**Cost.** Each script is fetched once more after a switch.

**Test.** `TestScriptsAndProbesFollowASwitch`.
