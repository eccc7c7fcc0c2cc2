package host

// File names one file. A copy of it is another.
type File struct {
	// Device and Inode are unique only within one boot, and a file system may get another Device each time that it is mounted.
	Device, Inode uint64
	// Born is when it was made, in Unix nanoseconds, or zero if its file system does not say.
	Born int64
}

// Site is where a data folder is: on which machine, and around which lock file.
type Site struct {
	Identity
	Lock File
}

// Locate returns the site of the folder that has this lock file.
func (id Identity) Locate(lockPath string) (Site, error) {
	lock, err := stat(lockPath)
	return Site{id, lock}, err
}

// Differs reports whether a folder is known to have been copied, or taken to another machine, between the two.
// A disk that is put back whole, on the same machine, does not show.
func (s Site) Differs(other Site) bool {
	return s.OtherMachine(other.Identity) || differ(s.Lock.Born, other.Lock.Born)
}
