package slowlog

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/survey"
)

const errBadCount command.Error = "ERR count should be greater than or equal to -1"

var help = []string{
	"SLOWLOG <subcommand> [<arg> ...]. Each covers the whole cluster. Subcommands are:",
	"GET [<count>]", "    The newest entries: 10 of them, or all for -1. Each has its ID, time, microseconds, arguments, and client's address and name.",
	"LEN", "    The number of entries.",
	"RESET", "    Empty the log.",
}

// Answer returns the neutral reply to the arguments of SLOWLOG, from a user.
func Answer(ctx context.Context, ask survey.Cluster, user *acl.User, args []string) ([]byte, error) {
	switch subcommand := strings.ToLower(args[0]); {
	case subcommand == "get" && len(args) <= 2:
		count, err := parseCount(args[1:])
		if err != nil {
			return nil, err
		}
		report, err := ask(ctx, survey.Question{Entries: count})
		entries := append(noticeOfSilence(report), report.Entries...)
		return appendEntries(nil, entries[:min(len(entries), count)], user), err
	case subcommand == "len" && len(args) == 1:
		report, err := ask(ctx, survey.Question{})
		return resp.AppendInt(nil, int64(report.Logged+len(noticeOfSilence(report)))), err
	case subcommand == "reset" && len(args) == 1:
		report, err := ask(ctx, survey.Question{Reset: true})
		if len(report.Silent) > 0 {
			return nil, command.Error("ERR the slow log was reset, except at " + silentNodes(report))
		}
		return resp.AppendOK(nil), err
	case subcommand == "help" && len(args) == 1:
		return resp.AppendBulks(resp.AppendArray(nil, len(help)), help...), nil
	case slices.Contains(acl.Named("slowlog").Spec.Subcommands(), subcommand):
		return nil, command.WrongArity("slowlog|" + subcommand)
	}
	return nil, command.Error("ERR unknown subcommand " + command.Quote([]byte(args[0])) + ". Try SLOWLOG HELP.")
}

// noticeOfSilence returns an entry that stands for those which a report lacks, if it lacks any.
// An error would hide the whole log during the very trouble that is being examined.
func noticeOfSilence(report survey.Report) []survey.Entry {
	if len(report.Silent) == 0 {
		return nil
	}
	text := "(left out: " + silentNodes(report) + ")"
	return []survey.Entry{{ID: time.Now().UnixMicro(), Args: [][]byte{[]byte(text)}, Sender: []byte(survey.Sender("", "", acl.Default))}}
}

func silentNodes(report survey.Report) string {
	return strings.Join(report.Silent, ", ") + ", which did not answer"
}

func parseCount(args []string) (int, error) {
	if len(args) == 0 {
		return 10, nil
	}
	switch count, err := strconv.Atoi(args[0]); {
	case err != nil || count < -1:
		return 0, errBadCount
	case count == -1:
		return LongestLog, nil
	default:
		return count, nil
	}
}

// appendEntries keeps to Valkey's six fields, since clients parse those strictly. So a user other than the
// default one follows the client's name, in a form that no name can take.
func appendEntries(dst []byte, entries []survey.Entry, reader *acl.User) []byte {
	dst = resp.AppendArray(dst, len(entries))
	for _, entry := range entries {
		args := entry.Args
		if !maySee(reader, entry.Keys) && len(args) > 1 {
			args = [][]byte{args[0], []byte("(redacted)")}
		}
		address, name, user := entry.Client()
		label := string(name)
		if string(user) != acl.Default {
			label = strings.TrimPrefix(fmt.Sprintf("%s (user %s)", name, user), " ")
		}
		dst = resp.AppendArray(dst, 6)
		dst = resp.AppendInt(resp.AppendInt(resp.AppendInt(dst, entry.ID), entry.Time().Unix()), entry.Took.Microseconds())
		dst = resp.AppendBulks(resp.AppendArray(dst, len(args)), args...)
		dst = resp.AppendBulk(resp.AppendBulk(dst, address), label)
	}
	return dst
}

// maySee keeps the log from showing a user the keys and values that it could not read itself.
func maySee(reader *acl.User, keys [][]byte) bool {
	isHidden := func(key []byte) bool { return !reader.Reads(key) }
	return reader.ReadsAllKeys() || keys != nil && !slices.ContainsFunc(keys, isHidden)
}
