package bucket_test

import (
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/outbound/outboundtest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// These tests script a server's faults. seaweedfs_test.go runs against a real one.

const content = "0123456789"

// scripted returns a bucket whose requests go to each handler in turn, and then to the last.
func scripted(t *testing.T, options string, script ...http.HandlerFunc) bucket.Bucket {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Amz-Request-Id", "1")
		script[min(int(calls.Add(1)), len(script))-1](w, r)
	}))
	t.Cleanup(server.Close)
	return bucketAt(t, server.URL+options)
}

func bucketAt(t *testing.T, endpoint string) bucket.Bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "key-from-env")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b, err := bucket.Open("s3://bucket/prefix?region=test&endpoint="+endpoint, "n0", t.TempDir())
	require.NoError(t, err)
	return b
}

func serve(w http.ResponseWriter, r *http.Request) {
	http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader(content))
}

func status(code int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
}

func breakOff(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Last-Modified", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
	w.Header().Set("Content-Range", "bytes 2-5/10")
	w.Header().Set("Content-Length", "4")
	w.WriteHeader(http.StatusPartialContent)
}

func listing(key, next string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%s</NextContinuationToken>
			<Contents><Key>prefix/n0/%s</Key><Size>10</Size></Contents></ListBucketResult>`, next != "", next, key)
	}
}

func TestS3ReadIsRetried(t *testing.T) {
	got, err := get(t, scripted(t, "", status(http.StatusServiceUnavailable), breakOff, serve), "a", 2, 4)
	require.NoError(t, err)
	require.Equal(t, "2345", string(got))
}

func TestS3IsReadAfterEveryConnectionHasDied(t *testing.T) {
	const conns = 8 // more than a request has attempts
	var calls atomic.Int64
	var together, readers sync.WaitGroup
	together.Add(conns)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) <= conns {
			together.Done()
			together.Wait()
		}
		w.Header().Set("X-Amz-Request-Id", "1")
		serve(w, r)
	}))
	firewall := outboundtest.Before(t, server)
	server.Start()
	b := bucketAt(t, server.URL)
	read := func() {
		got, err := get(t, b, "a", 2, 4)
		assert.NoError(t, err)
		assert.Equal(t, "2345", string(got))
	}
	for range conns {
		readers.Go(read)
	}
	readers.Wait()
	firewall.Forget()
	read()
}

func TestS3TroubleIsNeverTakenForDamage(t *testing.T) {
	for name, script := range map[string][]http.HandlerFunc{
		"every answer breaks off": {breakOff},
		"access is denied":        {status(http.StatusForbidden)},
		"a proxy knows no route":  {status(http.StatusNotFound)},
		"404 for a listed object": {status(http.StatusNotFound), listing("a", "")},
		"the range is ignored":    {func(w http.ResponseWriter, r *http.Request) { r.Header.Del("Range"); serve(w, r) }},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := get(t, scripted(t, "", script...), "a", 2, 4)
			require.ErrorContains(t, err, "s3://bucket/prefix/n0/a")
			require.NotErrorIs(t, err, io.EOF)
			require.NotErrorIs(t, err, fs.ErrNotExist)
			require.False(t, disk.Unreadable(err))
		})
	}
}

func TestAnArchivedObjectIsUnreadable(t *testing.T) {
	_, err := get(t, scripted(t, "", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprint(w, "<Error><Code>InvalidObjectState</Code></Error>")
	}), "a", 2, 4)
	require.True(t, disk.Unreadable(err), err)
}

func TestS3UploadIsRetriedWholeWithItsSizeAndChecksum(t *testing.T) {
	var stored atomic.Value
	b := scripted(t, "", status(http.StatusInternalServerError), func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		body, _ := io.ReadAll(r.Body)
		sum := md5.Sum(body)
		assert.EqualValues(t, len(content), r.ContentLength)
		assert.Equal(t, base64.StdEncoding.EncodeToString(sum[:]), r.Header.Get("Content-MD5"))
		stored.Store(string(body))
	})
	require.NoError(t, put(t, b, "a", []byte(content)))
	require.Equal(t, content, stored.Load())
}

func TestS3ListingIsWholeOrAnError(t *testing.T) {
	b := scripted(t, "", listing("a", "more"), listing("b", ""))
	require.Equal(t, []disk.Entry{{Name: "a", Size: 10}, {Name: "b", Size: 10}}, list(t, b))

	_, err := scripted(t, "", listing("a", "more"), status(http.StatusForbidden)).List(t.Context())
	require.Error(t, err)
}

func TestOnlyAFirstListingThatFailsAndIsNotDeniedMakesABucketAway(t *testing.T) {
	for code, away := range map[int]bool{http.StatusServiceUnavailable: true, http.StatusForbidden: false, http.StatusNotFound: false} {
		var failing atomic.Bool
		b := bucket.NewBreaker(scripted(t, "", func(w http.ResponseWriter, r *http.Request) {
			if failing.Load() {
				w.WriteHeader(code)
			} else {
				listing("a", "")(w, r)
			}
		}), "label", sched.Real, slog.New(slog.DiscardHandler))
		b.AwayUntilListed()
		for _, first := range []bool{true, false} {
			failing.Store(true)
			_, err := b.List(t.Context())
			require.Error(t, err)
			require.Equal(t, away && first, errors.Is(err, bucket.ErrAway), err)
			require.Equal(t, away && first, b.Away() != nil)
			failing.Store(false)
			require.Len(t, list(t, b), 1)
			require.NoError(t, b.Away())
		}
	}
}

func TestAPageThatIsNotFromS3IsNeitherAnEmptyBucketNorASavedObject(t *testing.T) {
	for _, text := range []string{
		"", "<html><body>Back soon</body></html>", "<Error><Code>InternalError</Code></Error>",
		"<ListAllMyBucketsResult/>", "<ListBucketResult/>",
	} {
		page := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }
		_, err := scripted(t, "", page).List(t.Context())
		require.ErrorContains(t, err, "not an S3 listing", text)
		require.Error(t, put(t, scripted(t, "", page), "a", []byte(content)), text)
	}
}

func TestS3KeysComeOnlyFromTheNamedSource(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(file, []byte("[default]\naws_access_key_id=key-from-file\naws_secret_access_key=secret\n"), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_CONFIG_FILE", file)
	t.Setenv("AWS_PROFILE", "default")
	for option, key := range map[string]string{"": "key-from-env", "&credentials=file": "key-from-file"} {
		_, err := get(t, scripted(t, option, func(w http.ResponseWriter, r *http.Request) {
			assert.Contains(t, r.Header.Get("Authorization"), "Credential="+key+"/")
			serve(w, r)
		}), "a", 0, 1)
		require.NoError(t, err)
	}
}

func TestS3KeysComeFromNoOtherFile(t *testing.T) {
	config := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(config, []byte("[default]\naws_access_key_id=other\naws_secret_access_key=secret\n"), 0o600))
	t.Setenv("AWS_CONFIG_FILE", config)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", config+".missing")
	t.Setenv("AWS_PROFILE", "default")
	_, err := get(t, scripted(t, "&credentials=file", serve), "a", 0, 1)
	require.ErrorContains(t, err, "cannot read keys")
}

func TestBadLocationsAreExplainedWithoutTheirSecrets(t *testing.T) {
	for location, want := range map[string]string{
		"gs://bucket":                                "not a gs:// URL",
		"s3://key:hunter2@bucket":                    "no keys",
		"s3://bucket?secret=hunter2":                 `option "secret"`,
		"s3://bucket?endpoint=localhost:1":           "endpoint must be",
		"s3://bucket?endpoint=http://k:hunter2@host": "endpoint must be",
		"s3://bucket?credentials=hunter2":            "env, file or metadata",
		"s3://":                                      "cannot be empty",
	} {
		_, err := bucket.Open(location, "n0", t.TempDir())
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestAListingSaysWhichObjectsMayBeInAnArchive(t *testing.T) {
	for class, cold := range map[string]bool{"STANDARD": false, "GLACIER_IR": false, "GLACIER": true, "DEEP_ARCHIVE": true, "INTELLIGENT_TIERING": true} {
		b := scripted(t, "", func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `<ListBucketResult><IsTruncated>false</IsTruncated>
				<Contents><Key>prefix/n0/a</Key><Size>10</Size><StorageClass>%s</StorageClass></Contents></ListBucketResult>`, class)
		})
		require.Equal(t, []disk.Entry{{Name: "a", Size: 10, Cold: cold}}, list(t, b), class)
	}
}
