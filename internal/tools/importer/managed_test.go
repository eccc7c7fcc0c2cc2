package importer_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// renamed returns a Valkey's settings that give a command another name, or hide it if that is empty.
func renamed(command, name string) []string { return []string{"--rename-command", command, name} }

func TestFollowsASourceThatRenamesPSYNC(t *testing.T) {
	t.Parallel()
	for _, diskless := range []string{"yes", "no"} {
		t.Run("diskless "+diskless, func(t *testing.T) {
			t.Parallel()
			settings := append(renamed("PSYNC", "xq7psync"), "--repl-diskless-sync", diskless)
			for hidden := range strings.FieldsSeq("SYNC CONFIG DEBUG MODULE REPLICAOF SLAVEOF BGSAVE SAVE SHUTDOWN MIGRATE") {
				settings = append(settings, renamed(hidden, "")...)
			}
			source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, settings...)
			cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
			flags := []string{"--from", source.Options().Addr, "--follow"}
			runImport(t, cluster, flags, false, "it does not know PSYNC", "--from-psync")
			runImport(t, cluster, append(flags, "--from-psync", "first,second"), false, "it does not know second")

			// The game plays throughout, so a wrong offset would show in the audit or in the scores.
			target, game := sample.Connect(t, cluster), play(t, source)
			game.goOn(t)
			f := follow(t, source.Options().Addr, target, "of-another-server", "xq7psync")
			f.await(verified)
			do(t, source, words("CLIENT KILL TYPE replica"))
			f.await("Copying its keys again")
			f.await(verified)
			game.goOn(t)
			game.stop()
			f.cutOver()
			game.check(t, target)
		})
	}
}

func TestImportNamesWhatIsNotAKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	t.Run("nothing", func(t *testing.T) {
		source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
		output, err := cluster.Run("import", "--seeds", cluster.Seeds()[0], "--from", source.Options().Addr)
		if err != nil || strings.Contains(string(output), "WARNING") {
			t.Errorf("%v\n%s", err, output)
		}
	})
	t.Run("scripts, users and modules", func(t *testing.T) {
		source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
		do(t, source, words("ACL SETUSER game on"), client.Command{"SCRIPT", "LOAD", "return 1"})
		r := startRelay(t, source.Options().Addr, func([]byte) {})
		r.edit.Store(func(replies []byte, _ io.Writer) {
			copy(replies, bytes.ReplaceAll(replies, []byte("module:name=lua,"), []byte("module:name=fts,")))
		})
		runImport(t, cluster, []string{"--from", r.address}, true, "cached scripts were not copied", `user "game" was not copied`, `lacks module "fts"`)
	})
	t.Run("hidden commands", func(t *testing.T) {
		source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, append(renamed("FUNCTION", "xq7function"), renamed("ACL", "")...)...)
		do(t, source, client.Command{"xq7function", "LOAD", "#!lua name=scores\nredis.register_function('f', function() end)"})
		runImport(t, cluster, []string{"--from", source.Options().Addr}, true, "function libraries are not copied", "users are not copied")
	})
}
