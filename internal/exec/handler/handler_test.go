package handler

import (
	"testing"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestEveryRowHasItsCode(t *testing.T) {
	for _, spec := range command.All() {
		if spec.Opcode != 0 && (byOpcode[spec.Opcode] == nil) != spec.Is(command.RunsScript) {
			t.Errorf("%s must either have a handler or run a script, which the engine does", spec.Name)
		}
		isPop := spec.Selects == command.CountedElements && spec.Arity == -2
		if isPop && poppedTypes[spec.Opcode] == values.TypeNone {
			t.Errorf("%s is not named in a call of bindPops", spec.Name)
		}
		if has := forecastByOpcode[spec.Opcode] != nil; has != spec.Is(command.StreamsResult) {
			t.Errorf("%s must have both a forecast and the flag StreamsResult, or neither", spec.Name)
		}
	}
}
