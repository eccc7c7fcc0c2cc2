# F10: a controller's file whose pages loop

Found by a review. bbolt follows page numbers without a limit, so damage that made a page its own descendant would have crashed the controller at each start.

**Fix.** The trees of the file's buckets are walked once before bbolt reads them. A page that is reached twice, or lies past the end, is damage, and the file is set aside like any other.

**Test.** `TestPagesThatLoopAreDamage`. [F10-copy-rate.md](F10-copy-rate.md) has the row's other half.
