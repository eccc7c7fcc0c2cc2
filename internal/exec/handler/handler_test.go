package handler

import (
	"testing"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestEveryRowHasItsCode(t *testing.T) {
	for _, spec := range command.All() {
		if spec.Opcode != 0 && byOpcode[spec.Opcode] == nil {
			t.Errorf("%s has no handler", spec.Name)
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
