# V12: a test of release 0.3's folders passed only until a reboot

**Found by** CI.

**How it showed.** `TestDataFoldersOpenWhole/v3` failed in 20 runs of 20. All three nodes counted their folders as old disks, and no partition got a primary.

**Cause.** The archive's nodes were killed, and each folder names the boot and process that last used it. In that boot, a node sees that the process is gone.
In any other, it finds a copied folder whose process may still run, and rightly refuses to answer for it (R16).

**Fix.** The test marks that process as ended in each unpacked folder's map. The logs, the stores and the assertions are as before.

**Cost.** The test, rather than the node, decodes release 0.3's map file, with the same function.

**Test.** The same.
