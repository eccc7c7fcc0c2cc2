// Package locktest tests the nodes' side of blocks across slots on real processes. It plays a
// coordinator that stops at a chosen step, which no real one can be made to do.
package locktest
