package bucket

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func TestFileKeysRotate(t *testing.T) {
	t.Setenv("AWS_PROFILE", "default")
	provider, now := &fileKeys{}, time.Now()
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	provider.CurrentTime = func() time.Time { return now }
	keys := credentials.New(provider)
	afterWriting := func(key string) string {
		require.NoError(t, os.WriteFile(file, []byte("[default]\naws_secret_access_key=s\naws_access_key_id="+key), 0o600))
		value, err := keys.GetWithContext(nil)
		require.NoError(t, err)
		return value.AccessKeyID
	}
	require.Equal(t, "old", afterWriting("old"))
	require.Equal(t, "old", afterWriting("new"))
	now = time.Now().Add(2 * keyFileInterval)
	require.Equal(t, "new", afterWriting("new"))
}
