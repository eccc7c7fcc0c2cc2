# A finished import reports that its link is down

**Found by** a full run of the tests, in which `TestFollowDecidesFieldExpiriesByTheirTrueTimes` failed once.

**How it showed.** An `import --follow` that had run for two seconds ended with "the link has been down for 1m0s".

**Cause.** The end of the import cancels two contexts in turn: the link's, which closes the socket, and the reader's. Between the two, the reader took the closed socket for a break, and dialled again. That attempt was cancelled, and a cancelled attempt was reported as an outage. The order is inferred from the code and the message.

**Fix.** A cancelled attempt returns the context's error, which ends the import as usual.

**Cost.** None.

**Test.** `TestARedialThatIsCancelledIsNoOutage`.
