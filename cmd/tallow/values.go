package main

import (
	"encoding"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/xhit/go-str2duration/v2"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file says how each type of setting is read; addresses.go has the hosts and ports. Space
// around a value means nothing, and a value that could be meant in two ways is refused.

// plainTypes replaces kong's readers of Go's own types, which keep stray space and take 010 for 8.
func plainTypes() []kong.Option {
	options := []kong.Option{
		kong.KindMapper(reflect.String, trimmed(readString)),
		kong.TypeMapper(reflect.TypeFor[verbatim](), exact(readString)),
		kong.TypeMapper(reflect.TypeFor[localPath](), exact(readText)),
		kong.TypeMapper(reflect.TypeFor[backupPath](), exact(readText)),
		kong.KindMapper(reflect.Bool, switchMapper{}),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), trimmed(readDuration)),
		kong.TypeMapper(reflect.TypeFor[time.Time](), trimmed(readTime)),
		kong.TypeMapper(reflect.TypeFor[slog.Level](), trimmed(readLogLevel)),
	}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, trimmed(readCount)))
	}
	return options
}

func exact(read func(text string, target reflect.Value) error) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		token, err := ctx.Scan.PopValue("value") // PopValueInto would replace bytes that are not UTF-8
		if err != nil {
			return err
		}
		return read(token.String(), target)
	}
}

func trimmed(read func(text string, target reflect.Value) error) kong.MapperFunc {
	return exact(func(text string, target reflect.Value) error { return read(strings.TrimSpace(text), target) })
}

func readText(text string, target reflect.Value) error {
	return target.Addr().Interface().(encoding.TextUnmarshaler).UnmarshalText([]byte(text))
}

func readString(text string, target reflect.Value) error {
	target.SetString(text)
	return nil
}

func readCount(text string, target reflect.Value) error {
	bits := target.Type().Bits()
	if target.CanInt() {
		bits--
	}
	count, err := strconv.ParseUint(text, 10, bits)
	if err != nil {
		return fmt.Errorf("%q is not a whole number from 0 to %d, in digits only", text, uint64(1)<<bits-1)
	}
	target.Set(reflect.ValueOf(count).Convert(target.Type()))
	return nil
}

func readDuration(text string, target reflect.Value) error {
	duration, err := str2duration.ParseDuration(text)
	if err != nil || duration < 0 {
		return fmt.Errorf("%q is not a duration such as 500ms, 1.5s, 10m, 1h30m, 7d or 2w", text)
	}
	target.SetInt(int64(duration))
	return nil
}

// readTime takes what RFC 3339 allows, a space and small letters too. It refuses the zero time, which stands for none.
func readTime(text string, target reflect.Value) error {
	moment, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil || moment.IsZero() {
		return fmt.Errorf("%q is not a time with seconds and a zone, such as 2027-01-08T14:03:00Z or 2027-01-08T15:03:00+01:00", text)
	}
	target.Set(reflect.ValueOf(moment))
	return nil
}

func readLogLevel(text string, target reflect.Value) error {
	var level slog.Level
	if level.UnmarshalText([]byte(text)) != nil {
		return fmt.Errorf("%q is not debug, info, warn or error", text)
	}
	target.SetInt(int64(level))
	return nil
}

// switchMapper reads a flag that needs no value.
type switchMapper struct{}

func (switchMapper) IsBool() bool { return true }

func (switchMapper) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	if ctx.Scan.Peek().Type != kong.FlagValueToken {
		target.SetBool(true)
		return nil
	}
	return trimmed(readSwitch)(ctx, target)
}

func readSwitch(text string, target reflect.Value) error {
	switch strings.ToLower(text) {
	case "true", "1", "yes":
		target.SetBool(true)
	case "false", "0", "no":
		target.SetBool(false)
	default:
		return fmt.Errorf("%q is not true, 1, yes, false, 0 or no", text)
	}
	return nil
}

// byteSize is a size as people type it: 2GiB, 1.5 GB, 512m or 1048576.
type byteSize int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *byteSize) UnmarshalText(text []byte) error {
	value := strings.TrimSpace(string(text))
	if strings.Contains(value, ",") {
		return fmt.Errorf("%q has a comma, which could mark decimals or thousands; write 1.5GB or 1500MB", value)
	}
	size, err := humanize.ParseBytes(value)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB or 2GiB", text)
	}
	*s = byteSize(size)
	return nil
}

// verbatim is a key or a password. Other programs use the same bytes, so it is taken as it is.
type verbatim string

// nodeName is a node's name, which keeps its case since its folder and the map record it.
type nodeName string

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *nodeName) UnmarshalText(text []byte) error {
	name, err := readName(text)
	if err == nil && name == "" {
		err = errors.New("the node's name is empty")
	}
	*n = nodeName(name)
	return err
}

// placeName names a machine or a zone. Like a host name it has one spelling, or else one
// machine would pass for two and hold two of a partition's replicas.
type placeName string

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *placeName) UnmarshalText(text []byte) error {
	name, err := readName(text)
	*p = placeName(spellHost(name))
	return err
}

// readName refuses what can't be seen in a name, and the quotes that some readers of environment files leave in.
func readName(text []byte) (string, error) {
	name := strings.Join(strings.Fields(string(text)), " ")
	if name != clustermap.PlainName(name) {
		return "", fmt.Errorf("%q holds a quote or an invisible character", name)
	}
	return name, nil
}

// localPath is a file or folder on this machine.
type localPath string

var (
	// remotePath matches a URL, and host:path as scp and rclone write it.
	remotePath = regexp.MustCompile(`^[^/]*:|^\\\\`)
	// timedPath matches a name whose first colon is in a time of day, such as backup-09:30.
	timedPath = regexp.MustCompile(`^([^/:@]*([-_ ]|\dT))?\d\d:\d\d(\D|$)`)
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *localPath) UnmarshalText(text []byte) error {
	path := strings.TrimSpace(string(text))
	if strings.HasPrefix(path, "~/") {
		// The controllers of release 0.1 took the tilde as a name. Their data must not be passed over.
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%q could be in the home folder, but there is also one under a folder named ~ here; give the path in full", path)
		}
		path = kong.ExpandPath(path)
	}
	switch {
	case path == "":
		return errors.New("the path is empty")
	case path == "-":
		return errors.New(`"-" would mean standard input or output, and this takes a path on this machine`)
	case remotePath.MatchString(path) && !timedPath.MatchString(path):
		return fmt.Errorf("%q is a URL or a path on another host, and this takes a path on this machine (start it with ./ if it is one)", path)
	case strings.ContainsAny(path[:1], `~$"'`):
		return fmt.Errorf("%q starts with a character that was meant for a shell; give the path in full", path)
	}
	*p = localPath(path)
	return nil
}

// texts converts a list of settings for the package that takes it.
func texts[T ~string](values []T) []string {
	converted := make([]string, len(values))
	for i, value := range values {
		converted[i] = string(value)
	}
	return converted
}
