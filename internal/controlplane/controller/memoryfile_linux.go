package controller

import (
	"os"

	"golang.org/x/sys/unix"
)

// memoryFile returns an empty file that has no name and lies on no disk.
func memoryFile() (*os.File, error) {
	fd, err := unix.MemfdCreate(diskFile, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(fd), diskFile), nil
}
