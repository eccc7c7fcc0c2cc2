# A gateway answered a retried pop with a null

**How it showed.** By reading, and then with a scripted node. A client sends `ONCE id LPOP k` again, after its first attempt took the last element. The same pipeline has a plain write and a pop in doubt, and the partition is out for 1.5 s.
The retry got a null in place of its stored reply, so the job was lost.

**Cause.** A gateway sends `EXISTS` ahead of a plain pop, and answers the pop itself if there is no key. A request that has expired with its pipeline counts as plain for its timeouts, and so took that shortcut too.

**Fix.** Only a pop without its caller's ID has a reply for an absent key (`driver/encode.go`).

**Test.** `TestAbsentKeyDoesNotAnswerAPopWithItsCallersID`.
