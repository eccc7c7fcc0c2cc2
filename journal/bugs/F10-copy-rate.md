# F10: a copy stayed rate-limited after its partition lost its last backup

**Admitted** in the journal. Whether a snapshot was urgent was decided when it was queued, and told to the receiver in its header. A partition that lost its last backup later took no writes until the paced copy ended.

**Fix.** The leader sets a copy's urgency again each second. An urgent copy passes the queue, and an empty frame before each of its frames exempts it from the receiver's rate too.
Starting the copy again as urgent would have been simpler, but throws away what has been sent.

**Tests:** `TestACopyThatBecomesUrgentPassesTheQueue` and `TestACopyThatBecomesUrgentIsNoLongerPacedAtEitherEnd`.
