package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

type backupCmd struct {
	operator
	Create createBackupCmd  `cmd:"" help:"Copy to a place every saved row that it lacks."`
	List   listBackupsCmd   `cmd:"" help:"List a place's backups, and what each covers."`
	Verify verifyBackupCmd  `cmd:"" help:"Read a place's backups, and check every byte."`
	Expire expireBackupsCmd `cmd:"" help:"Delete old backups, and the rows that no other needs."`
}

// placeArg is the argument of every command that works on backups.
type placeArg struct {
	Place string `one:"place" arg:"" help:"A directory on this machine, or an s3:// URL."`
}

// withPlace runs a command on a place. Only one that creates a backup creates a directory.
func withPlace[Reply any](arg placeArg, create bool, run func(place.Place) (Reply, error)) (reply Reply, err error) {
	location := strings.TrimSpace(arg.Place)
	if location == "" {
		return reply, errors.New("the place is empty: name a directory or an s3:// URL")
	}
	if _, err := os.Stat(location); err != nil && bucket.IsDir(location) && !create {
		return reply, fmt.Errorf("the place has no backups: %w", err)
	}
	spool, err := os.MkdirTemp("", "stemma-backup-")
	if err != nil {
		return reply, err
	}
	defer os.RemoveAll(spool)
	b, err := bucket.Open(location, "", spool)
	if err != nil {
		return reply, err
	}
	return run(place.Place{Runtime: sched.Real, Bucket: b})
}

// copyProgress reports on a long copy.
func copyProgress() backup.Progress {
	start, sometimes := time.Now(), &rate.Sometimes{Interval: 5 * pollInterval}
	sometimes.Do(func() {}) // a short copy reports nothing
	return func(bytes int64) {
		sometimes.Do(func() { progress("%6v  %s", time.Since(start).Round(time.Second), humanize.Bytes(uint64(bytes))) })
	}
}

type createBackupCmd struct{ placeArg }

func (c *createBackupCmd) Run(ctx context.Context, b *backupCmd) error {
	made, err := operate(b.operator, func(client *adminapi.Client) (place.Summary, error) {
		return withPlace(c.placeArg, true, func(p place.Place) (place.Summary, error) {
			return backup.Create(ctx, client.Backups(), p, copyProgress())
		})
	})
	if err == nil && made.State != place.Whole {
		return fmt.Errorf("backup %s is %s", made.ID, made.State)
	} else if err == nil && made.Unerased > 0 {
		return fmt.Errorf("backup %s may still have purged rows, in files that could not be read", made.ID)
	}
	return err
}

type listBackupsCmd struct{ placeArg }

func (c *listBackupsCmd) Run(ctx context.Context, b *backupCmd) error {
	all, err := withPlace(c.placeArg, false, func(p place.Place) (place.Backups, error) { return p.List(ctx) })
	if err != nil {
		return err
	}
	return b.print(all)
}

type verifyBackupCmd struct {
	placeArg
	Backup string `one:"name" placeholder:"ID" help:"Check only this backup."`
}

func (c *verifyBackupCmd) Run(ctx context.Context, b *backupCmd) error {
	all, err := withPlace(c.placeArg, false, func(p place.Place) (place.Backups, error) { return p.Verify(ctx, c.Backup) })
	if len(all.Backups) == 0 {
		return err
	}
	someAre := func(state place.State) bool {
		return slices.ContainsFunc(all.Backups, func(s place.Summary) bool { return s.State == state })
	}
	switch err = errors.Join(b.print(all), err); {
	case someAre(place.Damaged):
		return errors.Join(errors.New("a backup is damaged; the next `stemma backup create` copies those rows again"), err)
	case !someAre(place.Whole) && !someAre(place.Intact):
		return errors.Join(errors.New("no backup that was checked is whole"), err)
	}
	return err
}

type expireBackupsCmd struct {
	placeArg
	Keep       int      `placeholder:"N" help:"Keep the newest N whole backups."`
	KeepWithin duration `placeholder:"AGE" help:"Keep the backups that are younger than this, such as 30d. The newest whole one always stays."`
	Superseded bool     `help:"Apply that to superseded histories too, which otherwise stay for one retention. They may have a tenant's only copy."`
	DryRun     bool     `help:"Only list what would be deleted."`
}

func (c *expireBackupsCmd) Run(ctx context.Context, b *backupCmd) error {
	if c.Keep < 0 || (c.Keep == 0 && c.KeepWithin == 0) {
		return errors.New("say which backups stay, with --keep of 1 or more, or --keep-within")
	}
	policy := place.Policy{Keep: c.Keep, Within: time.Duration(c.KeepWithin), Superseded: c.Superseded, DryRun: c.DryRun}
	expired, err := withPlace(c.placeArg, false, func(p place.Place) (place.Expired, error) { return p.Expire(ctx, policy) })
	if err != nil {
		return err
	}
	return errors.Join(b.print(expired), expired.Err())
}
