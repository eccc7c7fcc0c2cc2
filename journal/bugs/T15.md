# T15: older releases were not kept away from a newer cluster

**Found by** the review of c65b260. Release 0.2's `backup` ran at level 4, and tore a block. Its node replayed and flushed a level 4 folder before the controllers refused it.
Level 5 did the same with 0.3: its admin commands gave orders, its controller rewrote the file, and its `restore --check` called a sound backup damaged.

**Cause.** Only the controllers knew the level, and checked only nodes and each other. Nothing that an older build reads first had changed.

**Fix.** The older builds can't be changed, so each refusal uses a check that they already make.

| the older | is refused by |
| --- | --- |
| Node | Format 3 in `node.json`, written with the first map of level 5 |
| Controller | Format 3 on the stored term, in the transaction that stores the level. The CRC is right, so it does not set the file aside |
| `tallow dev` | Version 2 in `dev.json`, or it would append to the members' logs |
| Admin command, `backup`, `archive`, `restore` | Every controller, since requests now state their level. Nodes check each transfer too, for a tool that got its map before the level rose |
| `restore --check` | Backup format 3 and archive format 2 |

A new version of the links' handshake was rejected: a listener sends it before it knows the caller, so it would also end the upgrade's undoing.

**Cost.** A script that watches an upgrade with the old `tallow status` gets an error once the level rises.

**What remains.** Old gateways, `import`, `export` and `bench` are clients, like any program with the older Go client, and go on working. A controller on an empty folder knows no level, and refuses no tool.

**Tests.** `TestOlderReleasesAreRefusedAndChangeNothing` runs both releases' real programs, and compares the folders' files. Every other subcommand of both was run once against level 5.
