package owner_test

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// site is one file system, on which a start is given directories by name.
type site struct {
	*testing.T
	*simdisk.Disk
}

func newSite(t *testing.T) site { return site{t, simdisk.New(1)} }

func (s site) inspect(node quorum.NodeID, dir, parts, seal string) (*owner.Places, error) {
	return owner.Inspect(s.Context(), owner.Config{
		Node: node, Runtime: sched.Real, Log: slog.New(slog.DiscardHandler), BucketPlace: parts,
		Dir: s.Dir(sched.Real, dir), Seal: s.Dir(sched.Real, seal), Bucket: bucket.InDir(s.Dir(sched.Real, parts)),
	})
}

func (s site) open(dir, parts string) *owner.Places {
	p, err := s.inspect("n0", dir, parts, dir+"-seal")
	require.NoError(s, err)
	return p
}

func (s site) own(cluster quorum.ClusterID, diskID uint64, dir, parts string) *owner.Places {
	p := s.open(dir, parts)
	require.NoError(s, p.TakeOwnership(s.Context(), cluster, diskID))
	return p
}

func TestPlacesOfTwoOwnersAreRefused(t *testing.T) {
	s := newSite(t)
	s.own(0xa, 1, "a", "a-parts")
	s.own(0xb, 2, "b", "b-parts")
	for want, places := range map[string][4]string{
		"the data directory belongs to node n0 of the cluster with the identity 000000000000000a, and this is node n1": {"n1", "a", "new", "new"},
		"the bucket a-parts belongs to node n0":                                      {"n1", "new", "a-parts", "new"},
		"the seal belongs to node n0":                                                {"n1", "new", "new", "a-seal"},
		"the bucket b-parts belongs to node n0 of the cluster with the identity 000": {"n0", "a", "b-parts", "a-seal"},
		"000000000000000b, but the data directory to":                                {"n0", "a", "a-parts", "b-seal"},
	} {
		_, err := s.inspect(quorum.NodeID(places[0]), places[1], places[2], places[3])
		require.ErrorIs(t, err, owner.ErrStranger)
		require.ErrorContains(t, err, want)
	}
	require.ErrorIs(t, s.open("unlabelled", "a-parts").Recall(0xb, "n0"), owner.ErrStranger)
	require.ErrorIs(t, s.open("unlabelled", "new").Recall(0, "n1"), owner.ErrStranger)
}

func TestADisplacedStartCannotChangeItsSuccessorsBucket(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	displaced, frozen := s.own(0xa, 1, "old", "parts"), s.open("frozen", "parts")
	successor := s.own(0xa, 2, "new", "parts")
	s.Put("parts", "1.part", []byte{1})

	require.ErrorIs(t, displaced.Bucket().Delete(ctx, "1.part"), owner.ErrStranger)
	_, err := displaced.Bucket().Create(ctx, "2.part")
	require.ErrorIs(t, err, owner.ErrStranger)
	_, err = displaced.Bucket().List(ctx)
	require.ErrorIs(t, err, owner.ErrStranger)
	require.ErrorIs(t, displaced.AwaitLoss(ctx), owner.ErrStranger)
	require.ErrorIs(t, frozen.TakeOwnership(ctx, 0xa, 3), owner.ErrStranger, "it registered before the successor did")
	require.Error(t, frozen.Bucket().Delete(ctx, "1.part"))

	objects, err := successor.Bucket().List(ctx)
	require.NoError(t, err)
	require.Equal(t, []disk.Entry{{Name: "1.part", Size: 1}}, objects)
}

func TestOfTwoClustersThatFormOnOneBucketTheFirstLosesIt(t *testing.T) {
	s := newSite(t)
	first, second := s.own(0, 1, "a", "parts"), s.own(0, 2, "b", "parts")
	require.ErrorIs(t, first.TakeOwnership(t.Context(), 0xa, 1), owner.ErrStranger)
	require.NoError(t, second.TakeOwnership(t.Context(), 0xb, 2))
}

func TestADamagedLabelIsWrittenAgain(t *testing.T) {
	s := newSite(t)
	p := s.own(0xa, 1, "a", "parts")
	label := s.Bytes("parts", owner.BucketFile)
	for offset := range label {
		s.Flip("parts", owner.BucketFile, int64(offset))
		require.NoError(t, p.Bucket().Delete(t.Context(), "1.part"))
		require.Equal(t, label, s.Bytes("parts", owner.BucketFile))
	}
}

func TestAnArchivedLabelIsWrittenAgain(t *testing.T) {
	s, archived := newSite(t), true
	s.own(0xa, 1, "a", "parts")
	s.SetHook(func(op simdisk.Op) error {
		archived = archived && (op.Dir != "parts" || op.Kind != simdisk.Write)
		if archived && op.Kind == simdisk.Read && op.Name == owner.BucketFile {
			return bucket.ErrArchived
		}
		return nil
	})
	require.NoError(t, s.own(0xa, 1, "a", "parts").Bucket().Delete(t.Context(), "1.part"))
	require.False(t, archived)
}

func TestADiskKeepsToItsBucket(t *testing.T) {
	s := newSite(t)
	s.own(0xa, 1, "a", "parts")
	listed := []disk.Entry{{Name: "1.part", Size: 1}, {Name: "2.part", Size: 1}}
	check := func(dir, parts string) error {
		_, err := s.open(dir, parts).CheckBucket(t.Context(), listed)
		return err
	}
	require.NoError(t, check("a", "parts"), "parts that are missing from the right bucket are damage")
	require.ErrorContains(t, check("a", "prats"), "this disk keeps its parts in parts, but the bucket is prats")
	require.ErrorContains(t, check("unlabelled", "prats"), "has none of this disk's 2 parts")

	s.Put("copy", owner.BucketFile, s.Bytes("parts", owner.BucketFile))
	s.Put("copy", "1.part", []byte{1})
	s.Put("copy", "2.part", nil)
	require.ErrorContains(t, check("a", "copy"), "lacks 1 of the 2")
	s.Put("copy", "2.part", []byte{2})
	require.NoError(t, check("a", "copy"))
	s.own(0xa, 1, "a", "copy")
	require.ErrorContains(t, check("a", "parts"), "keeps its parts in copy")
}

func TestACopyIsNotSaidToLackThePartsOfAPackThatWasNotAnsweredFor(t *testing.T) {
	s, name, noAnswer := newSite(t), pack.ID(0xc0).Name(), errors.New("no answer")
	s.own(0xa, 1, "a", "parts")
	s.Put("copy", owner.BucketFile, s.Bytes("parts", owner.BucketFile))
	s.Put("copy", name, []byte{1})
	s.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Open && op.Name == name {
			return noAnswer
		}
		return nil
	})
	listed := []disk.Entry{{Name: "1.part", Size: 1}}
	_, err := s.open("a", "copy").CheckBucket(t.Context(), listed)
	require.ErrorIs(t, err, noAnswer)

	s.Put("copy", "1.part", []byte{1})
	_, err = s.open("a", "copy").CheckBucket(t.Context(), listed)
	require.NoError(t, err, "no listed part is in that pack")
}

func FuzzLabel(f *testing.F) {
	f.Add([]byte(owner.Magic + "\x01\xa1\x02\x62n0" + strings.Repeat("\x00", 8)))
	f.Fuzz(func(t *testing.T, label []byte) {
		s := newSite(t)
		s.Put("a", owner.DiskFile, label)
		if got, err := owner.OfDisk(s.Dir(sched.Real, "a")); err != nil {
			require.Zero(t, got)
		}
	})
}

func TestLabelsWithCorruptInodesAreReplaced(t *testing.T) {
	s := newSite(t)
	s.Put("a", owner.DiskFile+".upload", nil)
	s.SpoilInode("a", owner.DiskFile+".upload", syscall.EUCLEAN)
	s.own(0xa, 1, "a", "a-parts")
	for spare := range 2 {
		s.SpoilInode("a", disk.SpareName(owner.DiskFile, spare), syscall.EUCLEAN)
		s.SpoilInode("a-parts", disk.SpareName(owner.BucketFile, spare), syscall.EBADMSG)
		objects, err := s.own(0xa, 1, "a", "a-parts").Bucket().List(t.Context())
		require.NoError(t, err)
		require.Empty(t, objects)
		for _, places := range [][2]string{{"a", "new"}, {"new", "a-parts"}} {
			_, err := s.inspect("n1", places[0], places[1], "new")
			require.ErrorIs(t, err, owner.ErrStranger)
		}
	}
}
