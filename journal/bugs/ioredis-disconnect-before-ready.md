# An adapted ioredis dropped the writes before `disconnect()`

**Showed** with no fault, in short jobs on a `Cluster`: most of twenty last writes were missing.

**Cause.** `disconnect` waited for earlier writes only if the library's status was "ready". The adapter answers a cluster's calls over its own connections, so the library may still be connecting.

**Fix.** It waits whatever the status, and lets the library's handshake through meanwhile. node-redis's `close` always waited, and its `destroy` drops writes as the bare one does.

**Test.** `TestRules`: "a write just before a disconnection".
