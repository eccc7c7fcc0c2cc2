// Package host tells one machine, one boot and one file from another, by local files alone.
package host

import (
	"os"
	"slices"
	"strings"
)

// Files says where an [Identity] is read. A test stands for another boot or machine by naming files of its own.
type Files struct{ Boot, Hardware string }

// Identity names a machine and its present boot. A field is empty if it cannot be read.
type Identity struct {
	// Boot is drawn by the kernel at each boot. Containers share their machine's.
	Boot string `cbor:",omitempty"`
	// Hardware is the firmware's UUID. Unlike /etc/machine-id, it is not copied with a disk.
	Hardware string `cbor:",omitempty"`
}

// placeholders are what firmware gives when its maker has set no UUID.
var placeholders = []string{
	"00000000-0000-0000-0000-000000000000",
	"ffffffff-ffff-ffff-ffff-ffffffffffff",
	"03000200-0400-0500-0006-000700080009",
	"00020003-0004-0005-0006-000700080009",
}

// Read returns the identity that the files give.
func (f Files) Read() Identity { return Identity{Boot: readID(f.Boot), Hardware: readID(f.Hardware)} }

func readID(path string) string {
	data, _ := os.ReadFile(path) // many machines lack the file, or keep it for root
	if id := strings.ToLower(strings.TrimSpace(string(data))); !slices.Contains(placeholders, id) {
		return id
	}
	return ""
}

// SameBoot reports whether both are known to be of one run of one kernel.
func (id Identity) SameBoot(other Identity) bool {
	return same(id.Boot, other.Boot) && !id.OtherMachine(other)
}

// OtherMachine reports whether the two are known to be of different machines.
func (id Identity) OtherMachine(other Identity) bool { return differ(id.Hardware, other.Hardware) }

// same and differ are both false if a value is unknown, which is zero.
func same[T comparable](a, b T) bool {
	var unknown T
	return a != unknown && a == b
}

func differ[T comparable](a, b T) bool {
	var unknown T
	return a != unknown && b != unknown && a != b
}
