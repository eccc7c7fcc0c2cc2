# A drain did not end its chain of refusals

**How it showed.** After a surge, an edge with 100 stock clients served little for over a minute, and refused 800,000 resends a second. A stall of 5 s at the primary began the same. [An earlier fix](resends-refused-for-good.md) had made drains begin, and a log showed that most of them ended well. Yet the very next command was refused for following a refusal.

**Cause.** What a command follows was set when its input was read, but only if the connection was caught up. A drain's refusals leave in pieces, and the client resends the first while the last is still here.
The connection saw those resends lie unread, and so counted as behind before it read them. They kept what the commands before the drain had followed.

**Fix.** The end of a drain itself says that later commands follow nothing, and arrived after it.

**Test.** `TestResendsThatLieUnreadAfterADrainFollowNothing`. [A second cause](../busy-edges.md#past-the-limit) of the same collapse was the length of the copy's queue.
