# T5: an export mixed instants of a key, and missed a write

**Found by** the review of c65b260.

**How it showed.** `export --jsonl` paired one value with another's expiry, and gave deleted fields an expiry that nobody had set. `export --to` said verified after a write to a hash with a short-lived field.

**Cause.** Type, expiry, value and the fields' expiries came from separate requests. The check of versions left out every hash whose first field expired before the export's end.

**Fix.** One block reads all of a key (`keyread.go`), and its reply is streamed, so a busy board needs no second try. If the type has changed since the look ahead, the next block asks for every type, and cannot miss again. A read that breaks off starts over with a new header.

`census.go` notes each key's version, and excuses only a key that has gone whole, when it was due to. The comparison always looks at fields' expiries.

Pages between two `VERSION`s, for every large key, would never end on the season's board. They are kept for hashes whose list of expiries passes a reply's limit.

**Cost.** About 40 bytes of the command's memory for each key that expires, and the list of one hash's expiries. A hash past that limit which keeps changing fails the export after five reads.

**Tests.** `TestExportedLinesShowOneInstantOfAKey`, `TestExportSeesAWriteToAHashWhoseFieldsExpire`, `TestExportTakesNoExpiryForAWrite`, `TestHashWithMoreExpiriesThanOneReplyHolds`.
