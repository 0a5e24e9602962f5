package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/outbound"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// IsS3 reports whether location is an S3 URL, as opposed to a directory.
func IsS3(location string) bool { return strings.HasPrefix(location, "s3://") }

// IsDir reports whether location is a directory, as opposed to a URL of any kind.
func IsDir(location string) bool { return !strings.Contains(location, "://") }

// Place names an S3 bucket for a comparison with the one of an earlier start. It leaves out the options that do not move it.
func Place(location, owner string) string {
	u, err := url.Parse(location)
	if err != nil {
		return "" // Open refuses it
	}
	place := "s3://" + path.Join(u.Host, u.Path, owner)
	if endpoint := u.Query().Get("endpoint"); endpoint != "" {
		place += " at " + strings.TrimSuffix(endpoint, "/")
	}
	return place
}

// Open returns the bucket at location, which is a directory or an S3 URL. Only
// S3 uses owner and spoolDir; see S3.
func Open(location, owner, spoolDir string) (Bucket, error) {
	if scheme, _, isURL := strings.Cut(location, "://"); isURL && !IsS3(location) {
		return nil, fmt.Errorf("a bucket is a directory or an s3:// URL, not a %s:// URL", scheme)
	}
	if IsS3(location) {
		spool, err := disk.OpenDir(spoolDir)
		if err != nil {
			return nil, err
		}
		return S3(location, owner, spool)
	}
	dir, err := disk.OpenDir(location)
	if err != nil {
		return nil, err
	}
	return InDir(disk.Impatient(dir, sched.Real)), nil
}

// S3 returns the bucket at a URL of this form, where all after BUCKET is optional:
//
//	s3://BUCKET/PREFIX?endpoint=https://HOST:PORT&region=REGION&credentials=env|file|metadata
//
// Objects lie under PREFIX/owner/, so that all nodes can be given one URL. Large
// uploads are gathered in spool. S3 makes no request. docs/storage.md has the details.
func S3(location, owner string, spool disk.Dir) (Bucket, error) {
	b, err := dialS3(location, owner)
	if err != nil {
		return nil, err
	}
	b.spool = spool
	return newS3Packed(b), nil
}

func dialS3(location, owner string) (*s3, error) {
	u, err := url.Parse(location)
	if err != nil || u.User != nil {
		// The URL may hold a secret, so it is not repeated.
		return nil, errors.New("the bucket's URL must be s3://BUCKET/PREFIX, with no keys in it")
	}
	if err := s3utils.CheckValidBucketName(u.Host); err != nil {
		return nil, fmt.Errorf("S3 bucket %q: %w", u.Host, err)
	}
	client, err := newClient(u.Query())
	if err != nil {
		return nil, fmt.Errorf("S3 bucket %q: %w", u.Host, err)
	}
	prefix := strings.TrimLeft(path.Join(u.Path, owner)+"/", "/")
	return &s3{client: minio.Core{Client: client}, bucket: u.Host, prefix: prefix}, nil
}

func newClient(options url.Values) (*minio.Client, error) {
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if name != "endpoint" && name != "region" && name != "credentials" {
			return nil, fmt.Errorf("option %q is not endpoint, region or credentials", name)
		}
	}
	endpoint, err := url.Parse(cmp.Or(options.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the endpoint must be http://HOST:PORT or https://HOST:PORT")
	}
	provider, err := providerOf(options.Get("credentials"))
	if err != nil {
		return nil, err
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = 64 // a query reads many blocks at once
	return minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.New(provider), Secure: secure, Region: options.Get("region"),
		Transport: bodyGuard{replyChecker{outbound.Watched(transport)}}, MaxRetries: s3Attempts,
	})
}
