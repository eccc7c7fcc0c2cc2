package main

import (
	"log/slog"

	"github.com/dustin/go-humanize"

	"lanternfall.example/tallow/internal/node"
)

// usualGatewayBuffers is the default where memory is plentiful.
const usualGatewayBuffers = 1 << 30

// usableMemory is the part of a limit that budgets may take. The rest is for their overshoot and for page cache.
func usableMemory(limit int64) int64 { return limit / 4 * 3 }

// nodeMemory returns a node's budget: the one asked for, or else the default, within the process's limit.
func nodeMemory(asked byteSize, limit int64, logger *slog.Logger) int64 {
	return fitMemory("--memory", int64(asked), node.UsualMemory, limit, usableMemory(limit), logger)
}

// gatewayBuffers is like nodeMemory. Buffers get half as much, since the heap holds garbage besides.
func gatewayBuffers(asked byteSize, limit int64, logger *slog.Logger) int64 {
	return fitMemory("--buffers", int64(asked), usualGatewayBuffers, limit, usableMemory(limit)/2, logger)
}

// gatewayCopyRoom is like nodeMemory. By default copies get what the buffers and their overdraft leave.
func gatewayCopyRoom(asked *byteSize, buffers, limit int64, logger *slog.Logger) int64 {
	const usual = 4 << 30
	left := max(usableMemory(limit)-buffers-buffers/2, 0)
	switch {
	case asked == nil:
		return min(usual, left)
	case *asked == 0:
		return 0
	}
	return fitMemory("--memory", int64(*asked), usual, limit, left, logger)
}

func fitMemory(flag string, asked, usual, limit, fitting int64, logger *slog.Logger) int64 {
	switch {
	case asked == 0:
		return min(usual, fitting)
	case asked > limit:
		logger.Warn("lowering "+flag+", which is above the memory that this process may use",
			"asked", humanize.IBytes(uint64(asked)), "limit", humanize.IBytes(uint64(limit)), "budget", humanize.IBytes(uint64(fitting)))
		return fitting
	}
	return asked
}
