# L53: a block with a pop and a script delivered its job twice

Found while scripts were made [provisional](../provisional-pops.md). No release had it.

**How it showed.** `MULTI`, `LPOP`, a script that uses a key which it does not declare, `EXEC`. The block returned the job, and left it in the list.

**Cause.** The take's entry ran with all keys at hand, and its verdict ran under the lock. That refused the undeclared key, and the block was undone.

**Fix.** The entry notes whether it has used a key outside its lock, and is then final.

**Cost.** Such a block loses its job if its client leaves before the reply ([A42](A42.md)).

**Tests.** `TestTakeThatUsesAKeyWhichItDoesNotNameIsFinal`.
