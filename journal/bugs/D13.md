# D13: the recipes hung on a silent primary

**Found by** a tester (`recipes_hang_on_silent_primary`). ioredis, node-redis and redis-py have no timeout by default, and go-redis tried the silent node for 30 s.

**Fix.** Each recipe gives an attempt 5 s, which is longer than a node holds a request. ioredis and redis-py need an option for that, which the recipes export.

**Tried.** node-redis's `socketTimeout` passed the case, but it is Node's timer for inactivity: it closes idle connections, and by its documentation any write restarts it.
So that recipe sends its retry without a key. Another node's `MOVED` then makes the library fetch the slots.

**Test.** `TestLibrariesLeaveASilentPrimary`, for all five libraries.
