package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// s3Attempts bounds the tries of a request that the server refuses for a
	// passing reason, or that gets no answer. minio-go makes them, with back-off.
	s3Attempts = 5
	// bodyAttempts bounds the tries of a read whose answer breaks off midway.
	bodyAttempts = 3

	// An operation, with its retries, fails after baseTimeout plus the time
	// that its bytes take at minBytesPerSecond.
	baseTimeout       = 30 * time.Second
	minBytesPerSecond = 1 << 20
	listTimeout       = 5 * time.Minute
)

// maxPutBytes is S3's limit on an object sent in one request, after which a crash leaves no half-made upload to pay for. Tests lower it.
var maxPutBytes int64 = 5 << 30

// ErrArchived is S3's one lasting refusal of an object that it has. As with a disk's, that copy does not count.
var ErrArchived = fmt.Errorf("the object has been moved to an archive: %w", syscall.ENOMEDIUM)

// warmClasses are the storage classes whose objects can always be read at once.
var warmClasses = []string{"", "STANDARD", "STANDARD_IA", "ONEZONE_IA", "REDUCED_REDUNDANCY", "GLACIER_IR", "EXPRESS_ONEZONE", "NEARLINE", "COLDLINE"}

type s3 struct {
	leftovers
	client minio.Core
	bucket string
	prefix string // empty, or ends in a slash
	spool  disk.Dir
}

func withTimeout(ctx context.Context, bytes int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, baseTimeout+time.Duration(bytes/minBytesPerSecond)*time.Second)
}

// fail describes an error from the server. It wraps none, because a broken
// connection can match io.EOF, which would read as a truncated object.
func (b *s3) fail(op, name string, err error) error {
	if err == nil {
		return nil
	}
	return b.pathError(op, name, errors.New(err.Error()))
}

func (b *s3) pathError(op, name string, err error) error {
	return &fs.PathError{Op: op, Path: "s3://" + b.bucket + "/" + b.prefix + name, Err: err}
}

// missing reports whether err means that an object does not exist. A proxy's bare
// 404 looks the same, and a missing part counts as lost, so a listing must agree.
func (b *s3) missing(ctx context.Context, name string, err error) bool {
	if minio.ToErrorResponse(err).Code != minio.NoSuchKey {
		return false
	}
	found, err := b.list(ctx, name)
	return err == nil && !slices.ContainsFunc(found, func(e disk.Entry) bool { return e.Name == name })
}

func (b *s3) DropUploads() error {
	return b.clearUploads(b.spool)
}

// Sync does nothing, since an object is durable once the server has taken it.
func (b *s3) Sync() error { return nil }

func (b *s3) Delete(ctx context.Context, names ...string) error {
	for _, name := range names {
		if err := b.remove(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func (b *s3) remove(ctx context.Context, name string) error {
	ctx, cancel := withTimeout(ctx, 0)
	defer cancel()
	err := b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{})
	if b.missing(ctx, name, err) {
		return nil
	}
	return b.fail("delete", name, err)
}

func (b *s3) List(ctx context.Context) ([]disk.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	return b.list(ctx, "")
}

// deniedError is a listing's failure that points to wrong credentials or a wrong bucket.
type deniedError struct{ error }

func (e deniedError) Unwrap() error { return e.error }

// each follows the server's pages to the end, for the names that begin with start. Those of directories end in a slash.
func (b *s3) each(ctx context.Context, start string, visit func(name string, object minio.ObjectInfo)) error {
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix + start}) {
		if code := minio.ToErrorResponse(object.Err).StatusCode; code == http.StatusForbidden || code == http.StatusNotFound {
			return deniedError{b.fail("list", "", object.Err)}
		} else if object.Err != nil {
			return b.fail("list", "", object.Err)
		}
		visit(strings.TrimPrefix(object.Key, b.prefix), object)
	}
	// The iterator can end quietly when ctx does, and a short list would read as lost parts.
	return b.fail("list", "", ctx.Err())
}

// list returns the objects whose names begin with start.
func (b *s3) list(ctx context.Context, start string) ([]disk.Entry, error) {
	var entries []disk.Entry
	err := b.each(ctx, start, func(name string, object minio.ObjectInfo) {
		if name != "" && !strings.Contains(name, "/") {
			entries = append(entries, disk.Entry{Name: name, Size: object.Size, Cold: !slices.Contains(warmClasses, object.StorageClass)})
		}
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(a, b disk.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, nil
}

// Open makes no request: the first read finds out whether the object exists.
func (b *s3) Open(_ context.Context, name string) (Object, error) {
	return b.closable(name), nil
}

// closable returns an object whose reads end when it is closed.
func (b *s3) closable(name string) *s3Object {
	ctx, cancel := context.WithCancel(context.Background())
	return &s3Object{bucket: b, name: name, ctx: ctx, cancel: cancel}
}

// object returns one whose reads end with ctx.
func (b *s3) object(ctx context.Context, name string) io.ReaderAt {
	return &s3Object{bucket: b, name: name, ctx: ctx}
}

type s3Object struct {
	bucket *s3
	name   string
	ctx    context.Context // ends at Close
	cancel context.CancelFunc
}

func (o *s3Object) Close() error {
	o.cancel()
	return nil
}

func (o *s3Object) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	ctx, cancel := withTimeout(o.ctx, int64(len(p)))
	defer cancel()
	for attempt := 1; ; attempt++ {
		body, size, err := o.get(ctx, offset, len(p))
		switch {
		case o.bucket.missing(ctx, o.name, err):
			return 0, o.bucket.pathError("read", o.name, fs.ErrNotExist)
		case minio.ToErrorResponse(err).Code == "InvalidObjectState":
			return 0, o.bucket.pathError("read", o.name, ErrArchived)
		case err != nil:
			return 0, o.bucket.fail("read", o.name, err)
		}
		_, err = io.ReadFull(body, p[:size])
		_ = body.Close()
		switch {
		case err == nil && size < len(p):
			return size, io.EOF
		case err == nil:
			return size, nil
		case attempt == bodyAttempts:
			return 0, o.bucket.fail("read", o.name, err)
		}
	}
}

// get requests n bytes at offset, and returns how many of them the object has.
func (o *s3Object) get(ctx context.Context, offset int64, n int) (io.ReadCloser, int, error) {
	var opts minio.GetObjectOptions
	if err := opts.SetRange(offset, offset+int64(n)-1); err != nil {
		return nil, 0, err
	}
	body, _, header, err := o.bucket.client.GetObject(ctx, o.bucket.bucket, o.bucket.prefix+o.name, opts)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return http.NoBody, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	// Bytes from the wrong place would fail their checksum, and pass for damage.
	var first, last, total int64
	answered := header.Get("Content-Range")
	_, err = fmt.Sscanf(answered, "bytes %d-%d/%d", &first, &last, &total)
	if err != nil || first != offset || last < first || last+1 != min(offset+int64(n), total) {
		_ = body.Close()
		return nil, 0, fmt.Errorf("asked for %d bytes at %d, and the server sent the range %q", n, offset, answered)
	}
	return body, int(last + 1 - first), nil
}

// Create gathers the object first, since S3 needs its size, and a retry its bytes again.
func (b *s3) Create(ctx context.Context, name string) (Upload, error) {
	return &s3Upload{bucket: b, ctx: ctx, name: name, spool: newSpool(b.spool, &b.leftovers, name+uploadSuffix)}, nil
}

type s3Upload struct {
	spool
	bucket *s3
	ctx    context.Context
	name   string
}

// SkipCache does nothing, since no object is kept here.
func (u *s3Upload) SkipCache() {}

func (u *s3Upload) Abort() { u.close() }

func (u *s3Upload) Place() error { return u.Commit() }

func (u *s3Upload) Commit() error {
	defer u.close()
	body, err := u.reader()
	if err != nil {
		return err
	}
	done, err := pace.Request(u.ctx, body.Size())
	if err != nil {
		return err
	}
	defer done()
	ctx, cancel := withTimeout(u.ctx, body.Size())
	defer cancel()
	// The server checks the body against its MD5 before it acknowledges, which
	// makes a signature over the body needless.
	b, options := u.bucket, minio.PutObjectOptions{DisableContentSha256: true}
	var stored minio.UploadInfo
	if body.Size() <= maxPutBytes {
		stored, err = b.client.PutObject(ctx, b.bucket, b.prefix+u.name, body, body.Size(), u.md5Base64(), "", options)
	} else {
		options.SendContentMd5 = true
		stored, err = b.client.Client.PutObject(ctx, b.bucket, b.prefix+u.name, body, body.Size(), options) // in several requests
	}
	if err == nil && stored.ETag == "" {
		err = errors.New("the reply has no ETag, so it is not from S3: " + checkEndpoint)
	}
	return u.bucket.fail("write", u.name, err)
}

// bodyGuard takes back the body of a request that has failed. A server may answer before it has read
// that, and net/http then goes on sending it while minio-go rewinds it for the next attempt.
type bodyGuard struct{ http.RoundTripper }

func (g bodyGuard) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body == nil || request.Body == http.NoBody {
		return g.RoundTripper.RoundTrip(request)
	}
	body, guarded := &lentBody{ReadCloser: request.Body, reading: sched.NewSemaphore(sched.Real, 1)}, *request
	guarded.Body = body
	response, err := g.RoundTripper.RoundTrip(&guarded)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		body.takeBack()
	}
	return response, err
}

type lentBody struct {
	io.ReadCloser
	// reading is held during a read, and guards returned.
	reading  *sched.Semaphore
	returned bool
}

func (b *lentBody) Read(p []byte) (int, error) {
	_ = b.reading.Acquire(context.Background()) // it cannot end
	defer b.reading.Release()
	if b.returned {
		return 0, fs.ErrClosed
	}
	return b.ReadCloser.Read(p)
}

func (b *lentBody) takeBack() {
	_ = b.reading.Acquire(context.Background()) // it cannot end
	defer b.reading.Release()
	b.returned = true
}
