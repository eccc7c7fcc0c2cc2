# A31: an old node with stray space in its name could not open its folder

Found by a tester. Release 0.1 took `--name "n1 "` as it was. The fix for B15 trims or refuses such a flag, so after the upgrade no value matched the folder.

**Fix.** A folder and the map keep the old spelling, and a plain name matches it. An exact match comes first, so old nodes that differ only in that way stay apart.

**Tests.** `TestOldNameIsFoundByItsPlainSpelling`, `TestFolderOfANameWithStraySpaceOpens`.
