# U12: Pebble's rewrite of a damaged blob file ends the node

**Found by** the review of c65b260.

**How it showed.** The process panicked with `unknown metadata type: <nil>`, on a goroutine of Pebble's.

**Cause.** Pebble 2.1.7 names no file when a rewrite reports a bad block of its input. The store checked that file first, but Pebble then read it again.
So a read that went wrong only then, or damage older than the inventory, still got through. The tables that a rewrite reads were blamed at first, but Pebble's source does name those.

**Fix.** The store's file system verifies the checksum of each block that is read from a file under rewrite, before Pebble sees it (`checkBlock` in `data/storefiles`). The node then restarts and checks its folder, as for any damage.

**Cost.** One more CRC-32C over what is rewritten. It relies on Pebble reading whole blocks, which an upgrade of Pebble must check.

**Test.** `TestDamageThatARewriteMeetsIsReported`. The row's controller with a looped page is [F10](F10.md).
