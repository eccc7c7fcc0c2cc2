package slowlog

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/survey"
)

// A parameter is a setting as CONFIG knows it.
type parameter struct {
	least, most int64
	in          func(*survey.Settings) *survey.Setting
}

var parameters = map[string]parameter{
	"slowlog-log-slower-than": {-1, math.MaxInt64, func(s *survey.Settings) *survey.Setting { return &s.SlowerThan }},
	"slowlog-max-len":         {0, LongestLog, func(s *survey.Settings) *survey.Setting { return &s.MaxLen }},
}

// Parameters returns settings by their names in CONFIG.
func Parameters(settings survey.Settings) map[string]string {
	values := map[string]string{}
	for name, p := range parameters {
		values[name] = strconv.FormatInt(p.in(&settings).Value, 10)
	}
	return values
}

// Configure carries out CONFIG SET, given its pairs of names and values, on every node.
func Configure(ctx context.Context, ask survey.Cluster, pairs []string) error {
	// A change must be dated after the last, whatever the clocks say.
	report, err := ask(ctx, survey.Question{})
	if err != nil {
		return err
	}
	for pair := range slices.Chunk(pairs, 2) {
		if err := change(&report.Settings, pair[0], pair[1]); err != nil {
			return err
		}
	}
	_, err = ask(ctx, survey.Question{Settings: report.Settings})
	return err
}

func change(settings *survey.Settings, name, text string) error {
	p, known := parameters[strings.ToLower(name)]
	value, err := strconv.ParseInt(text, 10, 64)
	failed := "ERR CONFIG SET failed (possibly related to argument " + command.Quote([]byte(name)) + ") - "
	switch {
	case !known:
		return command.Error(failed + "only notify-keyspace-events and the slow log's settings can be set; the others are command-line flags")
	case err != nil:
		return command.Error(failed + "argument couldn't be parsed into an integer")
	case value < p.least || value > p.most:
		return command.Error(fmt.Sprintf("%sargument must be between %d and %d inclusive", failed, p.least, p.most))
	}
	setting := p.in(settings)
	*setting = survey.Setting{Value: value, Changed: max(setting.Changed+1, time.Now().UnixMicro())}
	return nil
}
