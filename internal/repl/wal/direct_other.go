//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// bypassCache does nothing outside Linux.
func bypassCache(vfs.File) (done bool) { return false }
