# A refused setting bars its connection from data

**Problem.** ioredis with `db: 1` reports a refused `SELECT` only as an event, and `valkey-cli -n 1` only on standard error. Both went on in database 0, where a cache's `FLUSHDB` deleted every key of the cluster.

**Rule** (`session/refused.go`). If a refusal would give later commands another meaning than their sender intends, they are refused until that is put right.
Closing the connection instead would make clients reconnect in a loop, and resend pipelines.

| refused | what later commands would do | now |
| --- | --- | --- |
| `SELECT`, also with a bad argument, in a block or before the password | Reach the wrong data | Barred. In a block it is refused as it is queued, since `EXEC` would run the rest |
| `AUTH` or `HELLO` as another user | Run with all rights | Barred |
| `CLIENT REPLY OFF` or `SKIP` | Get each other's replies | Barred |
| `MULTI` | Run one by one | Queued in a block that aborts |
| `WATCH` | Run unguarded | The block aborts, as before |
| `AUTH` with no user, at a server without a password | The same as was meant | Served. ioredis relies on it |
| `HELLO` for its version, `READONLY`, `CLIENT SETINFO` and the like | The same as was meant | Served. Handshakes try these and fall back |
| `CLIENT TRACKING ON` | Reach the right data, and give true replies | Served, so that a client can fall back to having no cache |
| `SWAPDB`, `MOVE` | Reach the database that they name | Served. These set nothing in the connection |

A connection of the Go client or a gateway is never barred, since one caller's block would then stop all the others.

**Tests.** `server/settings_test.go`.
