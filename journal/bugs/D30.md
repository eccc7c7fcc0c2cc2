# D30: a node with short freezes is never replaced

**Found by** a tester, after the fix for [D20](D20.md). A node that ran for 50 ms in every 2.4 s was never marked down, and never in sync either.

**Fix.** A return from any silence of over a second counts as a start, if it soon follows the last and a peer suspected the node meanwhile. Those two conditions spare a node whose only trouble is its link to the controllers,
and one that has a few hiccups in a long catch-up.

**Guessed wrong:** first it counted only if the node was out of its sets. But such a node often catches up in its moments, and so stays in them while it is of no use.

**Test:** `TestShortSilencesCountOnlyAgainstANodeThatItsPeersMiss`.
