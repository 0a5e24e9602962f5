//go:build integration

package test

import (
	"testing"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

// withS3Place runs a test as a subtest, since one that sets the server's keys in the environment cannot be parallel.
func withS3Place(t *testing.T, test func(t *testing.T, at string)) {
	url := s3test.Start(t)
	t.Run("on S3", func(t *testing.T) { test(t, url) })
}

func TestBackupToS3(t *testing.T) { withS3Place(t, backUpAndRestore) }

func TestNightlyBackupsToS3GoOnAfterASiteIsPutBack(t *testing.T) {
	withS3Place(t, backUpASiteThatIsPutBack)
}

func TestTwoReleasesShareAPlaceOnS3(t *testing.T) { withS3Place(t, shareAPlace) }
