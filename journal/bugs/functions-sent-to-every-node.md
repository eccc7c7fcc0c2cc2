# A stock cluster client reports an error for a `FUNCTION LOAD` that worked

Open.

**How it shows.** redis-py's `RedisCluster` raises an error from `function_load` without `replace`, and from `function_delete`. The change has been made all the same. Its adapter does not.

**Cause.** In a Valkey cluster each node has its own libraries, so the client sends the command to every primary. In Tallow the first changes the whole cluster, and the others find that the library already exists, or is gone.

**Options.** A node could accept a load of the code that it already has, and the deletion of a library that is missing. That would hide both errors from a client that asks one node, so it was not done.
