package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/tap"
)

// BucketScheme starts the name of a location in S3, as in s3://bucket/prefix.
const BucketScheme = "s3://"

// A bucket is a location in S3. Files are made in a local folder, and sent when they are finished.
// Every upload carries a checksum, without which a bucket with Object Lock refuses it.
type bucket struct {
	options      Options
	client       minio.Core
	name, prefix string // the prefix is empty, or ends in a slash
	// reached says that the server has taken a connection. Until then its address is more likely wrong than it is down.
	reached    atomic.Bool
	complaints rate.Sometimes
	// sending has the keys of the uploads under way.
	sending sync.Map
}

// openBucket takes its settings from the AWS_ variables alone, and asks no other service for credentials.
func openBucket(options Options) (*bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(options.Dir, BucketScheme), "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("%q is not s3://bucket/prefix: %w", options.Dir, err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, fmt.Errorf("%q needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", options.Dir)
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || !slices.Contains([]string{"http", "https"}, endpoint.Scheme) || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be http://host:port or https://host:port")
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	b := &bucket{options: options, name: name, prefix: prefix, complaints: rate.Sometimes{Interval: progressInterval}}
	transport.DialContext = b.dial
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), Secure: secure, Transport: transport,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: 3,
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
	}
	b.client = *client
	return b, nil
}

func (b *bucket) path(name string) string { return BucketScheme + b.name + "/" + b.prefix + name }

// persist repeats a request about a file for as long as the server is away or busy, within the patience.
func (b *bucket) persist(ctx context.Context, name string, request func() error) error {
	var failingSince time.Time
	for {
		err := request()
		if err == nil {
			return nil
		}
		failingSince = cmp.Or(failingSince, time.Now())
		err = fmt.Errorf("%q: %w", b.path(name), err)
		if isLocal(err) || isRefusal(err) || !b.reached.Load() || time.Since(failingSince) >= b.options.Patience {
			return err
		}
		if !sleep.For(ctx, time.Second) {
			return ctx.Err()
		}
		b.complaints.Do(func() { b.options.Progress(err.Error() + "; still trying") })
	}
}

// isRefusal reports whether the same request would fail again.
func isRefusal(err error) bool {
	if errors.Is(err, http.ErrSchemeMismatch) || errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(tls.RecordHeaderError)) {
		return true
	}
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	switch answer.Code {
	case "RequestTimeout", "ConditionalRequestConflict", "OperationAborted", minio.NoSuchUpload: // the last follows a lost answer to an upload's end
		return false
	}
	status := answer.StatusCode
	return status >= http.StatusMultipleChoices && status < http.StatusInternalServerError && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout
}

func hasCode(err error, code string) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.Code == code
}

// stranger looks at objects alone, since some servers go on listing a folder that has been emptied.
func (b *bucket) stranger(ctx context.Context, own ...string) (found string, err error) {
	err = b.persist(ctx, "", func() error {
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true}) {
			if object.Err != nil {
				return object.Err
			}
			// Some programs stand an empty name for the folder itself.
			if name, _, _ := strings.Cut(strings.TrimPrefix(object.Key, b.prefix), "/"); name != "" && !slices.Contains(own, name) {
				found = name
				return nil
			}
		}
		return ctx.Err()
	})
	return found, err
}

func (b *bucket) list(ctx context.Context, dir string) (names []string, err error) {
	prefix := b.prefix + strings.TrimPrefix(dir+"/", "/")
	err = b.persist(ctx, dir, func() error {
		names = nil
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
			if object.Err != nil {
				return object.Err
			}
			if name := strings.Trim(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
				names = append(names, name)
			}
		}
		return ctx.Err()
	})
	return names, err
}

func (b *bucket) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	options.SendContentMd5 = true
	return b.persist(ctx, name, func() error {
		_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

// create knows by its content an object of its own, from a request whose answer was lost. So it gives an empty one a random text.
func (b *bucket) create(ctx context.Context, name string, data []byte) error {
	if len(data) == 0 {
		data = []byte(rand.Text())
	}
	options := minio.PutObjectOptions{DisableMultipart: true}
	options.SetMatchETagExcept("*")
	if err := b.put(ctx, name, data, options); !hasCode(err, minio.PreconditionFailed) {
		return err
	}
	object, _, err := b.open(ctx, name)
	if err != nil {
		return cmp.Or(ignore(err, fs.ErrNotExist), fs.ErrExist)
	}
	defer object.Close()
	found, err := io.ReadAll(io.LimitReader(object, int64(len(data))+1))
	if err == nil && !bytes.Equal(found, data) {
		return fs.ErrExist
	}
	return err
}

func (b *bucket) createOwn(ctx context.Context, name string, data []byte) error {
	return b.create(ctx, name, data)
}

func (b *bucket) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}

// removeUnfinished ends multipart uploads, whose parts no listing of objects shows. If one is another run's after all, that sends its file again.
func (b *bucket) removeUnfinished(ctx context.Context, start string) (err error) {
	for upload := range b.client.ListIncompleteUploads(ctx, b.name, b.prefix+start, true) {
		if _, isOwn := b.sending.Load(upload.Key); upload.Err == nil && !isOwn {
			upload.Err = b.client.AbortMultipartUpload(ctx, b.name, upload.Key, upload.UploadID)
		}
		if upload.Err != nil && !hasCode(upload.Err, minio.NoSuchUpload) {
			err = fmt.Errorf("unfinished uploads of %q: %w", b.path(start), upload.Err)
		}
	}
	return err
}

func (b *bucket) workFolder(key string) (string, func(), error) {
	if key == "" {
		return b.options.temporaryFolder()
	}
	return b.options.lastingFolder(b.client.EndpointURL().Host + b.path(key))
}

func (b *bucket) keep(ctx context.Context, name, path string) error {
	b.sending.Store(b.prefix+name, true)
	defer b.sending.Delete(b.prefix + name)
	err := b.persist(ctx, name, func() error {
		_, err := b.client.FPutObject(ctx, b.name, b.prefix+name, path, minio.PutObjectOptions{SendContentMd5: true})
		return err
	})
	if err != nil {
		return err // a later run may send the file
	}
	return os.Remove(path)
}

func (b *bucket) finish(ctx context.Context, name string, data []byte) error {
	return b.put(ctx, name, data, minio.PutObjectOptions{})
}

func (b *bucket) open(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	d := &download{ctx: ctx, bucket: b, name: name}
	err := b.persist(ctx, name, d.start)
	if hasCode(err, minio.NoSuchKey) {
		err = fs.ErrNotExist
	}
	return d, d.size, err
}

// A download reads one object, and goes on from where it was if its connection breaks. That is
// likely, since a restore reads only as fast as its cluster takes the data, and pauses for failovers.
type download struct {
	ctx          context.Context
	bucket       *bucket
	name         string
	body         io.ReadCloser // nil while it is broken
	offset, size int64
}

func (d *download) start() error {
	var options minio.GetObjectOptions
	if d.offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	body, info, _, err := d.bucket.client.GetObject(d.ctx, d.bucket.name, d.bucket.prefix+d.name, options)
	if err == nil {
		d.body, d.size = body, d.offset+info.Size
	}
	return err
}

func (d *download) Read(buffer []byte) (count int, err error) {
	if d.offset == d.size {
		return 0, io.EOF
	}
	err = d.bucket.persist(d.ctx, d.name, func() (err error) {
		if d.body == nil {
			if err := d.start(); err != nil {
				return err
			}
		}
		count, err = d.body.Read(buffer)
		if d.offset += int64(count); count > 0 || err == nil {
			return nil
		}
		return cmp.Or(err, d.Close())
	})
	if err != nil {
		return 0, tap.Final(err)
	}
	return count, nil
}

// Seek goes only from the start. It reads over a short way ahead, which is quicker than another request.
func (d *download) Seek(offset int64, whence int) (int64, error) {
	const shortWay = 1 << 20
	if whence != io.SeekStart {
		return 0, errors.ErrUnsupported
	}
	if ahead := offset - d.offset; ahead >= 0 && ahead <= shortWay {
		_, err := io.CopyN(io.Discard, d, ahead)
		return d.offset, err
	}
	d.offset = offset
	return offset, d.Close()
}

func (d *download) Close() error {
	body := d.body
	if d.body = nil; body == nil {
		return nil
	}
	return body.Close()
}

// bucketSilence is how long a connection may carry nothing before its request is made again.
const bucketSilence = 30 * time.Second

// dial makes connections that notice a server that hangs, which HTTP's own timeouts do not within a body.
func (b *bucket) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: tap.SilenceTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	b.reached.Store(true)
	return watchedConn{conn}, nil
}

type watchedConn struct{ net.Conn }

func (c watchedConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(bucketSilence)) // if that fails, so does the read
	return c.Conn.Read(buffer)
}

func (c watchedConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(bucketSilence))
	return c.Conn.Write(data)
}
