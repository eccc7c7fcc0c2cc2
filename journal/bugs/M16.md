# M16: long patterns held a node's messages for seconds

**Found by** the review of c65b260, as a lead.

**How it showed.** 2,000 long patterns held one `PUBLISH` for over 10 s.

**Cause.** A match can take the product of two lengths, and the hub matched every pattern unmetered, under its mutex.

**Fix.** Each match may take time in proportion to its lengths, and one request may spend about a tenth of a second beyond that. A pattern that needs more then is revoked, which closes its subscribers, and `PUBSUB CHANNELS` gets an error. Refusing the message instead would let any subscriber stop others' messages.

**Cost.** Those subscribers are closed. Very many cheap patterns still slow each message.

**Tests.** `TestPatternsThatTakeTooLongTogetherAreRevoked`.
