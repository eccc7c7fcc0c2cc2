# M1: a worker that had left took a later job

Found by the review of c65b260.

**How it showed.** Workers waited at a frozen primary and hung up. Two seconds later the gateway ran their commands at the next primary, where they took jobs that had been pushed since.

**Cause.** A round in doubt was settled by sending the same pop again under its ID. If the round had not run, that was a new pop. A last attempt, and a pop across slots, also went on for five minutes after a hang-up.

**Fix.** The ID is fenced with a read, and the pop is sent again only if that gets `IDREUSED` (`withdraw` in `driver/blocking.go`). A hang-up ends the other attempts at once.

**Cost.** One more entry for a round in doubt that had run.

**Tests.** `TestRoundInDoubtIsFencedOnceItsCallerHasLeft`, `TestLastAttemptOfAWaitIsNotSentAgainAfterAHangUp`, `TestWaitersFollowTheirPartitionUnlessTheyHaveHungUp`.
