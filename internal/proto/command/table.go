package command

import "lanternfall.example/tallow/internal/proto/clustermap"

// row is a Spec as the table_*.go files write it, without its group.
type row struct {
	opcode     Opcode
	name       string
	level      clustermap.Level
	arity      int
	flags      Flags
	keys       KeyPositions
	load       Load
	merge      Merge
	syntax     string
	complexity string
	summary    string
}

var groups = []struct {
	name string
	rows []row
}{
	{"generic", keyRows},
	{"string", stringRows},
	{"hash", hashRows},
	{"set", setRows},
	{"list", listRows},
	{"sorted-set", sortedSetRows},
	{"transactions", transactionRows},
	{"connection", connectionRows},
	{"server", serverRows},
}

// maxNameBytes is longer than any command's name.
const maxNameBytes = 32

var (
	table    = buildTable()
	byName   = indexByName()
	byOpcode = indexByOpcode()
)

// All returns every command, grouped by family. The caller must not change it.
func All() []*Spec { return table }

// Lookup returns the command called name, in any case, or nil.
func Lookup(name []byte) *Spec {
	if len(name) > maxNameBytes {
		return nil
	}
	var folded [maxNameBytes]byte
	for i, letter := range name {
		folded[i] = lower(letter)
	}
	return byName[string(folded[:len(name)])]
}

func buildTable() []*Spec {
	var specs []*Spec
	for _, group := range groups {
		for _, r := range group.rows {
			specs = append(specs, &Spec{
				Opcode: r.opcode, Name: r.name, Level: r.level, Arity: r.arity, Flags: r.flags, Keys: r.keys,
				Load: r.load, Merge: r.merge, Group: group.name, Syntax: r.syntax, Complexity: r.complexity,
				Summary: r.summary, nameBytes: []byte(r.name),
			})
		}
	}
	return specs
}

func indexByName() map[string]*Spec {
	index := make(map[string]*Spec, len(table))
	for _, spec := range table {
		index[spec.Name] = spec
	}
	return index
}

func indexByOpcode() *[256]*Spec {
	var index [256]*Spec
	for _, spec := range table {
		if spec.Opcode != 0 {
			index[spec.Opcode] = spec
		}
	}
	return &index
}
