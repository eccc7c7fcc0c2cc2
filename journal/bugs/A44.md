# A44: `SORT` did not count as returning data

**Found by** a tester. Through the gateway, a block of a slow `SORT` and a `DEL` got `UNKNOWN` after 4 s, and the list was gone unread. And values that `SORT` had returned were in backups taken after their deletion.

**Cause.** `SORT` is a write in the command table, so without `STORE` it was neither a read of data nor a pop.

**Fix.** It is a read ([A37](A37.md)), so a block with a write behind it takes data, and is waited for. Alone it gets no request ID. In a block its stored reply is left out of backups,
from feature level 3 on, since replicas must agree on that. Room is set aside for its reply.

**Cost.** None.

**Tests.** `TestCallsThatTakeDataOrMayOutgrowALimit`, `TestBackupHoldsNoDeletedValueInAStoredReply`.
