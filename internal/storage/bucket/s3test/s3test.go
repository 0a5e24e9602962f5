// Package s3test runs a private S3 server for tests. It needs SeaweedFS's `weed`
// on the PATH, so tests that use it carry the build tag `integration`.
package s3test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// The only keys that the server accepts.
const (
	AccessKey = "stemma-test"
	SecretKey = "stemma-test-secret"
)

const (
	loopback   = "127.0.0.1"
	bucketName = "stemma"
	identities = `{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`
)

// Start runs a server on loopback until the test ends, puts its keys in the
// environment, and returns the URL of an empty bucket.
func Start(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	config := filepath.Join(dir, "s3.json")
	require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, identities, AccessKey, SecretKey), 0o600))
	log, err := os.Create(filepath.Join(dir, "weed.log"))
	require.NoError(t, err)
	defer log.Close()

	// Left to itself, SeaweedFS picks an outside address and ports of its own.
	args := []string{
		"-logtostderr", "server", "-dir=" + dir, "-ip=" + loopback, "-ip.bind=" + loopback, "-master.telemetry=false",
		"-master.peers=none", "-volume.max=100", "-master.volumeSizeLimitMB=1024", "-volume.minFreeSpace=0",
		"-s3", "-s3.ip.bind=" + loopback, "-s3.port.iceberg=0", "-s3.config=" + config,
	}
	services := []string{"s3", "master", "volume", "filer"}
	ports := freePorts(t, 2*len(services))
	for i, service := range services {
		args = append(args, fmt.Sprintf("-%s.port=%d", service, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", service, ports[2*i+1]))
	}
	server := exec.CommandContext(t.Context(), "weed", args...)
	server.Dir, server.Stdout, server.Stderr = dir, log, log
	require.NoError(t, server.Start(), "install SeaweedFS as docs/storage.md says")
	t.Cleanup(func() {
		_ = server.Wait() // the test's context has killed it
		for i, service := range services {
			// It also listens on sockets, whose place cannot be chosen.
			_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-%d.sock", service, ports[2*i]))
			_ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, ports[2*i+1]))
		}
		if t.Failed() {
			text, _ := os.ReadFile(log.Name())
			t.Logf("the end of SeaweedFS's log:\n%s", text[max(len(text)-2000, 0):])
		}
	})

	address := fmt.Sprintf("%s:%d", loopback, ports[0])
	awaitBucket(t, address)
	t.Setenv("AWS_ACCESS_KEY_ID", AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", SecretKey)
	return fmt.Sprintf("s3://%s/parts?endpoint=http://%s&region=us-east-1", bucketName, address)
}

// awaitBucket returns once the bucket exists and takes writes.
func awaitBucket(t testing.TB, address string) {
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	probe := strings.Repeat("x", 1<<20) // large enough to need a volume
	takesWrite := func() bool {
		_ = client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}) // an earlier try may have made it
		_, err := client.PutObject(t.Context(), bucketName, "ready", strings.NewReader(probe), int64(len(probe)), minio.PutObjectOptions{})
		return err == nil
	}
	// A new server holds back an early write for over ten seconds, and not always the first.
	for range 3 {
		require.Eventually(t, takesWrite, 2*time.Minute, 100*time.Millisecond)
	}
}

func freePorts(t testing.TB, n int) (ports []int) {
	for range n {
		l, err := net.Listen("tcp", loopback+":0")
		require.NoError(t, err)
		defer l.Close()
		ports = append(ports, l.Addr().(*net.TCPAddr).Port)
	}
	return ports
}
