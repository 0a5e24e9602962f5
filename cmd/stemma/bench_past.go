package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/bench"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

type benchPast struct {
	reportFlags
	remoteFlags
	Action string `arg:"" help:"One of ${enum}." enum:"fill,query,late,check"`

	Until    time.Time `group:"The history: the same in every run" required:"" help:"When it ends, as RFC 3339. Start live load there or later."`
	Days     int       `group:"The history: the same in every run" help:"Days of equal size, the last one included." default:"90"`
	DaySteps int       `group:"The history: the same in every run" help:"Rows of a series in a day." default:"48"`
	Series   int       `group:"The history: the same in every run" help:"Series, over all shares." default:"20000"`
	Tenants  int       `group:"The history: the same in every run" help:"Tenants, of very uneven size." default:"600"`
	Even     bool      `group:"The history: the same in every run" help:"Give all tenants the same size instead, which fills a large cluster sooner."`
	Noise    bool      `group:"The history: the same in every run" help:"Send values that barely compress."`
	Padding  int       `group:"The history: the same in every run" help:"Characters of a random label on each series, which fills disks for little CPU."`

	Share   int     `help:"Which share of the series to work on, from 0."`
	Shares  int     `help:"The number of processes that share the series." default:"1"`
	Senders int     `help:"Writes in flight, to fill." default:"64"`
	Verify  float64 `help:"Share of the rows to export and check, in check and after late." default:"1"`

	Late     float64       `group:"For late" help:"Requests of late rows a second." default:"2"`
	Queries  float64       `group:"For late" help:"Checked queries of past days a second." default:"10"`
	Duration time.Duration `group:"For late" help:"When to stop." default:"1m"`
	Calm     time.Duration `group:"For late" help:"As for 'bench load'."`
	timelineFlag
}

func (c *benchPast) Validate() error {
	switch {
	case c.Series < 1 || c.Days < 1 || c.Senders < 1 || c.DaySteps < 2:
		return errors.New("--series, --days and --senders must be above 0, and --day-steps above 1")
	case c.Share < 0 || c.Share >= c.Shares:
		return errors.New("--share must be at least 0 and below --shares")
	case c.Action == "query" && c.Shares > 1:
		return errors.New("query reads whole tenants: run it once, without --shares")
	}
	return notNegative(c.Verify, c.Late, c.Queries, float64(c.Calm), float64(c.Padding))
}

func (c *benchPast) Run(ctx context.Context) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	defer client.Close()
	history := loadgen.NewHistory(loadgen.HistoryConfig{
		Seed: c.Seed, Series: c.Series, Tenants: c.Tenants, Even: c.Even, Noise: c.Noise, Padding: c.Padding,
		Days: c.Days, DaySteps: c.DaySteps, Until: c.Until,
	}, client, c.Share, c.Shares)
	if history == nil {
		return errors.New("this share has no series: use fewer --shares")
	}
	past := bench.Past{Env: bench.Env{Progress: os.Stderr}, History: history}
	switch c.Action {
	case "fill":
		return c.print(past.Fill(ctx, c.Senders))
	case "query":
		return c.print(past.Query(ctx))
	case "late":
		load := bench.Remote{Queries: c.Queries, Duration: c.Duration, Calm: c.Calm, Verify: c.Verify}
		return c.print(c.save(past.Late(ctx, c.Late, load)))
	default:
		return c.print(past.Check(ctx, c.Verify))
	}
}
