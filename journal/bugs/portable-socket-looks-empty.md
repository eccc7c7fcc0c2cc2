# Without event loops, a write could pass the refusals before it

**How it showed.** `TestRestOfAPipelineThatFindsNoRoomIsRefused/portable` got `OK` after 78,873 refusals, in 19 of 60 runs on starved cores. Linux servers don't use that transport.

**Cause.** A refusal holds back all input until the connection has caught up with its socket. The portable transport could not look into one, and took a short read that ended between two requests for the end of the input. More was often on its way by then.

**Fix.** It asks the kernel how much is unread, as the event loops do, and remembers the answer while its reader has bytes in hand.

**Test.** The same one, which then passed 60 of 60.
