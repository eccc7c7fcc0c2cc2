# A stock cluster client reported an error for a `FUNCTION LOAD` that worked

**How it shows.** redis-py's `RedisCluster` raises an error from `function_load` without `replace`, and from `function_delete`. The change has been made all the same. Its adapter does not.

**Cause.** In a Valkey cluster each node has its own libraries, so the client sends the command to every primary. In Tallow the first changes the whole cluster, and the others find that the library already exists, or is gone.

**Fix** (`library/echoes.go`). The first node tells the others before it makes the change. Each then answers it once with success, if it finds the libraries as the change would leave them. Those are the replies of Valkey's nodes, which would each have had the change still to make.
A node makes one such change at a time, or two of its own clients could both succeed. A node that could not be reached, or that restarts in between, still gives the error.

| option | why not |
| --- | --- |
| Always accept a load of the same code, and the deletion of a missing library | It would hide both errors from a client that asks one node |
| Keep in the catalog which nodes have been asked | Every node would write the whole catalog, and change its version |

**Cost.** One message to each node for such a change.

**Test.** `TestChangeOfALibraryMayBeSentToEveryNode`.
