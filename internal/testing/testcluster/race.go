package testcluster

import (
	"regexp"
	"runtime/debug"
	"slices"
	"testing"
)

// RaceDetector reports whether the test was built with -race. [Build] then gives the programs the detector too.
func RaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// quickExit keeps a program with the detector from sleeping for a second as it ends.
const quickExit = "GORACE=atexit_sleep_ms=0"

var raceReport = regexp.MustCompile(`(?s)WARNING: DATA RACE.*?(==================|$)`)

// expectNoRace fails the test if a program's output reports a data race, however the program ended.
func expectNoRace(t testing.TB, name, output string) {
	if report := raceReport.FindString(output); report != "" {
		t.Errorf("%s has a data race:\n%s", name, report)
	}
}
