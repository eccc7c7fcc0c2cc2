# G1: a stream's second write took effect alone, in CI

**Found by** CI: `TestStreamKeepsItsOrderWhenARefusalIsLost` ended its first write in `UNKNOWN` after 90 s, last error `MOVED`, and the second write ran.

**Cause.** The test and the client were each wrong.

- The test dropped input on every socket of the client, and closed the first that reported a loss. A client that has been in use for 0.5 to 1 s opens a second connection, for news
  (`client/watch.go`). In CI the second move took a second, so that connection's greeting raced with the second reply, and the test closed the wrong socket. The first reply was then gone from a
  connection that stayed open, which TCP never does. The second got `MOVED` and waited for the first, and `QuietAfter` was an hour.
- When the first write timed out, the client went on with the second. That is [B19](B19.md).

**Proof.** With a pause of 1.1 s before the second write, and a check of which socket was closed, 75 runs: the 73 that closed the data socket passed, and the 2 that closed the other failed, one with CI's very output.

**Fix.** The test loses replies only on a connection that has carried its writes, and is otherwise as it was. It repeats a move that a spurious failover undoes. The client fails what is behind a request that it gives up:
`TestStreamEndsWithARequestThatTimesOut` has CI's history, without processes.
