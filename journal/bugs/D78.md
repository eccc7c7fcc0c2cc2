# D78: one client's long pops stopped all other pops on a node

Found by a tester.

**How it showed.** A client pipelined pops of up to 100 MB and read them slowly. Another client's tiny pops on that node got `CLUSTERDOWN` for 20 s.

**Cause.** Since [A60](A60.md), a pop may go on without room, and its reply waits on the disk. That counted as a reply which was far longer than its estimate, and those stop every write that returns data.

**Fix.** Such a reply is not counted (`NoteSpill` in `proto/call/allowance.go`).

**Cost.** None on the request path.

**Test.** `TestReplyThatWentOnWithoutRoomStopsNoOtherPop`.
