# A50: a rebuild of the map did without the only holder of the writes

**Found by** a tester. n2 crashed and left the sets, n3 crashed, n2 returned, and writes went to n1 and n2. Then the controllers' folders and n1's were lost.
The map was rebuilt from n3's, in which n2 was down and in no set, so nobody waited for it. All 500 writes were lost under HEALTHY.

**Cause.** A rebuild did without such a node unless some offer showed a later map. The only other witness of its return had lost its folder.

**Fix.** A rebuild waits for every node that has not been removed. Waiting only when a folder is blank would miss one that was rolled back.

**Cost.** With a node that is long dead, controllers that lose their folders need `tallow recover`.

**What is left.** A second tester added a node while all others but n1 were down. With n1 empty, no map names the newcomer, so nobody can wait for it, and it is overwritten if it comes late. [L8](L8.md) has since fixed that.

**Test.** `TestRebuildWaitsForANodeThatMayHaveReturnedUnseen`.
