// Package seaweed runs a private S3 server for tests and benchmarks. It needs SeaweedFS's `weed` on the PATH.
package seaweed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/corvane-telemetry/stemma/internal/sys/ports"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The only keys that the server accepts.
const (
	accessKey = "stemma-test"
	secretKey = "stemma-test-secret"
)

const (
	loopback   = "127.0.0.1"
	bucketName = "stemma"
	identities = `{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`
	// LogFile is the name of the server's output, in its directory.
	LogFile = "weed.log"
)

// Environment returns the variables from which a client takes the server's keys.
func Environment() map[string]string {
	return map[string]string{"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey}
}

// Server is a running SeaweedFS.
type Server struct {
	// URL names an empty bucket.
	URL string

	process *exec.Cmd
	release func()   // its ports
	sockets []string // it also listens on these, whose place cannot be chosen
}

// Start runs a server on loopback, with its files in dir, and returns once it takes writes.
func Start(ctx context.Context, dir string) (*Server, error) {
	config := filepath.Join(dir, "s3.json")
	if err := os.WriteFile(config, fmt.Appendf(nil, identities, accessKey, secretKey), 0o600); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(dir, LogFile))
	if err != nil {
		return nil, err
	}
	defer log.Close()

	// Left to itself, SeaweedFS picks an outside address and ports of its own.
	args := []string{
		"-logtostderr", "server", "-dir=" + dir, "-ip=" + loopback, "-ip.bind=" + loopback, "-master.telemetry=false",
		"-master.peers=none", "-volume.max=100", "-master.volumeSizeLimitMB=1024", "-volume.minFreeSpace=0",
		"-s3", "-s3.ip.bind=" + loopback, "-s3.port.iceberg=0", "-s3.config=" + config,
	}
	services := []string{"s3", "master", "volume", "filer"}
	port, release, err := ports.Reserve(2 * len(services))
	if err != nil {
		return nil, err
	}
	address := fmt.Sprintf("%s:%d", loopback, port)
	s := &Server{URL: fmt.Sprintf("s3://%s/parts?endpoint=http://%s&region=us-east-1", bucketName, address), release: release}
	for i, service := range services {
		http, grpc := port+2*i, port+2*i+1
		args = append(args, fmt.Sprintf("-%s.port=%d", service, http), fmt.Sprintf("-%s.port.grpc=%d", service, grpc))
		s.sockets = append(s.sockets,
			fmt.Sprintf("/tmp/seaweedfs-%s-%d.sock", service, http), fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, grpc))
	}
	s.process = exec.Command("weed", args...)
	s.process.Dir, s.process.Stdout, s.process.Stderr = dir, log, log
	s.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := s.process.Start(); err != nil {
		release()
		return nil, fmt.Errorf("install SeaweedFS as CONTRIBUTING.md says: %w", err)
	}
	if err := awaitBucket(ctx, address); err != nil {
		s.Stop()
		return nil, fmt.Errorf("SeaweedFS takes no writes: %w", err)
	}
	return s, nil
}

// Stop kills the server, and waits until it is gone.
func (s *Server) Stop() {
	_ = s.process.Process.Kill() // it may have ended
	_ = s.process.Wait()
	for _, socket := range s.sockets {
		_ = os.Remove(socket)
	}
	s.release()
}

// awaitBucket returns once the bucket exists and takes writes.
func awaitBucket(ctx context.Context, address string) error {
	// A new server holds back an early write for over ten seconds, and not always the first.
	const writes, patience, pause = 3, 6 * time.Minute, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	keys := credentials.NewStaticV4(accessKey, secretKey, "")
	client, err := minio.New(address, &minio.Options{Creds: keys, Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	probe := strings.Repeat("x", 1<<20) // large enough to need a volume
	for taken := 0; taken < writes; {
		_ = client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}) // an earlier try may have made it
		_, err := client.PutObject(ctx, bucketName, "ready", strings.NewReader(probe), int64(len(probe)), minio.PutObjectOptions{})
		if err == nil {
			taken++
		} else if !sched.Sleep(ctx, sched.Real, pause) {
			return errors.Join(ctx.Err(), err)
		}
	}
	return nil
}
