# Matches ran ahead of the workers that waited for their jobs

Found by a tester of blocks (a model).

**How it showed.** Sixty workers waited on a list. Four clients' matches each had `RPUSH` and an `LTRIM` to two elements, and 20 of 40 jobs were trimmed away.

**Cause.** A key's open shares finish back to back, and a waiter can't run while any of them holds the key.
A second hole was found by reading. While any waiter of a partition waited for a lock, every step passed the waiters of all its keys.

**Fix.** The primary lets shares hold an awaited key together only if each does no more than push to the far end of a list, from which every waiter takes one element and which is all that they name. Any other share starts when no open share holds a key that those waiters name, and they are served before the next (`serve/awaitedshares.go`). No write runs ahead of shares on such a key.
A step now passes only waiters that are themselves held up by a lock, and an open Prepare passes none.

Only the gate has changed, so this holds at level 6 too. Shares that were open before a waiter came may still run before it, as if it had come a few milliseconds later.

**Cost.** Matches [take turns](../lone-shares.md#cost) on a capped queue, a stream or a sorted set with idle workers, and on a list whose workers use `BLMOVE` or name several keys.

**Tests.** `serve/awaitedshares_test.go`.

## Still open

Shares that only push still run back to back, so their replies count the jobs of waiters. Beside four waiters with request IDs, four such matches got 1, 2, 3 and 4 in each of 20 rounds, as they do from 0.5.0. Plain pushes all get 1, and the manual allows more only for a waiter without a request ID. Each waiter does get its job. To make those matches take turns would cost [most of their rate](../lone-shares.md#cost). `TestOpenBugMatchCountsTheJobOfAWaiterWithARequestID` shows it.
