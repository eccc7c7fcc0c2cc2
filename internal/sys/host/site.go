package host

import (
	"crypto/sha256"
	"encoding/binary"
	"path/filepath"
)

// Path is a digest of a folder's absolute path. Zero is unknown.
type Path uint64

// File names one file. A copy of it is another.
type File struct {
	// Device and Inode are unique only within one boot, and a file system may get another Device each time that it is mounted.
	Device, Inode uint64
	// Born is when it was made, in Unix nanoseconds, or zero if its file system does not say.
	Born int64
}

// Site is where a data folder is: on which machine, at which path, and around which lock file.
type Site struct {
	Identity
	Path Path
	Lock File
}

// Locate returns the site of the folder that has this lock file.
func (id Identity) Locate(lockPath string) (Site, error) {
	dir, err := filepath.Abs(filepath.Dir(lockPath))
	if err != nil {
		return Site{}, err
	}
	digest := sha256.Sum256([]byte(dir))
	lock, err := stat(lockPath)
	return Site{id, Path(binary.BigEndian.Uint64(digest[:])), lock}, err
}

// Differs reports whether a folder is known to have been copied, or taken to another machine, between the two.
// A disk that is put back whole, on the same machine, does not show.
func (s Site) Differs(other Site) bool {
	return s.OtherMachine(other.Identity) || differ(s.Lock.Born, other.Lock.Born)
}
