package clustermap

// Formats are the numbers that stored data bears. A release refuses a higher one than it writes before it reads or changes
// anything, so each level that stores something new needs new numbers. Level6 lacks them, and release 0.4 can misread its data.
type Formats struct {
	// Folder is that of a node or a controller.
	Folder, Backup, Archive int
}

// Formats returns those of data that a cluster stores at the level. They are no higher, so that an upgrade can be undone until it rises.
func (l Level) Formats() Formats {
	switch {
	case l >= Level7:
		return Formats{Folder: 4, Backup: 4, Archive: 3}
	case l >= Level5:
		return Formats{Folder: 3, Backup: 3, Archive: 2}
	}
	return Formats{Folder: 2, Backup: 2, Archive: 1}
}
