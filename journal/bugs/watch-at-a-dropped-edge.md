# Dropping an edge cost redis-py its `WATCH`

**How it showed.** Three threads of a redis-py 7.4 cluster client counted up one key with `WATCH`, while the edges of its slot went from three to none. Two transactions wrote the same number. There was no fault, and it was never released.

**Cause.** A node that had ceased to be an edge answered `MOVED` to the read between `WATCH` and `MULTI`. redis-py follows that, and sends the rest of the transaction to the new node with nothing watched. A primary already kept a transaction that had begun when edges opened, but the way back was missed.

**Fix.** A connection goes on relaying until its transaction ends. Relaying is right at any node, whatever the map says.

**Test.** The end of `TestEverythingOnAHotSlotWorksAtAnEdge`.

## Still open

A former primary [now relays too](watch-lost-in-a-move.md). redis-py still drops the watch when its node dies, or when another thread has changed the client's table of slots. The node that gets the block never saw the `WATCH`, so it can't tell.
