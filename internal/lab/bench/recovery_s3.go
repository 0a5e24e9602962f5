package bench

import (
	"context"
	"errors"
	"net/url"
	"os"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/proxy"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test/seaweed"
)

// onS3 runs the case on the bucket that was named, or else on a SeaweedFS of its own.
func (r *recoveryRun) onS3(ctx context.Context) error {
	if r.env.Cluster.Bucket != "" {
		return r.behindRelay(ctx)
	}
	return r.env.inDir(ctx, func(dir string) error {
		r.env.say("starting SeaweedFS in %s", dir)
		server, err := seaweed.Start(ctx, dir)
		if err != nil {
			return err
		}
		defer server.Stop()
		for name, value := range seaweed.Environment() {
			if err := os.Setenv(name, value); err != nil {
				return err
			}
		}
		r.env.Cluster.Bucket = server.URL
		return r.behindRelay(ctx)
	})
}

// behindRelay runs the case with a proxy before the object store.
func (r *recoveryRun) behindRelay(ctx context.Context) error {
	bucket, err := url.Parse(r.env.Cluster.Bucket)
	if err != nil {
		return err
	}
	options := bucket.Query()
	endpoint, err := url.Parse(options.Get("endpoint"))
	if err != nil || endpoint.Scheme != "http" || endpoint.Port() == "" {
		return errors.New("this case needs a --bucket with an endpoint of the form http://HOST:PORT, to put a delay before")
	}
	if r.s3, err = proxy.New(endpoint.Host, proxy.Config{}); err != nil {
		return err
	}
	defer r.s3.Close()
	options.Set("endpoint", "http://"+r.s3.Addr())
	bucket.RawQuery = options.Encode()
	r.env.Cluster.Bucket = bucket.String()
	return r.run(ctx)
}

// refillOnS3 wipes the victim twice: with no delay before the object store, and with one. The delay slows queries by
// itself, so what clients feel of the second refill is set against a calm with the delay.
func (r *recoveryRun) refillOnS3(ctx context.Context) error {
	const roundTrip, maxRatio = 30 * time.Millisecond, 2
	defer r.s3.SetRoundTrip(0)
	lost, quick, err := r.timeRefill(ctx, "undelayed", r.victim.Start)
	if err != nil {
		return err
	}
	r.s3.SetRoundTrip(roundTrip)
	r.calm, r.phases = wait(ctx, r.Calm), nil
	r.s3.SetRoundTrip(0) // while the bucket is emptied
	_, delayed, err := r.timeRefill(ctx, "healing", func() error {
		r.s3.SetRoundTrip(roundTrip)
		return r.victim.Start()
	})
	if err != nil {
		return err
	}
	r.addHeal(lost, delayed)
	r.report.add("undelayed_heal_seconds", quick)
	r.report.atMost("heal_over_undelayed", delayed/quick, maxRatio)
	return nil
}
