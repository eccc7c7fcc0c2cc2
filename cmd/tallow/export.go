package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/tools/importer"
)

type exportCommand struct {
	To         string    `xor:"where" required:"" placeholder:"URL" help:"An empty Valkey or Redis, or any node of its cluster, in the forms of import --from."`
	JSONL      localPath `xor:"where" required:"" name:"jsonl" placeholder:"FILE" help:"Write JSON Lines to this file, a line for each element."`
	ToPassword verbatim  `group:"Security" placeholder:"TEXT" help:"The Valkey's password, in place of one in the URL. Prefer the variable, since other users can see flags."`
	ToTLSCA    localPath `group:"Security" name:"to-tls-ca" placeholder:"FILE" help:"PEM authority of the Valkey's certificate, if the system doesn't know it. With it, connections to the Valkey use TLS."`
	bulkClientFlags
}

func (exportCommand) Help() string {
	return `Copies every key to a Valkey and compares the two, which needs Tallow's writers to be stopped. Or writes JSON Lines, with each key as of one instant, while they go on. Examples:

  tallow export --to 10.0.0.9:6379 --seeds 10.0.0.1:6400
  tallow export --jsonl season.jsonl

The user must be able to read every key, and a Valkey's clock must agree with Tallow's.

A JSON line has key, type and any expires_at, and these fields:

  string  value
  hash    field, value, and any field_expires_at
  set     member
  list    index, value
  zset    index from the lowest score, member, and score: a number, "inf" or "-inf"
  stream  id, and fields, a list of objects with field and value; groups are left out

Times are Unix milliseconds. Text that is not UTF-8 comes in base64, as key_base64, value_base64 and so on. A stream, or a
hash's list of expiries, that is too long for one call is read in pages. The export fails if such a stream keeps losing
entries or changing its expiry, or such a hash keeps changing.`
}

func (c exportCommand) Run(ctx context.Context) (err error) {
	options := importer.Options{Progress: showProgress}
	if c.JSONL == "" {
		if options.From, options.Authority, err = readValkeyFlags(c.To, c.ToPassword, c.ToTLSCA); err != nil {
			return fmt.Errorf("--to: %w", err)
		}
	}
	if options.Target, err = c.dial(ctx); err != nil {
		return err
	}
	defer options.Target.Close()
	var keys int64
	done := "exported"
	if c.JSONL == "" {
		done += " and verified"
		keys, err = importer.Export(ctx, options)
	} else {
		keys, err = importer.ExportLines(ctx, options.Target, string(c.JSONL), showProgress)
	}
	if err == nil {
		fmt.Println(done, english.Plural(int(keys), "key", ""))
	}
	return err
}
