//go:build integration

package test

import (
	"strings"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

func TestBackupToS3(t *testing.T) {
	url := s3test.Start(t)
	t.Run("and restore into another cluster", func(t *testing.T) { backUpAndRestore(t, url) })
	t.Run("of a site that is put back", func(t *testing.T) { backUpASiteThatIsPutBack(t, strings.Replace(url, "?", "/put-back?", 1)) })
	t.Run("by two releases", func(t *testing.T) { shareAPlace(t, strings.Replace(url, "?", "/shared?", 1)) })
}
