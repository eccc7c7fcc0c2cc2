# D14: SIGHUP, and a removed node under its unit

Found by a tester. [D14-files.md](D14-files.md) has the parts about files.

- **SIGHUP ended a server without a word.** Nodes, controllers and gateways now log it and carry on. Test: `TestServersOutliveSIGHUP`.
- **A removed node was started again for ever.** It now exits with status 3, on which its unit stops. Test: `TestStartsAgainWithoutARemovedNode`.
