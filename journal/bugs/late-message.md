# A plain PUBLISH was delivered seconds after its client had left

**Found by** a tester who checked records of requests against the promises (a model).

**How it showed.** All nodes were paused. A client published, and hung up. The message arrived when they resumed, beside whatever that client had sent since.

**Cause.** Nothing recalled a message from the relay, and a hub took a copy however old it was.

**Fix.** A hang-up or timeout withdraws the message. A link carries a time, after which its hub refuses copies, and the later ones of their slot. The relay sends again those that are still wanted (`pubsub/late.go`). Hubs do so from feature level 7.
The first version sent a long line on a slow link twice, and gave up most of it. Now a link's window starts at 64 KiB and grows with prompt answers, and a copy gets up to 2 s more for the bytes ahead of it. So behind a full window a message can still be 2 s late.

**Cost.** One more short request in every 50 ms of a link's use. A lone publisher made 1,070 to 1,170 messages a second against 1,200 to 1,580, and pipelined ones as many as before, on a very busy machine.

**Test.** `TestMessageThatItsHubsReadLateIsSentOnlyIfItIsStillWanted`.
