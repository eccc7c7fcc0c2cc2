package engine_test

import (
	"maps"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/testing/storetest"
)

// Each family_*_test.go gives the cases of one family of commands to the tests that go through the whole table.

// addCostliest must name each of a family's commands that has an opcode.
func addCostliest(forms map[string]string) { maps.Copy(costliest, forms) }

// typeCases come from a family that has a type of value.
type typeCases struct {
	// name is what TYPE replies. The generator gives the keys to the commands of the group, and now and then to others.
	name, group string
	keys        []string
	// read is the command that returns a whole value, without its key.
	read []string
	// refill returns a command that gives an absent key a random value.
	refill func(g *generator, key string) []string
	// command returns a valid one, on values that grow large.
	command func(*commandMaker) []string
	// fill writes the keys that the costliest forms name.
	fill func(*node, *subject)
}

var valueTypes []typeCases

func addType(cases typeCases) {
	valueTypes = append(valueTypes, cases)
	commandFamilies = slices.Insert(commandFamilies, len(commandFamilies)-1, cases.command)
}

// dumpCommand reads a key that has some type. For an absent one any type's will do.
func dumpCommand(kind, key string) []string {
	at := slices.IndexFunc(valueTypes, func(cases typeCases) bool { return cases.name == kind })
	return slices.Insert(slices.Clone(valueTypes[max(at, 0)].read), 1, key)
}

func TestEveryTypeHasItsCases(t *testing.T) {
	for _, kind := range storetest.Types() {
		if !slices.ContainsFunc(valueTypes, func(cases typeCases) bool { return cases.name == kind.String() }) {
			t.Errorf("no family has called addType for %v", kind)
		}
	}
}
