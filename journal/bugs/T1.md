# T1: `restore --match` deleted a live key whose old value expired meanwhile

**Found by** the review of c65b260.

**How it showed.** An operator took ten seconds over the question. Two sessions, whose values in the backup ran out in that time, lost their live values too, and the command printed `restored 3 keys`.

**Cause.** The command judged expiry once, by its own clock. `fillKey` then deleted the key, built a value that was already over, and left nothing.

**Fix.** Every value is now built under a draft's name, even one of a single piece. From level 5, `fillKey` leaves the key alone if the finished draft does not exist at the entry's time, and replies 0. The command counts those keys apart. Its plan takes the time from a node, so a fast clock on the operator's machine no longer leaves out values that are still good.

I weighed a way that needs no level: finish the draft, and move it with a second, empty piece, which fails if the draft has gone. A kill between the two would leave a finished, perhaps frozen draft for as long as the value's own life, so I dropped it.

**Cost.** Below level 5 the command restores a value that expires only with `--prefix` ([T22](T22.md)).

**Tests.** `TestKeyWhoseOldValueExpiresAtTheQuestionIsKept`.
