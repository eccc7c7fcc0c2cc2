# A Node adapter with a timeout of 0 never finds a moved partition

**Open,** and it has no test.

**Found by** a tester of the clients (a model).

**How it shows.** With `{timeout: 0}`, every call for a partition fails with `MOVED` for good after one move. A timeout of 1 ms is enough to avoid it.

**Cause.** The adapter fetches the routes only before a repeat, and there is never time for one.

**The fix to try** is to fetch them after any round with a fault.
