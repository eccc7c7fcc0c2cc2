# D85: after one end of a cut link was drained, the other stayed empty

**Found by** a tester. The controllers emptied one end, and the operator drained the other. The first stayed `unreachable`, and after a death in its zone, repair left every partition in two zones.

**Cause.** `blame` took no notice of drains. With both ends empty it kept to the one that it had blamed already.

**Fix.** Links between nodes that stay are settled first. Any link that is left is blamed on its draining end, and on neither once that is empty.

**Test:** `TestALinkToADrainedNodeKeepsNoOtherEmpty`.

**Cost.** A draining node with a broken link shows as `unreachable` until it is empty.
