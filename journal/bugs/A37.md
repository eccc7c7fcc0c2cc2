# A37: a write ran behind a reply that was refused for its size

**Found by** a tester. With 512 MiB, `SORT k ALPHA` and `DEL k` on a list of 40 MB gave `OOM`, then 1. Release 0.1 delivered it. `MGET` of five 30 MB strings, then `DEL`, lost them in both.

**Cause.** Only reads held later writes back, and only `OOM` refused those. `SORT` counted as a write, and the limit on a built reply is an `ERR`.

**Fix.** Two functions in `proto/command` now decide: `MayOutgrow` says which calls hold the gate (`conn/gate.go`), and `Error.Refusal` which errors refuse what waits there.

| refused | now |
| --- | --- |
| `SORT` without `STORE` | Is a read, and is charged for its elements once. It keeps its opcode, so stored request IDs still match |
| A pop with a count, `GETDEL`, `LMOVE` and their kin, a read under `ONCE`, a block with any of these or a read | Holds the gate |
| A pop without a count, or a brief read | Can be refused only before it starts, so the primary notes that, and nothing waits. So it is for `LOADING` |
| With an `ERR` for size: a built reply, `KEYS`, `LCS`, the limits of release 0.1, an internal error | Counts like `OOM` |
| One read of a block without writes | Refuses the whole block, since an error within the reply of `EXEC` holds nothing back |
| A request or block that is too large to take in | Refuses what is behind it, if it asks for data |

A write that returns no data is answered by its `OOM`, as in Redis. Otherwise a full disk would refuse the deletes that are pipelined to free it.

**Cost.** One connection's pops with a count, `GETDEL`s or blocks with a read run one a commit in each partition. A sorted reply must fit in the buffers for clients, like that of any read.

**Tests.** `TestNothingIsDeletedBehindAReplyThatIsRefusedForItsSize`, `TestWriteDoesNotPassARequestForDataThatIsTooLargeToTake`.
