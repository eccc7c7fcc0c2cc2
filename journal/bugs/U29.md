# U29: cheap scripts and blocks were refused while a backup caught up

Found by a check of [U7](U7.md)'s fix. Two clients repeated a script of about a second, beside a finale's scripts and blocks, while a backup restarted.
Plain updates then ran at 95 a second. The finale's scripts ran at under one, and got `CLUSTERDOWN` after 4 s.

**Causes.** All of a partition's scripts counted as one kind of write, and so did all its blocks. And every kind that rested did so until the whole node's account was settled, so a block of a millisecond waited seconds for another's script.

**Fix** (`replica/rests.go`). Scripts are told apart by their digests, and blocks by their commands. Those that an account has not seen yet count together, or a client that never repeats a text would never rest.
A kind rests only until it has had no more than an equal share of the costly writes' quarter. The first change alone brought the scripts to 44 a second, in one run on a crowded machine.

**Cost.** During a rest, the primary hashes each script's name and each block's commands.

**Left.** One script that is cheap or costly by its arguments is still one kind, as is one command.

**Tests.** `TestCheapScriptsAndBlocksGoOnWhileCostlyOnesRest` and `TestBriefCostlyWritesDoNotWaitOutTheRestsOfLongOnes`. `TestCostlyScriptsRestAlthoughEachIsNew` guards the older fix.
