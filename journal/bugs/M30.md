# M30: a message was sent although its write got `MOVED`

**Found by** a tester. After a move, `SET` and `PUBLISH` at the old primary got `MOVED` and 1. The subscriber then read the old value.

**Cause.** A `PUBLISH` looked only for refusals other than redirects.

**Fix** (`conn/publish.go`). It also looks for the latest redirect of a write, or of a command in a block. It gets the same `MOVED`, so that a cluster client sends both on in order.

**Cost.** See [L59](L59.md): at first a channel of another slot got `TRYAGAIN`.

**Test.** `TestNoMessageIsSentBehindARedirectedWrite`.
