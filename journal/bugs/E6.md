# E6: the documented deployment failed

Found by a tester. A controller did not find itself where `/etc/hosts` maps its name to 127.0.1.1. The units did not wait for the clock. Default memory ignored `memory.high`, small machines and the other nodes of `tallow dev`.

**Fix.** Each is mended where it arose: the search for the controller's seat, the units, and one function for default memory.

**Tests.** `TestControllerFindsItsSeat`, `TestBudgetsFitTheMemoryLimit`.
