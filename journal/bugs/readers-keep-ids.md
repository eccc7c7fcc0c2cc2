# A user who might only read could keep request IDs

**Found by** a tester of users and secrets (a model).

**How it showed.** Such a user read a key under the kept IDs of coming orders, which then got `IDREUSED` for a year. It could also fill every disk with the replies of its reads. Nothing deleted those, not even `FLUSHALL`.

**Cause.** A wrapper needed only what its command needed. That was harmless while every ID had a date, and lasted ten minutes.

**Fix.** A kept ID needs write access to its first key, and some command that writes (`acl.Permissions.CheckID`). That is checked for a command, again at `EXEC`, and for a step. A referral may lead to a board that its block only reads, so the generated ID there needs write access to any key.

`FLUSHIDS` is the way out of a disk that is full of kept IDs. It forgets all of them, and no key. A bucket's name must never be used twice, so the names now have a count of such flushes above their times.
Forgetting only the oldest was the other choice. But records lie by their expiry, in buckets of up to 200 days, so that would take a scan and a write for each record, on a full disk.

**Cost.** A reader's retry under a kept ID of release 0.5 gets `NOPERM`. It can read again without the ID.

**Left.** A reader can still use up a dated ID, for `--id-retention`, if it guesses the event's millisecond. Readers need such IDs, since the Go client and the adapters pin reads under them. `TestOpenBugAReaderUsesUpADatedID` shows it.

**Tests.** `TestRequestIDsGoByTheirUsersRights`, `TestFlushIDsForgetsOnlyKeptIDs` and `TestForgottenKeptIDsFreeTheirSpaceAndLaterOnesExpireOnTime`.
