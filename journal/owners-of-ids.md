# Who may get a stored reply

**Problem.** A kept ID is an order's number, which anyone can guess, and it lasts for a year. [A tester](bugs/replies-of-other-users.md) read and forged other users' replies with one. The fix had to keep the replies that release 0.5 had stored, keep its Go clients working, and add nothing to a score update.

| option, judged by reasoning | verdict |
| --- | --- |
| Every write carries its user | A gateway shares its links, so each score update would be longer. Two users with the same rights could no longer retry each other's events |
| A step carries its whole block, for the node to check | Exact, but the Go clients of release 0.5 don't send it. It does nothing for scripts |
| Mix the user into the fingerprint | Old records need a second look-up without the user. A client chooses its step's fingerprint, so that look-up would find any record |
| Exempt generated IDs, which are hard to guess | A feed shows them |
| Store an owner, only for requests that no node can check | Chosen |

**Decision.** `requestid.Owner` has the rule. A request is *personal* if it has a restricted user's script, or is such a user's step. A record answers a request of the same user, and any other only if neither is personal.
A script already carries its user's permissions, which begin with the name. A node writes the name into a step as it checks it. A gateway names its client in its own steps, without making them personal, so one user can retry through a gateway what it began in the Go client, and the other way round.
Every record of level 7 has an owner, if only "anybody". That byte is what tells it from an old record.

**Wrong guess.** Letting unrestricted users see every reply looked harmless. But they would then believe a forged one.

**Cost.** Requests a second from a restricted user through a gateway, in three alternating runs on a busy machine. The new build also had other fixes, and the runs differ by more than the builds do.

| request | release 0.5.0 | with owners |
| --- | --- | --- |
| `ONCE ZINCRBY` | 222,000, 134,000, 106,000 | 176,000, 156,000, 130,000 |
| `INCR` under a kept ID | 48,000, 37,000, 31,000 | 38,000, 29,000, 38,000 |
| `ONCE EVAL` | 94,000, 79,000, 56,000 | 64,000, 45,000, 62,000 |
| A match under `ONCE` | 2,700, 7,100, 9,000 | 6,500, 7,500, 7,800 |
