# ZINCRTIE ranks a last-moment player first

**Found by** a tester who compared Tallow with outside documents (a model).

**How it showed.** At 10¹² points, a match from the season's last 8 minutes got no fraction. An earlier match that arrived later then set its own, so the tie depended on the order of arrival.

**Cause.** The score was kept from rounding up to the next point, but not from rounding down to this one, which means that there is no tie-break.

**Fix.** From level 7, a positive tie-break gives at least the next number above the points.

**Cost.** One comparison.

**Test.** `TestTinyTieBreakIsNotTakenForNone`.
