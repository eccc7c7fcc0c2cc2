# L13: Ruby's redis 4.8 no longer worked in cluster mode

**Superseded:** aliases gave way to [read ports](../backup-reads.md#read-ports).

**Found by** the review of c65b260. The client raised `ReloadNeeded` on a healthy cluster. It had worked with release 0.2.

**Cause.** A client that gave no library name was shown backups under an alias, such as `::ffff:127.0.0.1`. Ruby's takes roles from `CLUSTER NODES`, which has no such address, so it took each alias for a primary.

**Fix.** Aliases are shown only after `READONLY`, which is how a client says that it wants replicas. The guess from the library's name is gone. Listing the aliases in `CLUSTER NODES` too was rejected: every tool that reads it would then meet made-up nodes.

**Cost.** A nameless client that finds the nodes without `READONLY` reads from primaries, as it did with release 0.2.

**Test.** `TestOnlyAClientThatAsksSeesTheBackupsAndItMissesNoKey`.
