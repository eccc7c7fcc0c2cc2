package gateway

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/front/keeper"
)

func TestReadinessNamesNoKey(t *testing.T) {
	const key = "season:unannounced"
	if err := checkCopies([]keeper.Status{{Key: key}}, []string{key}); err == nil || strings.Contains(err.Error(), key) {
		t.Errorf("a copy that has yet to fill gave %v", err)
	}
}
