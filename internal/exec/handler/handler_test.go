package handler

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestEveryRowHasItsCode(t *testing.T) {
	for _, spec := range command.All() {
		if spec.Opcode != 0 && byOpcode[spec.Opcode] == nil {
			t.Errorf("%s has no handler", spec.Name)
		}
	}
}
