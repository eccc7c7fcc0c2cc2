package importer

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/go-redis/v9/maintnotifications"
	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// scanKeys is how many keys are asked for, and then read in one pipeline.
	scanKeys      = 256
	sourceTimeout = 30 * time.Second
)

// source is a Redis or Valkey server or cluster. An import only reads it. An export writes to it, and then compares in the same way.
type source struct {
	redis.UniversalClient
	// masters hold the keys. A cluster's belong to its client.
	masters  []*redis.Client
	database int
	// first holds the state of each of the masters when the import began.
	first     []serverInfo
	deadlines deadlines
	// isTallow says that it has FROZEN and VERSION.
	isTallow  bool
	isCluster bool
	// hasMetFeed says that a walk over a Tallow has left out a feed's stream.
	hasMetFeed atomic.Bool
	// versionCommand is chosen once, by askVersion.
	versionCommand string
	versionChoice  sync.Once
	// hasFieldExpiry says that it has HPEXPIRETIME, and fieldsExpire that some survey could not rule out a field with an expiry.
	hasFieldExpiry, fieldsExpire bool
	// primaryUnasked says that it is a replica, and that its primary could not be asked how far ahead it is.
	primaryUnasked bool
	// Outside a cluster, an import that follows knows the source's relatives, and may turn to one as its successor.
	relatives relatives
	successor atomic.Pointer[redis.Client]
}

func openSource(ctx context.Context, address Address, authority *x509.CertPool, tallowTime func() time.Time) (*source, error) {
	logging.Disable() // every failure also comes back as an error
	options := &redis.UniversalOptions{
		Addrs: []string{address.HostPort}, Username: address.Username, Password: address.Password, DB: address.Database,
		Protocol: 2, DisableIdentity: true, ReadTimeout: sourceTimeout, ContextTimeoutEnabled: true,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	}
	if address.TLS || authority != nil {
		options.TLSConfig = &tls.Config{RootCAs: authority}
	}
	single := redis.NewClient(options.Simple())
	s := &source{UniversalClient: single, masters: []*redis.Client{single}, database: address.Database}
	info, err := single.Info(ctx, "cluster").Result()
	if err == nil && strings.Contains(info, "cluster_enabled:1") {
		err = s.joinCluster(ctx, options)
	}
	if err == nil {
		s.deadlines.exact, err = s.offers(ctx, "PEXPIRETIME")
	}
	if err == nil {
		s.isTallow, err = s.offers(ctx, "FROZEN")
	}
	if err == nil {
		s.hasFieldExpiry, err = s.offers(ctx, "HPEXPIRETIME", "FIELDS", 1, "any field")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("source %s: %w%s", address, err, hintFor(err)), s.Close())
	}
	s.deadlines.now = tallowTime
	return s, nil
}

// offers reports whether the source has a command that reads a key. An outage does not count as a no. Nor does
// a want of permission, which may be for this key alone. If it is not, the command's first real use fails.
func (s *source) offers(ctx context.Context, command string, args ...any) (bool, error) {
	switch err := s.Do(ctx, append([]any{command, "any key"}, args...)...).Err(); {
	case redis.HasErrorPrefix(err, "unknown command"), redis.HasErrorPrefix(err, "unsupported command"):
		return false, nil
	case err == nil, redis.HasErrorPrefix(err, "NOPERM"), redis.HasErrorPrefix(err, "WRONGTYPE"):
		return true, nil
	default:
		return false, err
	}
}

func hintFor(err error) string {
	if redis.IsAuthError(err) {
		return " (give its password in the URL, or in TALLOW_FROM_PASSWORD, or for an export TALLOW_TO_PASSWORD)"
	}
	if errors.As(err, new(x509.HostnameError)) {
		return " (use a name that its certificate has; a cluster must announce such names, with cluster-preferred-endpoint-type hostname)"
	}
	if isReply := redis.Error(nil); !errors.As(err, &isReply) {
		return " (use rediss:// if, and only if, it speaks TLS, and --from-tls-ca or --to-tls-ca for a private authority)"
	}
	return ""
}

func (s *source) joinCluster(ctx context.Context, options *redis.UniversalOptions) error {
	if s.database != 0 {
		return errors.New("only database 0 of a cluster can be imported")
	}
	_ = s.Close()
	cluster := redis.NewClusterClient(options.Cluster())
	s.UniversalClient, s.masters, s.isCluster = cluster, nil, true
	ranges, err := cluster.ClusterSlots(ctx).Result() //nolint:staticcheck // Redis 6 lacks CLUSTER SHARDS.
	for _, slots := range ranges {                    // a master without slots has no keys, and may be dead
		master, err := cluster.MasterForKey(ctx, clustermap.Slot(slots.Start).Tag())
		if err != nil {
			return err
		}
		if !slices.Contains(s.masters, master) {
			s.masters = append(s.masters, master)
		}
	}
	return err
}

// refreshRoutes has a cluster's client ask soon who its masters are.
func (s *source) refreshRoutes(ctx context.Context) {
	if cluster, isCluster := s.UniversalClient.(*redis.ClusterClient); isCluster {
		cluster.ReloadState(ctx)
	}
}

var (
	databaseLine  = regexp.MustCompile(`(?m)^db(\d+):keys=(\d+)(.*)$`)
	noFieldExpiry = regexp.MustCompile(`(subexpiry|keys_with_volatile_items)=0`)
)

// survey counts the keys, and warns of data that no walk over them would show.
func (s *source) survey(ctx context.Context, report *Report) (keys int64, err error) {
	// A gateway's INFO leaves its keys out until its nodes have answered, so it rules nothing out.
	s.fieldsExpire = s.fieldsExpire || s.hasFieldExpiry && s.isTallow
	for _, master := range s.masters {
		info, err := master.Info(ctx, "keyspace").Result()
		if err != nil {
			return 0, fmt.Errorf("source %s: %w", master.Options().Addr, err)
		}
		for _, line := range databaseLine.FindAllStringSubmatch(info, -1) {
			if line[1] != strconv.Itoa(s.database) {
				report.otherDatabases = true
				report.warn(fmt.Sprintf("database %s of %s was not imported (keys: %s)", line[1], master.Options().Addr, line[2]))
				continue
			}
			count, _ := strconv.ParseInt(line[2], 10, 64)
			keys += count
			s.fieldsExpire = s.fieldsExpire || s.hasFieldExpiry && !noFieldExpiry.MatchString(line[3])
		}
	}
	return keys, nil
}

// eachGroup works on several groups of the source's key names at a time.
func (s *source) eachGroup(ctx context.Context, work func(context.Context, []string) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var groups errgroup.Group
	groups.SetLimit(groupsAtOnce)
	for master := range s.masters {
		err := s.scan(ctx, master, func(names []string) {
			groups.Go(func() error {
				if err := work(ctx, names); err != nil {
					stop(err)
				}
				return nil
			})
		})
		if err != nil {
			stop(err)
		}
	}
	_ = groups.Wait()
	return context.Cause(ctx)
}

// scan passes on the key names of one of the masters in groups. A name may come twice.
func (s *source) scan(ctx context.Context, master int, visit func(names []string)) error {
	server := s.masters[master]
	for cursor := uint64(0); ; {
		// A cursor means nothing to another process, and the client reconnects in silence.
		pipe := server.Pipeline()
		info, step := pipe.Info(ctx, "server"), pipe.Scan(ctx, cursor, "", scanKeys)
		_, err := pipe.Exec(ctx)
		if err == nil {
			err = s.first[master].checkSameProcess(parseInfo(info.Val()))
		}
		if err != nil {
			return fmt.Errorf("scan source %s: %w", server.Options().Addr, err)
		}
		names, next := step.Val()
		if s.isTallow {
			names = slices.DeleteFunc(names, s.leavesOut)
		}
		visit(names)
		if next == 0 {
			return nil
		}
		cursor = next
	}
}

// open describes each key that still exists, and reads the first page of those that are not large.
func (s *source) open(ctx context.Context, names []string) ([]*sourceKey, error) {
	keys, err := s.measure(ctx, names)
	var reads []*pageRead
	pipe := s.Pipeline()
	for _, key := range keys {
		if key.readable() && !key.isLarge() {
			reads = append(reads, key.askPage(ctx, pipe, key.nextRead()))
		}
	}
	_, _ = pipe.Exec(ctx) // each answer carries its own error
	for _, read := range reads {
		if page, err := read.result(); err == nil || errors.Is(err, errVanished) {
			read.key.err = read.key.takePage(page, err)
		} else { // it is read again, in a turn of its own
			read.key.bytes = max(read.key.bytes, smallBytes+1)
		}
	}
	return keys, err
}

// measure describes each key that still exists, with its size.
func (s *source) measure(ctx context.Context, names []string) ([]*sourceKey, error) {
	keys, err := s.describe(ctx, names)
	if err != nil {
		return nil, err
	}
	var readable []*sourceKey
	for _, key := range keys {
		if key.readable() {
			readable = append(readable, key)
		}
	}
	sizes := askEach(ctx, s, readable, func(key *sourceKey) [][]any {
		return [][]any{{key.kind.length, key.name}, {"MEMORY", "USAGE", key.name}}
	})
	for i, key := range readable {
		key.err = key.takeSize(sizes[i][0], sizes[i][1])
	}
	return keys, nil
}

// askEach asks every item's questions in one round trip, and returns each item's answers.
func askEach[T any](ctx context.Context, s *source, items []T, questions func(T) [][]any) [][]*redis.Cmd {
	pipe, answers := s.Pipeline(), make([][]*redis.Cmd, len(items))
	for i, item := range items {
		for _, question := range questions(item) {
			answers[i] = append(answers[i], pipe.Do(ctx, question...))
		}
	}
	_, _ = pipe.Exec(ctx) // each answer carries its own error
	return answers
}

// describe reads the type, expiry and freeze of each key that still exists.
func (s *source) describe(ctx context.Context, names []string) (keys []*sourceKey, err error) {
	askDeadline := "PTTL" // whose answer is then not used
	if s.deadlines.exact {
		askDeadline = "PEXPIRETIME"
	}
	asked := s.deadlines.now()
	answers := askEach(ctx, s, names, func(name string) [][]any {
		questions := [][]any{{"TYPE", name}, {"PTTL", name}, {askDeadline, name}}
		if s.isTallow { // the version comes first, so that it vouches for all the rest
			return append([][]any{s.askVersion(ctx, name), {"FROZEN", name}}, questions...)
		}
		return questions
	})
	during := s.deadlines.since(asked)
	for i, name := range names {
		key, answers := &sourceKey{source: s, name: name, cursor: "0"}, answers[i]
		var versionErr, freezeErr error
		if s.isTallow {
			key.version, versionErr = answers[0].Int64()
			key.frozen, freezeErr = answers[1].Bool()
			answers = answers[2:]
		}
		typeName, typeErr := answers[0].Text()
		left, leftErr := answers[1].Int64()
		at, atErr := answers[2].Int64()
		key.typeName, key.kind = typeName, kindNamed(typeName)
		if err := cmp.Or(versionErr, freezeErr, typeErr, leftErr, atErr); err != nil {
			return nil, fmt.Errorf("read key %.80q at the source: %w", name, err)
		}
		if key.expiresAt = s.deadlines.convert(left, at, during); typeName != "none" && key.expiresAt != absentExpiry {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// has reports for each name whether the source has that key.
func (s *source) has(ctx context.Context, names ...string) ([]bool, error) {
	exists := make([]bool, len(names))
	for i, answers := range askEach(ctx, s, names, func(name string) [][]any { return [][]any{{"EXISTS", name}} }) {
		var err error
		exists[i], err = answers[0].Bool()
		if err != nil {
			return nil, fmt.Errorf("at the source: %w", err)
		}
	}
	return exists, nil
}
