# D93: large boards that don't fit together take turns, and their updates time out

It is open. [Call limits](call-limits.md) has the figures, and the cure for blocks that name both boards. The test is in `exec/engine/opening_test.go`.
