package command

import (
	"slices"
	"strings"
)

// A family is the commands of one subject. Each has a table_*.go file.
type family struct {
	// title heads its part of the reference, and group is Valkey's name for it.
	title, group string
	rows         []row
	leftOut      Omission
}

// Omission is the commands of a family that Valkey has and Tallow lacks.
type Omission struct {
	// Family is a plural noun phrase, such as "streams".
	Family string
	// Names are in lower case, with spaces between them.
	Names string
}

// OpcodeLimit is above every opcode.
const OpcodeLimit = 640

// families gives each its opcodes.
var families = []struct {
	*family
	first, last Opcode
}{
	{&keyFamily, 1, 38}, // 39 is FillKey
	{&stringFamily, 40, 69},
	{&hashFamily, 70, 99},
	{&setFamily, 100, 129},
	{&listFamily, 130, 159},
	{&sortedSetFamily, 160, 219},
	{&transactionFamily, 220, 255}, // these three share a file
	{&connectionFamily, 220, 255},
	{&serverFamily, 220, 255},
	{&scriptFamily, 256, 287},
	{&functionFamily, 288, 319},
	{&blockingListFamily, 320, 335},
	{&blockingSortedSetFamily, 336, 351},
	{&pubSubFamily, 352, 383},
	{&streamFamily, 384, 447},
	{&fieldExpiryFamily, 448, 479},
	{&bitFamily, 480, 511},
	{&hyperLogLogFamily, 512, 543},
	{&geoFamily, 544, 575},
	{&crossSlotFamily, 576, 607},
	{&databaseFamily, 608, 623}, // the rest are in own.go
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

// ByOpcode returns the command that has an opcode, or nil.
func ByOpcode(opcode uint64) *Spec {
	if opcode >= OpcodeLimit {
		return nil
	}
	return byOpcode[opcode]
}

// unknownCommand explains why name is not in the table. Client libraries look
// for the words "unknown command" to fall back on older commands.
func unknownCommand(name []byte) Error {
	message := "ERR unknown command " + Quote(name)
	for _, f := range families {
		if slices.ContainsFunc(strings.Fields(f.leftOut.Names), func(word string) bool { return IsWord(name, word) }) {
			return Error(message + ": Tallow does not support " + f.leftOut.Family)
		}
	}
	return Error(message)
}

func buildTable() []*Spec {
	var specs []*Spec
	for _, f := range families {
		for _, r := range f.rows {
			specs = append(specs, &Spec{r, f.group, len(specs), []byte(r.Name), accessOf(&r)})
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

func indexByOpcode() *[OpcodeLimit]*Spec {
	var index [OpcodeLimit]*Spec
	for _, spec := range table {
		if spec.Opcode != 0 {
			index[spec.Opcode] = spec
		}
	}
	for _, spec := range ownCommands {
		index[spec.Opcode] = spec
	}
	return &index
}
