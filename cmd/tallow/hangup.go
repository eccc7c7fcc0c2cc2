package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// outliveHangUps keeps a server running after SIGHUP, which operators send to have one reload its settings or reopen its log.
func outliveHangUps(logger *slog.Logger) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			logger.Warn("ignoring SIGHUP: settings are read only at a start, and files of credentials whenever they change")
		}
	}()
}
