# M8: the gateway passed MOVED to a waiter

Found by the review of c65b260.

**How it showed.** Short waits across slots ended in `MOVED` during a move.

**Cause.** If a round failed as the time ran out, its error became the reply. After an earlier failure the client looked for the first key's primary, whichever key had failed.

**Fix.** A broken round is always followed by another look at the keys, by ordinary requests, which follow redirects (`errRoundBroke`).

**Cost.** In an outage, such a wait may end up to 4 s after its timeout.

**Tests.** `TestWaitThatIsRedirectedAtItsEndLooksOnceMore`.
