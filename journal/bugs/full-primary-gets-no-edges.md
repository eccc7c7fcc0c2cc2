# A primary at its limit of connections got no edges

**Found by** a tester of overloads (a model).

**How it showed.** 300 clients kept a primary with `--max-connections 200` full. Every edge stayed "cut off", `tallow hot` never returned, and status exited 0.

**Cause.** Edges log in at the client port, and were refused like any client. So the cure for too many clients could not be applied.

**Fix** (`front/conn/guests.go`). While a node has a ticket out, it opens up to a quarter more connections, and 256 at most. Such a guest stays only if its first command is a login by ticket, within 2 s. Any other gets the usual error. The links count towards the limit, so as clients leave, the node returns to it.

**Cost.** A full node uses that many more open files.

**Test.** `TestOnlyATicketPassesTheLimitOnConnections`.

A gateway has no ticket, so one that has no link to a full node yet is still refused there.
