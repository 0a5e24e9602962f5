//go:build integration

package test

import (
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestMimirsBlocksImportFromS3(t *testing.T) { withS3Place(t, importBlocksFromS3) }

func importBlocksFromS3(t *testing.T, at string) {
	f, dir := start(t, harness.Config{}, oneTenant), t.TempDir()
	location, err := url.Parse(at)
	f.must(err)
	client, err := minio.New(strings.TrimPrefix(location.Query().Get("endpoint"), "http://"), &minio.Options{Creds: credentials.NewEnvAWS()})
	f.must(err)
	damaged := writeMimirBucket(f, dir)
	for path := range harness.FileSizes(dir) {
		_, err := client.FPutObject(f.ctx, location.Host, filepath.Join("blocks", strings.TrimPrefix(path, dir)), path, minio.PutObjectOptions{})
		f.must(err)
	}
	location.Path = "/blocks"
	requireMimirBucketImported(f, f.importBlocks(location.String()), damaged)
}
