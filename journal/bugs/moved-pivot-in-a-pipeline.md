# One pipeline of matches waited for itself

**Found by** a tester of blocks (a model).

**How it showed.** One connection pipelined 200 matches on a small board, and every second one also credited a hot board. With no fault, about 130 ran in 12 s, and the rest were refused.

**Cause.** A pipeline takes blocks with the same first slot to have the same pivot, and lets them open their shares before their turns. A hot board moved some of those pivots. Later matches then held keys that an earlier one needed, and gave way only by a timer, to open again at once.

**Fix.** A pipeline counts its unanswered blocks whose pivots have moved (`coordinator.Detours`). While it has one, no block opens before its turn. One that had already opened gives way once.
Predicting each pivot was the other choice. A client forgets a board's heat every 10 s, so a whole pipeline would now and then have been misjudged.

**Cost.** Blocks that begin meanwhile run one at a time, in three commits each. Putting the hot board first avoids that.

**Test.** `TestNoBlockOpensBeforeItsTurnBehindOneWhosePivotHasMoved`.
