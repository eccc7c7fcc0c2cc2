# A large pop destroyed its elements unread

Found by a tester.

**How it showed.** A pop of 130 MiB under a request ID emptied the list, and both tries got `UNKNOWN`. Through the gateway, `LRANGE` and `DEL` gave an error and deleted. With `--memory 256MiB`, 40 MiB was enough.

**Cause.** A reply was limited only after its write had taken effect: once by the size that may be stored, and again by the buffers for clients.

**Fix.** Every replica counts the reply, and takes back a call that passes a limit in the log ([whole-blocks.md](../whole-blocks.md)). A reply within it is always sent, and overdraws the buffers if it must.

**Other breaches.** Thirty clients that each popped 20 MiB from nodes with 256 MiB still lost elements, with no fault.

| how | fix |
| --- | --- |
| The node closed a reader that paused for 2 s while the buffers were tight: 180 elements | A connection that is owed taken data gets the full minute |
| The gateway's 4 s ended just after the node had found room and logged the pop: 20 elements | The client waits for a write that takes data as for a long command, and sends none after its timeout |
| The node said `UNKNOWN` of a committed pop that waited behind a long entry | It waits for it |
| The gateway held each reply whole, three times over: 355 MiB | A long reply waits at the node, where it counts, and passes in pieces: 65 to 119 MiB. If the node is lost, the client asks again under the ID and skips what it has passed on |

The room for a reply now also covers ranges under an ID, and retries of long replies. Past 32 MiB over the budget, no write that returns data starts.

**Cost.** A pop can outlast the gateway's timeout. A slow reader of a large pop can make other large pops wait, for a minute at most.

A reply that is far longer than the room set aside for it waits on the disk: see [D8](D8.md).

**Tests.** `TestWriteWhoseReplyIsTooLongChangesNothing`, `TestRepliesOfWritesAreForeseen`, `TestSlowReaderOfWhatAWriteTookOutlastsOtherSlowReaders`, `TestPopIsAwaitedBeyondTheTimeoutWhileItsNodeHasIt`,
`TestCommittedWriteThatTakesDataWaitsToBeApplied`, `TestNoWriteThatReturnsDataStartsWhileTheBuffersAreOverrun`, `TestLongReplyOfAWriteGoesOnAtAnotherNode`, `TestLongPopPassesASmallGatewayInPieces`.
