package importer

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/google/renameio/v2"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/base/folders"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
)

// A row is one element. Each text goes in the second of its two fields if it is not UTF-8.
type row struct {
	Key       *string `json:"key,omitzero"`
	RawKey    []byte  `json:"key_base64,omitzero"`
	Type      string  `json:"type"`
	ExpiresAt int64   `json:"expires_at,omitzero"`
	Index     *int64  `json:"index,omitzero"`
	ID        string  `json:"id,omitzero"`
	Member    *string `json:"member,omitzero"`
	RawMember []byte  `json:"member_base64,omitzero"`
	// Score is a number, or else "inf" or "-inf".
	Score any `json:"score,omitzero"`
	pair
	FieldExpiresAt json.Number `json:"field_expires_at,omitzero"`
	Fields         []pair      `json:"fields,omitzero"`
}

type pair struct {
	Field    *string `json:"field,omitzero"`
	RawField []byte  `json:"field_base64,omitzero"`
	Value    *string `json:"value,omitzero"`
	RawValue []byte  `json:"value_base64,omitzero"`
}

func textOrRaw(text string) (*string, []byte) {
	if utf8.ValidString(text) {
		return &text, nil
	}
	return nil, []byte(text)
}

func pairOf(texts []string) (p pair) {
	p.Field, p.RawField = textOrRaw(texts[0])
	p.Value, p.RawValue = textOrRaw(texts[1])
	return p
}

// ExportLines writes a line of JSON for every element in Tallow, and counts the keys. The file appears only when it is whole.
func ExportLines(ctx context.Context, from *client.Client, path string, progress func(string)) (keys int64, err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600))
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Cleanup() }()
	to := &lineSink{file: file, buffer: bufio.NewWriterSize(file, pageBytes)}
	im := &importer{target: from, progress: progress, askVersion: versionCommandOf(ctx, from)}
	if err := im.export(ctx, to, transfer.IsDraft); err != nil {
		return 0, err
	}
	if err := to.buffer.Flush(); err != nil {
		return 0, err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return 0, err
	}
	return im.keys.Load(), folders.Sync(filepath.Dir(path))
}

type lineSink struct {
	file   *renameio.PendingFile
	buffer *bufio.Writer
	// size counts the bytes so far, and keyStart those before the current key.
	size, keyStart int64
}

func (s *lineSink) Write(data []byte) (int, error) {
	s.size += int64(len(data))
	return s.buffer.Write(data)
}

func (s *lineSink) drop(context.Context, string) error {
	if err := s.buffer.Flush(); err != nil {
		return err
	}
	if _, err := s.file.Seek(s.keyStart, io.SeekStart); err != nil {
		return err
	}
	s.size = s.keyStart
	return s.file.Truncate(s.size)
}

func (s *lineSink) write(_ context.Context, key *exportedKey, read func(visitor) error) error {
	s.keyStart = s.size
	encoder, line, index := json.NewEncoder(s), row{Type: key.kind.String(), ExpiresAt: key.expiresAt}, int64(-1)
	encoder.SetEscapeHTML(false)
	line.Key, line.RawKey = textOrRaw(key.name)
	if key.kind.is(values.Sequence) || key.kind.is(values.Scores) {
		line.Index = &index
	}
	return read(func(element []string) error {
		if key.kind == streamKind && element[0] != "ENTRY" {
			return nil
		}
		index++
		line.set(key.kind, element)
		return encoder.Encode(&line)
	})
}

func (r *row) set(kind *kind, element []string) {
	switch {
	case kind == streamKind:
		r.ID, r.Fields = element[1], nil
		for rest := element[3:]; len(rest) > 0; rest = rest[2:] {
			r.Fields = append(r.Fields, pairOf(rest))
		}
	case kind.is(values.Fields):
		r.pair, r.FieldExpiresAt = pairOf(element), json.Number(strings.Join(element[2:], ""))
	case kind.isIndexed():
		r.Value, r.RawValue = textOrRaw(element[0])
	default:
		r.Member, r.RawMember = textOrRaw(element[0])
	}
	if kind.is(values.Scores) {
		if r.Score = json.Number(element[1]); strings.HasSuffix(element[1], "inf") {
			r.Score = element[1]
		}
	}
}
