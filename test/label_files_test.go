package test

import (
	"context"
	"encoding/json"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
)

func TestLookUpsSurviveTheLossOfEveryLabelFile(t *testing.T) {
	const pods, steps = 10, 20
	workload := loadgen.Config{Series: pods * loadgen.PodSeries, Start: time.Now().AddDate(0, 0, -3).Truncate(24 * time.Hour)}
	f := start(t, harness.Config{NodeFlags: []string{"--compact-interval=200ms"}}, workload)
	n := f.peers[0]
	f.d.Client.Use(harness.URLs(n)...)
	awaitFile := func() {
		f.must(harness.Await(f.ctx, "a label file", 50*time.Millisecond, func(ctx context.Context) error {
			written, err := n.Counter(ctx, "stemma_label_files_written_total")
			if written == 0 {
				return errors.Join(err, errors.New("none has been written"))
			}
			return nil
		}))
	}
	lookUp := func() {
		form := url.Values{"start": {loadgen.Seconds(workload.Start.UnixMilli())}, "end": {loadgen.Seconds(time.Now().UnixMilli())}}
		reply, err := f.d.Client.Get(f.ctx, f.d.Client.Reads.Next(), f.d.Workload.Tenant(0), "label/pod/values", form)
		f.must(err)
		var got struct{ Data []string }
		f.must(json.Unmarshal(reply, &got))
		require.Len(t, got.Data, pods)
	}
	f.write(steps)
	f.settle(f.Nodes...)
	awaitFile()
	lookUp()

	f.must(n.Stop(f.ctx))
	files, err := filepath.Glob(filepath.Join(n.Dir, "*"+labelfile.Suffix))
	f.must(err)
	for _, path := range files {
		f.must(os.WriteFile(path, []byte("not a label file"), 0o600))
	}
	f.must(n.Run(f.ctx))
	f.converge()
	lookUp()
	awaitFile()
	lookUp()
}
