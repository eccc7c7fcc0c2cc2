# N36: the ioredis adapter runs a part of a block outside it

**Found by** a tester of the clients. A block that was called during a reconnection, and whose new connection was reset too, counted most of its scores twice, with no error.

**Cause.** ioredis empties its offline queue one write at a time, and puts back what follows a failed write. That tail went out on the next connection, without `MULTI` or the ID. Reading the library showed a second way: while it checks that a connection is ready, it lets commands such as `MULTI` and `EXEC` pass its queue.

**Fix.** A command goes only on the socket that had the start of its round. And a round is handed to the library as a pipeline, none of which passes the queue. The other libraries write a round as a whole, or drop its rest.

**Cost.** None.

**Test.** `TestRules`: "a block that meets a new connection stays whole" and "a block that is cut twice".
