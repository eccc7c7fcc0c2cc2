//go:build !linux

package controller

import "os"

// memoryFile returns an empty file that has no name. Having just been written, it is read from the page cache.
func memoryFile() (*os.File, error) {
	file, err := os.CreateTemp("", diskFile)
	if err == nil {
		_ = os.Remove(file.Name()) // at worst a temporary file stays
	}
	return file, err
}
