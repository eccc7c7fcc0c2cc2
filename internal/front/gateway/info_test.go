package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/survey"
)

func TestACrowdOfInfosSharesOneSurveyAndOutlastsAHungOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var surveys atomic.Int64
		c := census{ask: func(context.Context, survey.Question) (survey.Report, error) {
			if surveys.Add(1) > 1 {
				<-t.Context().Done()
			}
			return survey.Report{Data: survey.Data{Keys: 7, Nodes: 200}}, nil
		}}
		for want := int64(1); want <= 2; want++ {
			var crowd sync.WaitGroup
			for i := range 1000 {
				crowd.Go(func() {
					time.Sleep(time.Duration(i) * time.Millisecond)
					if began := time.Now(); c.get().Keys != 7 || time.Since(began) > censusPatience {
						t.Errorf("INFO %d has other figures, or took %v", i, time.Since(began))
					}
				})
			}
			if crowd.Wait(); surveys.Load() != want {
				t.Fatalf("%d surveys, want %d", surveys.Load(), want)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestInfoKeepsItsFiguresWhileANodeIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports := make(chan survey.Report, 1)
		c := census{ask: func(context.Context, survey.Question) (survey.Report, error) { return <-reports, nil }}
		for _, report := range []survey.Report{{Data: survey.Data{Keys: 9, Nodes: 3}}, {Data: survey.Data{Keys: 6, Nodes: 2}, Silent: []string{"n3"}}} {
			reports <- report
			if keys := c.get().Keys; keys != 9 {
				t.Errorf("INFO has %d of 9 keys", keys)
			}
			time.Sleep(time.Minute)
		}
	})
}
