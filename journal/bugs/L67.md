# L67: a gateway ran a script that was flushed elsewhere

**Found by** a tester. After `SCRIPT FLUSH` at a node, a gateway still ran `EVALSHA` in a block or across slots, while its `SCRIPT EXISTS` said 0. The script that runs is the one whose digest the client sent.

**Cause.** A gateway heard of no flush but its own, and trusted its cache where it must send the text itself.

**Fix** (`library/flushes.go`). Each gateway keeps asking every node for its count of flushes, which the node holds until that changes. A flush is answered once the gateways have asked again, or after 0.4 s.
A node that missed a flush, as in a pause or a cut, kept its cache for ever. It is now told again until it answers.

| option, judged by reasoning | verdict |
| --- | --- |
| Read the shelf for each such call | A round trip for each, and failure while the shelf's partition is down |
| Leave the digest in a block of one slot | After a flush elsewhere, the gateway would not shelve an `EVAL` again, and a later `EVALSHA` in a block would fail alone |
| **Tell the gateways** | Chosen. It costs each gateway one idle connection to each node, and nothing for each call |

**Tests.** `TestGatewayRunsNoScriptThatWasFlushedElsewhere`, `TestANodeThatMissedAFlushIsToldAgain` and `TestFlushEndsOnceTheGatewaysHaveEmptiedTheirCaches`.

## A paused gateway

Found by a tester (a model). A gateway that was paused during the flush ran the script in the calls that it read as it woke.

**Fix.** A gateway trusts its cache for 1.3 s after a node's last answer, which it dates by its own question. After that it asks the shelf. A flush waits 1.4 s for a gateway that does not answer, so it outlasts the lease.

**Cost.** A flush takes 1.4 s while a gateway hangs, and 1.9 s while a node does, where it took 0.5 s.

**Still open.** By reading, a node that has missed the flush can run the script until it is told again, which is tried every 0.5 s.

**Test.** `TestPausedGatewayAsksTheShelfOnceAFlushHasEnded`.
