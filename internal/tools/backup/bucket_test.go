package backup_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/minio/minio-go/v7"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// proxyTo returns the variable that leads a command to s3 through a proxy. That calls intercept, which may answer in its place.
func proxyTo(t *testing.T, s3 *testcluster.S3, intercept func(http.ResponseWriter, *http.Request) (answered bool), modify func(*http.Response) error) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s3.Addr})
	proxy.ModifyResponse, proxy.FlushInterval = modify, -1
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return "AWS_ENDPOINT_URL=" + server.URL
}

func TestBackupInS3(t *testing.T) {
	t.Parallel()
	s3, work := testcluster.StartS3(t), t.TempDir()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4})
	run := func(env string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), testcluster.Binary(t), append(arguments, "--controllers", cluster.ControllerList())...)
		command.Env = slices.Concat(testcluster.Environ(), s3.Env, []string{"TALLOW_WORK_DIR=" + work}, strings.Fields(env))
		said, _ := command.CombinedOutput()
		return string(said)
	}
	expect := func(words, env string, arguments ...string) {
		t.Helper()
		if said := run(env, arguments...); !strings.Contains(said, words) {
			t.Fatalf("%v said %q, without %q", arguments, said, words)
		}
	}
	c, keys := sample.Connect(t, cluster), sample.Keys(1, "", 8, 300)
	large := make([]byte, 20<<20) // is sent in parts
	_, _ = rand.Read(large)
	keys = append(keys, sample.Key{Name: "large", Type: "string", Items: []string{string(large)}})
	sample.Write(t, c, keys)

	// The server refuses the first tries of a file, and breaks off every answer after 8 MiB.
	var refusals, breaks atomic.Int32
	unsteady := proxyTo(t, s3, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.Header.Get("Content-Md5") == "" {
			t.Errorf("a bucket with Object Lock would refuse %s, which has no checksum", r.URL)
		}
		refuses := strings.HasSuffix(r.URL.Path, "00001.zst") && refusals.Add(1) <= 4
		if refuses {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return refuses
	}, func(answer *http.Response) error {
		if answer.ContentLength > 8<<20 {
			breaks.Add(1)
			answer.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(answer.Body, 8<<20), iotest.ErrReader(errors.New("broken"))), answer.Body}
		}
		return nil
	})
	const monday = "s3://backups/week 1/monday"
	expect("backed up", unsteady, "backup", monday)
	if left, err := os.ReadDir(work); len(left) > 0 || err != nil || breaks.Load() < 2 {
		t.Errorf("%d answers broke off, and the work folder holds %v: %v", breaks.Load(), left, err)
	}
	expect("needs a new or empty folder", "", "backup", monday+"/")
	expect("needs a new or empty folder", "", "backup", "s3://backups")
	expect("backed up", "", "backup", "s3://backups/week 1/mon")
	expect("bucket does not exist", "", "restore", "s3://other/monday")
	expect("signature", "AWS_SECRET_ACCESS_KEY=wrong", "restore", monday)
	expect("needs AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY_ID=", "backup", "s3://backups/tuesday")
	expect("connection refused", "AWS_ENDPOINT_URL=http://"+testcluster.Address(t), "backup", "s3://backups/tuesday")

	// Both backups find the prefix unused, and claim it together. The winner goes no further until the other has ended.
	var claiming sync.WaitGroup
	claiming.Add(2)
	outcomes, lost := make(chan string, 2), make(chan struct{})
	together := proxyTo(t, s3, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "in-progress") {
			claiming.Done()
			claiming.Wait()
		} else if strings.HasSuffix(r.URL.Path, "manifest.json") {
			select {
			case <-lost:
			case <-r.Context().Done():
			}
		}
		return false
	}, nil)
	for range 2 {
		go func() { outcomes <- run(together, "backup", "s3://backups/tuesday") }()
	}
	loser := <-outcomes
	close(lost)
	if winner := <-outcomes; !strings.Contains(loser, `already holds "in-progress"`) || !strings.Contains(winner, "backed up") {
		t.Errorf("two backups into one prefix said %q and %q", loser, winner)
	}

	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	const object = "week 1/mon/partition-00002.zst"
	source, err := s3.Client.GetObject(t.Context(), s3.Bucket, object, minio.GetObjectOptions{})
	if err != nil {
		t.Fatal(err)
	}
	flipped, err := io.ReadAll(source)
	if err != nil {
		t.Fatal(err)
	}
	cut := slices.Clone(flipped[:len(flipped)-1])
	flipped[len(flipped)/2] ^= 1
	for _, damaged := range [][]byte{cut, flipped} {
		if _, err := s3.Client.PutObject(t.Context(), s3.Bucket, object, bytes.NewReader(damaged), int64(len(damaged)), minio.PutObjectOptions{}); err != nil {
			t.Fatal(err)
		}
		expect(object+`" is damaged`, "", "restore", "s3://backups/week 1/mon")
	}
	if err := s3.Client.RemoveObject(t.Context(), s3.Bucket, object, minio.RemoveObjectOptions{}); err != nil {
		t.Fatal(err)
	}
	expect(object+`" is missing`, "", "restore", "s3://backups/week 1/mon")
	expect("is a partial backup, or not a backup", "", "restore", "s3://backups/week 1")
	sample.Check(t, c, nil)

	expect("restored", unsteady, "restore", monday)
	sample.Check(t, c, keys)
}
