package main

import "testing"

// docs/limits.md allows the whole process 1.5 times the default buffers.
func TestDefaultGatewayLeavesRoomForItsProgram(t *testing.T) {
	const buffers, executable = usualGatewayBuffers, 64 << 20
	if limit := gatewayHeap(buffers, buffers); limit+executable > buffers*3/2 {
		t.Errorf("with full buffers the collector's limit is %d MiB", limit>>20)
	}
}
