# One node on a drill's folder halts the cluster

Open.

**How it shows.** All folders are copied, and the copies run as a drill with other controllers and another secret, until their map's version is the higher. The live cluster is stopped, one node's folder is replaced by the drill's, and all is started.
No partition serves, and `tallow status` says that the controllers have lost history. Emptying that folder does not end it. Two runs of `tallow recover --accept-data-loss` do. They warn that all data may be lost, but in one trial the live write was then read.

**Cause.** The node notices that its log has run elsewhere, but still reports the version of its saved map. The controllers take a version that they lack for proof that they were rolled back.

**Option, not tried.** A folder that has branched could set its map aside, if that came from other controllers. A real move to other controllers must still keep it.
