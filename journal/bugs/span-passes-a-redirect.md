# A blocking pop or FLUSHALL ran behind a MOVED

**Found by** a tester of the clients (a model).

**How it showed.** At an edge, `DEL doing` got `MOVED` and the `BLMOVE` behind it ran, so the resent `DEL` erased the new job. At a primary with edges, a `FLUSHALL` passed a redirected `SET`.

**Cause.** Commands that go by no partition's queue were held back by every refusal but a redirect. `TALLOW PARTITION` did not ask the pipeline at all.

**Fix.** A redirect holds those back too. A blocking command with one slot gets the same `MOVED`, so that its client takes it along.

**Cost.** A `KEYS` or `FLUSHALL` that is pipelined behind a redirect gets `TRYAGAIN`.

**Test.** `TestCommandsThatSpanPartitionsDoNotPassARedirect`, and the pipeline's simulator, whose check no longer exempts them.
