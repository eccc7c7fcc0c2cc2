package importer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/internal/testing/storetest"
)

// failingServer answers every command with one error.
type failingServer struct {
	redis.UniversalClient
	err error
}

func (s failingServer) Do(context.Context, ...any) *redis.Cmd { return redis.NewCmdResult(nil, s.err) }

type replyError string

func (e replyError) Error() string { return string(e) }
func (replyError) RedisError()     {}

func TestOutageDoesNotPassForAMissingCommand(t *testing.T) {
	for failure, missing := range map[error]bool{
		replyError("ERR unknown command 'FROZEN'"): true, replyError("CLUSTERDOWN no node served the request"): false, errors.New("i/o timeout"): false,
	} {
		s := source{UniversalClient: failingServer{err: failure}}
		if offered, err := s.offers(t.Context(), "FROZEN"); offered || (err == nil) != missing {
			t.Errorf("after %q the answer is %v, %v", failure, offered, err)
		}
	}
}

func TestWritesDuringAnEarlierSaveDoNotCountAgainstTheComparison(t *testing.T) {
	before := serverInfo{"rdb_last_save_time": "1", "rdb_changes_since_last_save": "500"}
	if got := activityBetween(before, serverInfo{"rdb_last_save_time": "2", "rdb_changes_since_last_save": "7"}); got != hidden {
		t.Errorf("the activity is %d, where the comparison should be made again", got)
	}
}

func TestLargeBoardsAreImportedOneAtATime(t *testing.T) {
	for key, atOnce := range map[*sourceKey]int64{
		{kind: kindNamed("zset"), length: 800_000}: 1, {kind: kindNamed("zset"), length: 10_000}: 16, {kind: kindNamed("hash"), length: 800_000}: 16,
	} {
		im, got := &importer{large: semaphore.NewWeighted(largeBytes)}, int64(1)
		err := im.workOnKey(t.Context(), key, func(context.Context, *sourceKey) error {
			for im.large.TryAcquire(shareOf(key)) {
				got++
			}
			if atOnce == 1 && im.large.TryAcquire(1) {
				return errors.New("it leaves room for another key")
			}
			return nil
		})
		if err != nil || got != atOnce {
			t.Errorf("%d elements by %s: %d at once (error: %v)", key.length, key.kind.write, got, err)
		}
	}
}

func TestEveryTypeCanBeImported(t *testing.T) {
	for _, kind := range storetest.Types() {
		if kindNamed(kind.String()) == nil {
			t.Errorf("a %v has no commands in kinds", kind)
		}
	}
}

func TestAHintNamesTheSettingThatHelps(t *testing.T) {
	for setting, failure := range map[string]error{
		"TALLOW_TO_PASSWORD":              replyError("WRONGPASS invalid username-password pair"),
		"--to-tls-ca":                     &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}},
		"cluster-preferred-endpoint-type": &tls.CertificateVerificationError{Err: x509.HostnameError{Certificate: new(x509.Certificate), Host: "10.0.0.9"}},
	} {
		if hint := hintFor(failure); !strings.Contains(hint, setting) {
			t.Errorf("the hint %q lacks %s", hint, setting)
		}
	}
}
