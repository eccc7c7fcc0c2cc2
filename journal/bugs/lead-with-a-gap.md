# A new subscriber gets messages out of order

**How it showed.** `TestEachMessageComesOnceInOrderAndSoonThroughEachFault` failed in 10 of 600 runs of its paused primary, on a busy machine: messages 40 to 59 came before 20 to 39.

**Cause.** In a topic's first 0.5 s, a relay trusts the hub that brought the first message, and holds the others' copies. But that hub can have a gap, as when it is out of the in-sync set for a moment. Its later messages then passed the held ones.

**Fix.** Each copy is preceded by the held copies that its publisher numbered lower, in the same slot (`Relay.catchUp`). None of 1,200 runs failed then. `TestHubThatMissedAMessageDoesNotOvertakeItsHeldCopies` shows it every time.

Numbers give no order between two publishers. By reasoning, a message can therefore still pass another publisher's that fell into such a gap.
