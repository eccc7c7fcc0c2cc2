# D63: after a patch, an idle node rewrote one blob file without end

**Found by** a tester, at 1,000 to 2,000 files a second. An undamaged node did the same at 2 MiB a second. No other blob file could be rewritten meanwhile, so their garbage stayed.

**Cause.** When Pebble splits a table, for [a patch](D38.md) or a staged copy, it shares out the table's references to blob files by size. A part that keeps more than its share seems to leave garbage, which no rewrite frees.

**Fix.** A rewrite that frees nothing stops further ones, and has the split tables compacted, which makes their figures exact (`records/falsegarbage.go`).

**Rejected.** A minimum age for rewrites. Pebble reads it once, sets no timer for it, and still cycles through several such files.

**Guessed wrong.** The first version listed the split tables once, and so compacted the same 30 MB again for each that had already gone.

**Cost.** One needless rewrite, and one compaction of each split table.

**Test.** `TestBlobFileOfASplitTableIsNotRewrittenForEver`.
