# C3: idle connections killed a node, or shut members out

Found by a tester. Only the client port knew the limit on open files, and silent sockets filled the room for handshakes.

**Fix.** Each use has a share of the limit, and a full lobby closes its oldest silent connection. See [settings.md](../settings.md).

**Tests.** `TestIdleConnectionsShutNoMemberOut`, `TestIdleHTTPConnectionsMakeWay`, `TestSharesFitTheLimit`.
