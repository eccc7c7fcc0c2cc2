package client_test

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestPipelineCallsTheLibraryThatItHasJustLoaded(t *testing.T) {
	t.Parallel()
	c := dialPatiently(t, testcluster.Start(t, testcluster.Options{}))
	var commands []client.Command
	for version := range 10 {
		code := fmt.Sprintf("#!lua name=game\nredis.register_function('version', function() return %d end)", version)
		commands = append(commands, client.Command{"FUNCTION", "LOAD", "REPLACE", code}, client.Command{"FCALL", "version", 1, version})
	}
	results := c.Pipeline(t.Context(), commands...)
	for version := range int64(10) {
		result := results[2*version+1]
		if got, _ := result.Reply.Int(); result.Err != nil || got != version {
			t.Errorf("the call behind version %d gave %v, %v", version, result.Reply, result.Err)
		}
	}
}
