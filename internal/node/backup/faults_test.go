package backup_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"syscall"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// stat is the look-up of one file's size in a listing.
const stat simdisk.Kind = "stat"

// statting is a bucket whose listings take each file through a hook.
type statting struct {
	bucket.Bucket
	hook func(simdisk.Op) error
}

func (b statting) List(ctx context.Context) ([]disk.Entry, error) {
	entries, err := b.Bucket.List(ctx)
	for i, e := range entries {
		if err := b.hook(simdisk.Op{Kind: stat, Name: e.Name}); err != nil {
			entries[i] = disk.Entry{Name: e.Name, Err: err}
		}
	}
	return entries, err
}

// failing runs a command while the nth operation on the place fails, and if lasting every later one like it. It returns that operation.
func (s *scene) failing(n int, lasting bool, command func()) (failed *simdisk.Op) {
	hook := func(op simdisk.Op) error {
		if n--; n == -1 {
			failed = &op
		}
		if n == -1 || (lasting && failed != nil && *failed == op) {
			return syscall.EIO
		}
		return nil
	}
	sound := s.place.Bucket
	s.place.Bucket = statting{sound, hook}
	s.disk.SetHook(hook)
	command()
	s.disk.SetHook(nil)
	s.place.Bucket = sound
	return failed
}

// Each operation on the place fails in turn, under each command. Every backup that should stay is then restored.
func TestEveryOperationOnThePlaceMayFail(t *testing.T) {
	ctx := context.Background()
	for name, command := range map[string]func(s *scene, source *cluster, kept []string) []string{
		"create": func(s *scene, source *cluster, kept []string) []string {
			if made, err := source.backUp(); err == nil && made.State == place.Whole {
				return append(kept, string(made.ID))
			}
			return kept
		},
		"create after a purge": func(s *scene, source *cluster, kept []string) []string {
			source.purge("other", math.MaxInt64)
			if made, err := source.backUp(); err == nil && made.State == place.Whole {
				kept = append(kept, string(made.ID))
			}
			return kept
		},
		"verify": func(s *scene, _ *cluster, kept []string) []string {
			_, _ = s.place.Verify(ctx, "")
			return kept
		},
		"expire": func(s *scene, _ *cluster, kept []string) []string {
			_, _ = s.place.Expire(ctx, place.Policy{Keep: 2})
			return kept[1:]
		},
		"expire nothing": func(s *scene, _ *cluster, kept []string) []string {
			_, _ = s.place.Expire(ctx, place.Policy{Keep: 3})
			return kept
		},
		"restore": func(s *scene, source *cluster, kept []string) []string {
			target := s.newCluster()
			restored, err := target.restore(kept[2], "")
			if err != nil {
				s.Empty(target.rows, "it stops only before it has begun")
				return kept
			}
			s.GreaterOrEqual(len(target.rows["acme"]), len(source.saved)-1, "one file costs at most its day")
			for _, day := range source.saved {
				s.NotEqual(slices.Contains(target.rows["acme"], day), slices.Contains(target.marked("acme"), day))
			}
			s.Equal(len(target.rows["acme"]) < len(source.saved), len(restored.Backup.Damage) > 0)
			return kept
		},
	} {
		for _, lasting := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " lasting ", lasting), func(t *testing.T) {
				t.Parallel()
				for n, more := 0, true; more; n++ {
					play(t, func(s *scene) {
						// The first backup has expired, so only the manifests protect its files. The next has a day that the later ones lack.
						source, days := s.newCluster(firstDay, firstDay+1), map[string]int{}
						source.mustBackUp()
						var kept []string
						for night := range 3 {
							source.saved = append(source.saved, source.saved[len(source.saved)-1]+1)
							if night == 1 {
								source.saved = source.saved[1:]
								source.outline.Horizon++
								source.outline.PurgeLine++
							}
							kept = append(kept, source.mustBackUp())
							days[kept[night]] = len(source.saved)
						}
						_, err := s.place.Expire(ctx, place.Policy{Keep: 3})
						s.NoError(err)
						if name == "create" {
							source.saved = append(source.saved, source.saved[len(source.saved)-1]+1)
						}

						failed := s.failing(n, lasting, func() { kept = command(s, source, kept) })
						more = failed != nil
						for _, id := range append(kept, source.mustBackUp()) {
							target := s.newCluster()
							target.mustRestore(id)
							want, old := days[id]
							if !old {
								want = len(source.saved)
							}
							s.Len(target.rows["acme"], want, "%s after %+v", id, failed)
							s.Empty(target.record.Losses)
						}
					})
				}
			})
		}
	}
}
