package session

import (
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/front/slowlog"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

// fixedSettings are the Redis settings that tools ask about, with the values that describe Tallow.
var fixedSettings = map[string]string{
	"appendfsync":        "always",
	"appendonly":         "yes",
	"databases":          "1",
	"maxmemory-policy":   "noeviction",
	"proto-max-bulk-len": strconv.Itoa(resp.MaxArgumentBytes),
	"save":               "",
	"timeout":            "0",
}

// NotifySetting names that of keyspace notifications.
const NotifySetting = "notify-keyspace-events"

// ClusterSettings returns those that CONFIG SET can change, as the nodes have reported them.
func ClusterSettings(report survey.Report) map[string]string {
	settings := slowlog.Parameters(report.Settings)
	settings[NotifySetting] = report.Events.Notify.String()
	return settings
}

// config leaves the ClusterSettings to the server, which asks the nodes.
func (s *Session) config(dst []byte, args [][]byte) []byte {
	subcommand, words := Subcommand(args), Words(args[2:])
	gets, sets := subcommand == "get" && len(words) > 0, subcommand == "set" && len(words) > 0 && len(words)%2 == 0
	switch needsNodes := sets || gets && len(matching(ClusterSettings(survey.Report{}), words)) > 0; {
	case needsNodes && s.host.config.HasSlowLog:
		return nil
	case gets:
		return AppendSettings(dst, words, nil)
	}
	return AppendBadSubcommand(dst, args, "only GET, and SET for the slow log and notifications; other settings are command-line flags")
}

// AppendSettings appends the reply to CONFIG GET, from the fixed settings and some others.
func AppendSettings(dst []byte, patterns []string, others map[string]string) []byte {
	found := append(matching(fixedSettings, patterns), matching(others, patterns)...)
	return resp.AppendBulks(resp.AppendMap(dst, len(found)/2), found...)
}

func matching(settings map[string]string, patterns []string) (pairs []string) {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if slices.ContainsFunc(patterns, func(pattern string) bool {
			matches, _ := path.Match(strings.ToLower(pattern), name) // a bad pattern matches nothing
			return matches
		}) {
			pairs = append(pairs, name, settings[name])
		}
	}
	return pairs
}

// Words copies arguments, for use after their request.
func Words(args [][]byte) []string {
	words := make([]string, len(args))
	for i, arg := range args {
		words[i] = string(arg)
	}
	return words
}
