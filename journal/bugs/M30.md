# M30: a message was sent although its write got `MOVED`

**Found by** a tester. After a move, `SET` and `PUBLISH` at the old primary got `MOVED` and 1. The subscriber then read the old value.

**Cause.** A `PUBLISH` looked only for refusals other than redirects.

**Fix** (`conn/publish.go`). It also looks for the latest redirect of a write, or of a command in a block. If its channel has that slot, it gets the same `MOVED`, so that a cluster client sends both on in order. Otherwise it gets `TRYAGAIN`, as `SPUBLISH` always does.
`MOVED` for any channel would work, since every node can publish, but it would spoil the client's table of slots.

**Cost.** After a move, a stock cluster client can see that `TRYAGAIN`, until it has the new table.

**Test.** `TestNoMessageIsSentBehindARedirectedWrite`.
