package driver

import (
	"errors"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/knownbug"
)

func TestOpenBugInsistedRequestOutlastsItsClient(t *testing.T) {
	q := &partitionQueue{client: &Client{options: Options{Timeout: 4 * time.Second}}}
	r := new(request)
	r.turn = firstTurn()
	r.turn.Refusals.Insist(r.turn.Number)
	var symptom error
	if !q.isOverdue(r, 5*time.Second) {
		symptom = errors.New("a pipeline's first command is still being tried when go-redis hangs up")
	}
	knownbug.Expect(t, "L64", symptom)
}
