package backup_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestFaultsOfS3(t *testing.T) {
	t.Parallel()
	s3, cluster := testcluster.StartS3(t), testcluster.Start(t, testcluster.Options{Partitions: 1})
	large := make([]byte, 17<<20) // is sent in parts
	_, _ = rand.Read(large)
	sample.Do(t, sample.Connect(t, cluster), "SET", "large", large)
	mustRun := func(t *testing.T, env string, arguments ...string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), testcluster.Binary(t), append(arguments, "--controllers", cluster.ControllerList(), "--work-dir", t.TempDir())...)
		command.Env = slices.Concat(testcluster.Environ(), s3.Env, strings.Fields(env))
		if said, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, said)
		}
	}
	for _, fault := range []struct {
		name, method, inURL string
		// The first requests of that kind get an error. With takesEffect, the server has carried them out.
		times, status int
		code          string
		takesEffect   bool
	}{
		{"busy-at-first", "GET", "", 8, http.StatusServiceUnavailable, "SlowDown", false},
		{"conflict", "PUT", "1-files", 4, http.StatusConflict, "ConditionalRequestConflict", false},
		{"claim-unanswered", "PUT", "in-progress", 1, http.StatusBadGateway, "", true},
		{"upload-already-ended", "POST", "uploadId", 1, http.StatusNotFound, "NoSuchUpload", true},
	} {
		t.Run(fault.name, func(t *testing.T) {
			var met atomic.Int64
			mustRun(t, proxyTo(t, s3, func(w http.ResponseWriter, r *http.Request) bool {
				if r.Method != fault.method || !strings.Contains(r.URL.String(), fault.inURL) || met.Add(1) > int64(fault.times) {
					return false
				}
				if fault.takesEffect {
					httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s3.Addr}).ServeHTTP(httptest.NewRecorder(), r)
				}
				_, _ = io.Copy(io.Discard, r.Body)
				http.Error(w, fmt.Sprintf("<Error><Code>%s</Code></Error>", fault.code), fault.status)
				return true
			}, nil), "backup", "s3://backups/"+fault.name)
			if mustRun(t, "", "restore", "--check", "s3://backups/"+fault.name); met.Load() <= int64(fault.times) {
				t.Errorf("the request was made only %d times", met.Load())
			}
		})
	}
	t.Run("upload-of-a-killed-archiver", func(t *testing.T) {
		if _, err := (minio.Core{Client: s3.Client}).NewMultipartUpload(t.Context(), s3.Bucket, "history/bases/000000000001-00000-0.zst", minio.PutObjectOptions{}); err != nil {
			t.Fatal(err)
		}
		mustRun(t, "", "archive", "s3://backups/history", "--once")
		for upload := range s3.Client.ListIncompleteUploads(t.Context(), s3.Bucket, "history/", true) {
			t.Errorf("%q is left: %v", upload.Key, upload.Err)
		}
	})
}
