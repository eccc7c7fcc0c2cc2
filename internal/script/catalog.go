package script

import (
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/command"
)

// A Library is the code that FUNCTION LOAD took, and the functions that it registered. Nobody may change it.
type Library struct {
	Name, Code string
	Functions  []Function
}

// A Catalog has all of a cluster's libraries, by name. It is stored as one value, packed like a script whose text is:
//
//	libraries | ( name: bytes | code: bytes | number of functions | function ... ) ... |
//	function  | name: bytes | flags, between spaces: bytes | 0, or 1 and description: bytes |
//
// An empty catalog is stored as nothing.
type Catalog []*Library

// MaxPackedCatalogBytes bounds a stored catalog. Its text is bounded by command.MaxScriptBytes.
const MaxPackedCatalogBytes = 512 << 10

const (
	// ErrCatalogFull refuses libraries beyond those bounds.
	ErrCatalogFull command.Error = "OOM the libraries would be too large: together they may take 1 MiB, and 512 KiB compressed, and each may have 2000 functions"
	errBadCatalog  command.Error = "ERR payload version or checksum are wrong; Tallow reads only its own dumps, so use FUNCTION LOAD for others"
)

// Pack returns the catalog as it is stored.
func (c Catalog) Pack() ([]byte, error) {
	if len(c) == 0 {
		return []byte{}, nil
	}
	var text []byte
	for _, library := range c {
		text = wire.AppendUint(wire.AppendBytes(wire.AppendBytes(text, library.Name), library.Code), uint64(len(library.Functions)))
		for _, f := range library.Functions {
			text = wire.AppendBytes(wire.AppendBytes(text, f.Name), strings.Join(f.Flags, " "))
			if f.Description == nil {
				text = wire.AppendUint(text, 0)
			} else {
				text = wire.AppendBytes(wire.AppendUint(text, 1), *f.Description)
			}
		}
	}
	if len(text) <= command.MaxScriptBytes {
		if packed := NewSource(text).Packed; len(packed) <= MaxPackedCatalogBytes {
			return packed, nil
		}
	}
	return nil, ErrCatalogFull
}

// UnpackCatalog is the reverse of Pack.
func UnpackCatalog(packed []byte) (c Catalog, err error) {
	if len(packed) == 0 {
		return nil, nil
	}
	source := Unpack(packed)
	if source == nil {
		return nil, errBadCatalog
	}
	in := wire.NewReader([]byte(source.Text))
	for in.Len() > 0 && in.Err() == nil {
		library := &Library{Name: string(in.Bytes()), Code: string(in.Bytes())}
		for left := in.Uint(); left > 0 && in.Err() == nil; left-- {
			f := Function{Name: string(in.Bytes()), Flags: strings.Fields(string(in.Bytes()))}
			if in.Uint() == 1 {
				f.Description = new(string(in.Bytes()))
			}
			library.Functions = append(library.Functions, f)
		}
		c = append(c, library)
	}
	if in.Err() != nil {
		return nil, errBadCatalog
	}
	return c, nil
}

// DumpOf returns the reply to FUNCTION DUMP for a packed catalog. It is never empty, so that it can be told from a missing file.
func DumpOf(packed []byte) []byte {
	if len(packed) == 0 {
		return NewSource(nil).Packed
	}
	return packed
}

// ReadDump is the reverse of DumpOf.
func ReadDump(dump []byte) (Catalog, error) {
	if len(dump) == 0 {
		return nil, errBadCatalog
	}
	return UnpackCatalog(dump)
}

// Without returns a copy that lacks a library.
func (c Catalog) Without(name string) Catalog {
	return slices.DeleteFunc(slices.Clone(c), func(library *Library) bool { return library.Name == name })
}

// With returns a copy that has some more libraries. They take the place of those with their names only if replace is set.
func (c Catalog) With(added Catalog, replace bool) (Catalog, error) {
	for _, library := range added {
		others := c.Without(library.Name)
		if len(others) < len(c) && !replace {
			return nil, command.Error("ERR Library " + command.Quote([]byte(library.Name)) + " already exists")
		}
		c = others
	}
	c = slices.Concat(c, added)
	taken := map[string]bool{} // Valkey finds a function by its name in any case
	for _, library := range c {
		for _, f := range library.Functions {
			if taken[strings.ToLower(f.Name)] {
				return nil, command.Error("ERR Function " + brief(f.Name) + " already exists")
			}
			taken[strings.ToLower(f.Name)] = true
		}
	}
	slices.SortFunc(c, func(a, b *Library) int { return strings.Compare(a.Name, b.Name) })
	return c, nil
}
