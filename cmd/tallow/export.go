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
  tallow export --jsonl season.jsonl`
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
