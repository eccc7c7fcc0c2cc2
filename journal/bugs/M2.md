# M2: putting an element back revived a list, or dropped its expiry

Found by the review of c65b260.

**How it showed.** A worker hung up just as a push came. The list existed after its `DEL` had been answered, or had lost its expiry.

**Cause.** The pop was final, and an ordinary push undid it later.

**Fix.** The pop is [provisional](../provisional-pops.md), and the put-back is gone.

**Cost.** See that page. Until an upgraded cluster has level 5, a pop is final and nothing is put back.

**Tests.** `TestAHangUpNeitherRevivesAListNorDropsItsExpiry`, `TestProvisionalTakeRemovesWhatItRepliedOrLeavesNoTrace`.
