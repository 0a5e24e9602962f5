package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/sys/textfile"
)

// remoteFlags name a store that is already running.
type remoteFlags struct {
	URL     []string `help:"Base URLs, before /api/v1/write, used in turn. {tenant} stands for a tenant's number." required:""`
	ReadURL []string `help:"Base URLs for queries, if they differ."`
	Tokens  string   `help:"A file from 'bench tokens'." type:"existingfile"`
	CA      string   `help:"The certificate authority to trust." type:"existingfile"`
}

type benchLoad struct {
	reportFlags
	timelineFlag
	workloadFlags
	disorderFlags
	remoteFlags

	Series      int           `help:"Active series, over all shares." default:"300000"`
	Interval    time.Duration `help:"Time between a series' rows." default:"15s"`
	RequestRows int           `help:"The most series in one request." default:"2000"`
	Start       time.Time     `help:"The time of step 0, as RFC 3339. Default: such that the run ends at the present."`
	Share       int           `help:"Which share of the series to send, from 0."`
	Shares      int           `help:"The number of processes that share the series. Give all of them the same --start." default:"1"`

	Rate          float64       `help:"Rows a second from this process. 0 is as fast as they are taken." default:"20000"`
	Queries       float64       `help:"Checked queries a second from this process."`
	Duration      time.Duration `help:"When to stop." default:"1m"`
	Calm          time.Duration `help:"How long nothing fails at first. The worst ten seconds after that are set against its second half."`
	Steps         int           `help:"Stop sooner, after this many steps."`
	Span          int           `help:"Steps in one request." default:"1"`
	Senders       int           `help:"Writes in flight." default:"30"`
	TenantSenders int           `help:"Give each tenant this many senders of its own, in place of --senders, so that a slow one holds up no other."`
	FailOver      bool          `help:"Check each URL's /-/serving every second, and use only those that pass."`
	Timeout       time.Duration `help:"Limit on one attempt at a request." default:"30s"`
	Sticky        bool          `help:"Send each group of series to one URL while that works, as an agent does."`
	Verify        float64       `help:"Share of the rows to export and check at the end." default:"1"`
	Tolerance     float64       `help:"Relative error allowed in a value, for a store that rounds."`
}

func (c *benchLoad) Validate() error {
	switch {
	case c.Series < 1 || c.RequestRows < 1 || c.Senders < 1 || c.Interval < time.Millisecond:
		return errors.New("--series, --request-rows, --senders and --interval must be above 0")
	case c.Share < 0 || c.Share >= c.Shares:
		return errors.New("--share must be at least 0 and below --shares")
	case c.Shares > 1 && c.Start.IsZero():
		return errors.New("--shares needs --start")
	case c.Rate == 0 && c.Steps == 0 && c.Start.IsZero():
		return errors.New("--rate 0 needs --steps or --start, or rows would soon be from the future")
	}
	return notNegative(c.Rate, c.Queries, c.Verify, float64(c.TenantSenders), float64(c.Calm), float64(c.Steps), float64(c.Lifetime), float64(c.History))
}

func (c *benchLoad) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	defer client.Close()

	cfg := c.config(c.Series)
	cfg.Seed, cfg.Interval, cfg.RequestRows, cfg.Start = c.Seed, c.Interval, c.RequestRows, c.Start
	if cfg.Start.IsZero() {
		steps := c.History + cmp.Or(c.Steps, int(c.Duration.Seconds()*c.Rate)/c.Series+1)
		cfg.Start = time.Now().Add(-time.Duration(steps) * c.Interval)
	}
	d := loadgen.NewDriver(loadgen.New(cfg), client)
	d.Timeout, d.Tolerance, d.Sticky, d.TenantSenders = c.Timeout, c.Tolerance, c.Sticky, c.TenantSenders
	if !d.Share(c.Share, c.Shares) {
		return errors.New("this share has no series: use fewer --shares")
	}
	plan := loadgen.Plan{From: c.History, To: loadgen.Forever, Span: c.Span, Rate: c.Rate, Senders: c.Senders, Disorder: loadgen.Disorder(c.disorderFlags)}
	if c.Steps > 0 {
		plan.To = plan.From + c.Steps
	}
	remote := bench.Remote{Plan: plan, Queries: c.Queries, Duration: c.Duration, Verify: c.Verify, Calm: c.Calm, FailOver: c.FailOver}
	return c.print(c.save(remote.Run(ctx, bench.Env{Progress: os.Stderr}, d)))
}

func (c remoteFlags) client() (_ *loadgen.Client, err error) {
	var tlsConfig *tls.Config
	if c.CA != "" {
		if tlsConfig, err = creds.ClientTLS(c.CA); err != nil {
			return nil, err
		}
	}
	client := loadgen.NewClient(tlsConfig, c.URL...)
	if len(c.ReadURL) > 0 {
		client.Reads.Set(c.ReadURL...)
	}
	if c.Tokens == "" {
		return client, nil
	}
	text, err := textfile.Read(c.Tokens)
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(text, &client.Tokens) != nil { // its error might quote a token
		return nil, fmt.Errorf("%s is not a file from 'stemma bench tokens'", c.Tokens)
	}
	return client, nil
}

type benchTokens struct {
	Dir     string `arg:"" help:"The cluster's credentials directory." type:"existingdir"`
	Tenants int    `help:"As for 'bench load'." default:"1"`
}

func (c *benchTokens) Run(context.Context) error {
	tokens, err := harness.IssueTokens(creds.Authority(c.Dir), loadgen.New(loadgen.Config{Series: max(c.Tenants, 1), Tenants: c.Tenants}))
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(tokens)
}
