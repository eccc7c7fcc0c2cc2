# S3: a connection passed to the next user of its name

**Found by** the review of c65b260. A user was deleted and made anew while a gateway was paused. The old connection went on with the new rights.

**Cause.** Sessions and relays found their user by name.

**Fix.** From level 5 the controllers stamp each user with the map that made it, and a login names that stamp. A random number would have done, but [S6](S6.md) needs the stamp too.

**Cost.** About 35 bytes of the map for each user.

**Test.** `TestPausedGatewayGrantsNothingThatWasRevokedMeanwhile`.
