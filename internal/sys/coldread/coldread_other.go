//go:build !linux || !(amd64 || arm64)

package coldread

import "github.com/cockroachdb/pebble/v2/vfs"

// Wrap changes nothing on this system.
func Wrap(files vfs.FS) vfs.FS { return files }
