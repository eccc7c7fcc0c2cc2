package testcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"lanternfall.example/tallow/internal/sys/child"
)

// S3 is a SeaweedFS server of the test's own, on loopback, with one empty bucket.
type S3 struct {
	Bucket, Addr string
	Client       *minio.Client
	// Env has the variables that lead a command to it.
	Env []string
}

// StartS3 returns once the bucket takes objects.
func StartS3(t testing.TB) *S3 {
	t.Helper()
	const id, secret, region = "tester", "tester-secret", "us-east-1"
	program, dir := Program(t, "weed"), t.TempDir()
	flags := []string{
		"server", "-s3", "-dir=" + dir, "-ip=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0",
		"-master.raftHashicorp", "-master.volumeSizeLimitMB=256", "-volume.max=100", "-volume.minFreeSpace=0",
	}
	parts := []string{"s3", "master", "volume", "filer"}
	first := Ports(t, 2*len(parts))
	for i, part := range parts {
		flags = append(flags, fmt.Sprintf("-%s.port=%d", part, first+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, first+2*i+1))
	}
	s := &S3{Bucket: "backups", Addr: "127.0.0.1:" + strconv.Itoa(first)}
	s.Env = []string{"AWS_ACCESS_KEY_ID=" + id, "AWS_SECRET_ACCESS_KEY=" + secret, "AWS_SESSION_TOKEN=", "AWS_REGION=" + region,
		"AWS_ENDPOINT_URL_S3=", "AWS_ENDPOINT_URL=http://" + s.Addr, "AWS_EC2_METADATA_DISABLED=true"}
	command := exec.Command(program, flags...)
	command.Dir, command.Env = dir, append(Environ(), s.Env...)
	server, err := child.Start(command, filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		server.Kill()
		for i := range 2 * len(parts) { // it puts a socket for each port there, whatever it is told
			sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-%d.sock", first+i))
			for _, socket := range sockets {
				_ = os.Remove(socket)
			}
		}
	})
	s.Client, err = minio.New(s.Addr, &minio.Options{Creds: credentials.NewStaticV4(id, secret, ""), Region: region, MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	Eventually(t, func() error {
		_ = s.Client.MakeBucket(ctx, s.Bucket, minio.MakeBucketOptions{}) // the object shows whether it is there
		if _, err := s.Client.PutObject(ctx, s.Bucket, "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{}); err != nil {
			return err
		}
		return s.Client.RemoveObject(ctx, s.Bucket, "probe", minio.RemoveObjectOptions{})
	})
	return s
}
