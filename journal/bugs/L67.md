# L67: a gateway runs a script that was flushed elsewhere

**Open.** **Found by** a tester. After `SCRIPT FLUSH` at a node, a gateway still ran `EVALSHA` in a block or across slots, while its `SCRIPT EXISTS` said 0. The script that runs is the one whose digest the client sent.

**Cause.** A gateway hears of no flush but its own, and `Library.atHand` trusts its cache where it must send the text itself.

**Not built.** Reading the shelf for each such call would close it. That adds a round trip to each, and has them fail while the shelf's partition is down. Telling gateways of flushes needs a new message.

**To avoid it,** send the flush to every gateway.

**Test.** `TestOpenBugGatewayRunsAScriptThatWasFlushedElsewhere`.
