# B19: the rest of a pipeline ran behind a refusal

**The mechanism is gone.** A refusal no longer waits for a pause. [The contract](../contract.md) goes by what had arrived, and a drain ends a chain of refusals.

**Found by** a tester: `deep_pipeline_runs_behind_refusal`, `gateway_runs_behind_refusal` and `after_chain_skips_refusal`.

| where | cause | fix |
| --- | --- | --- |
| Past a node's limit on a pipeline | Input that had lain in the socket passed for a new arrival | It counts as behind the refusal until the client pauses (`conn/lull.go`) |
| The Go client and the gateway | A request that timed out left its lane, and the rest went on | They fail with it (`client/order.go`). The gateway and `Pipeline` give each request its `call.Turn`, so those not yet submitted fail too |
| A chain of `TALLOW AFTER` | A refusal for being out of turn was not recorded | It is. Streams that share a connection would then keep each other refused, so the Go client says `TALLOW RUNS`, and keeps the old rule, which is sound for runs |
| `FLUSHALL`, `SCAN`, split commands (found while fixing) | No partition heard of their refusal, so a resent `FLUSHALL` wiped the writes behind it | Their refusal covers all partitions, and later writes wait for them (`Call.Span`) |
| Behind `UNKNOWN` (likewise) | Each logged write expired by its own age, so a later one was acknowledged | They end together |

A refusal that only follows another is not recorded for a plain connection. One that never pauses would be refused for good.

**Cost.** Through the gateway, a connection's `MSET` or `DEL` of several slots runs one at a time. A Go client of 0.1.0 has more of its streams' requests refused and resent after a refusal.

**Tests.** `server/order_test.go`, `TestRefusalRunsDownAChainOfRequests`, `TestStreamEndsWithARequestThatTimesOut`. Three of the gateway's scripts expected writes to run behind `UNKNOWN`, `OOM` or `CLUSTERDOWN`.
They now expect `TRYAGAIN` there, and send the rest after reading it.
