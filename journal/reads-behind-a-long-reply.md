# Reads that went back in time behind a long reply

A record of pipelined reads of a hot key, taken while primaries were killed, showed an earlier read with a newer value than a later one on the same connection. Release 0.2.0 does it too.

A long reply is fetched in pieces, and later replies pass it. If the node died meanwhile, the client sent the long read again, after the later reads had been answered. That happened 89 times in 22 kills.

The client now keeps a stream's later replies until the earlier one has come, and drops them if it must be sent again (`client/driver/early.go`). The same 22 kills then showed no case.
