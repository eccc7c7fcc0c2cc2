# C5: a cluster link was authenticated only at its start

Found by a review. Without TLS, whoever could write into an established link could send entries and orders, since a frame carried only a checksum.

**Fix.** Both ends derive a key for each direction from the secret and the handshake's nonces. Each later frame carries a GMAC under that key and its number, in place of the checksum.
Links under TLS, or with no secret, are unchanged.

HMAC-SHA256 for each frame was the other option; it is several times slower on large frames. Encrypting too would need a copy of each payload, and TLS is there for that.

**Cost.** 12 more bytes a frame. It is part of peer protocol 2, which refuses release 0.1 anyway.

**Test.** `TestLinkWithASecretTakesOnlyTheOtherEndsFramesInOrder`.
