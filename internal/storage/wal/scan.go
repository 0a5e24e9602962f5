package wal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// stripeBytes is the share of a file that one task scans. Small records take about as much memory again, until they are passed on.
	stripeBytes = 2 << 20
	// windowBytes is how much a task reads at once: little enough to stay in the CPU's cache.
	windowBytes = 256 << 10
	// sectorBytes is the unit in which unreadable bytes are given up.
	sectorBytes = 4096
	// headerPause comes between attempts to read a file's header.
	headerPause = 100 * time.Millisecond
)

// Record is a record whose head is intact.
type Record struct {
	Location
	Head []byte
	// BodyLost means that the body is damaged.
	BodyLost bool

	durable int64
}

// Contents is what a scan found in a file.
type Contents struct {
	*Reader
	// Records are in file order. Sync points and the torn tail are left out.
	Records []Record
	// Damage lists the bytes that were once durable and are now bad or gone.
	Damage []Location
	// Unreadable is why some bytes could not be read. They are in Damage too, but may be intact.
	Unreadable error
	// End is where the torn tail begins, or the file's size if it has none.
	End int64
	// Size is the size of the file, and Base the size that Create gave it.
	Size, Base int64
	// Version is the file's, and Outdated says that Create would write a later one.
	Version  uint32
	Outdated bool

	unsure []byte // the bytes before End that no sync point says are durable
}

// Scanner reads whole files.
type Scanner struct {
	Magic   Magic
	Runtime sched.Runtime
	// Workers is how many stripes of a file are scanned at once.
	Workers int
	// NoTail says that the file is never synced, so that intact records count wherever they are.
	NoTail bool
	// Visit, if set, is given the records one by one, in place of Contents.Records.
	Visit func(Record)
	// Yield, if set, is called before each window of a file is read.
	Yield func()
}

// ErrUnreadable means that a file is there, but the disk cannot open or read it. It may be intact.
var ErrUnreadable = errors.New("the file cannot be read")

// Open scans the named file, which stays open until Contents.Close. length is as for Scan.
func (s Scanner) Open(dir disk.Dir, name string, length int64) (*Contents, error) {
	file, err := s.open(dir, name)
	if err != nil {
		return nil, err
	}
	return s.scanOrClose(file, length)
}

// open gives a failing disk some time. A lack of permission is the operator's to mend, and is not ErrUnreadable.
func (s Scanner) open(dir disk.Dir, name string) (disk.File, error) {
	for attempt := 1; ; attempt++ {
		file, err := dir.Open(name)
		if !disk.Unreadable(err) || errors.Is(err, fs.ErrPermission) {
			return file, err
		}
		if attempt == readAttempts {
			return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		sched.Sleep(context.Background(), s.Runtime, headerPause)
	}
}

func (s Scanner) scanOrClose(file disk.File, length int64) (*Contents, error) {
	c, err := s.Scan(file, length)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return c, nil
}

// Verify reports whether the named file exists and has length intact bytes on the disk itself.
func (s Scanner) Verify(dir disk.Dir, name string, length int64) (bool, error) {
	file, err := s.open(dir, name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrUnreadable) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	c, err := s.scanOrClose(disk.Uncached(file), length)
	if err != nil {
		return false, err
	}
	if c.Unreadable != nil && !disk.Unreadable(c.Unreadable) { // a shortage says nothing of the file
		return false, errors.Join(c.Unreadable, c.Close())
	}
	return len(c.Damage) == 0, c.Close()
}

// Scan verifies every record of file. If length is positive, exactly that many
// bytes are known to have been durable, and any others are ignored. Bad bytes
// are never an error.
func (s Scanner) Scan(file disk.File, length int64) (*Contents, error) {
	size, err := file.Size()
	if disk.Unreadable(err) {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	} else if err != nil {
		return nil, err
	}
	c := &Contents{Reader: &Reader{file: file}, Size: size}
	header, err := c.readHeader(s.Magic, s.Runtime)
	if errors.Is(err, ErrCorrupt) || c.Unreadable != nil {
		salt, found := c.findSalt()
		if !found {
			c.Damage, c.End = []Location{{0, max(size, HeaderBytes)}}, size
			return c, nil
		}
		header = fileHeader{s.Magic.version(), salt, HeaderBytes}
		c.Damage = []Location{{0, HeaderBytes}}
	} else if err != nil {
		return nil, err
	}
	c.salt, c.Base, c.Version, c.Outdated = header.salt, header.base, header.version, header.version < s.Magic.version()
	if length > 0 {
		size = min(size, length)
	}
	durable := max(header.base, length)
	if s.NoTail {
		durable = max(durable, size)
	}
	sorter := sorter{Contents: c, durable: durable, visit: s.Visit}
	workers := int64(max(s.Workers, 1))
	c.End = HeaderBytes
	for from := int64(0); from < size; from += workers * stripeBytes {
		stripes := make([]stripe, min(workers, (size-from+stripeBytes-1)/stripeBytes))
		_ = sched.Each(s.Runtime, len(stripes), len(stripes), func(i int) error {
			start := from + int64(i)*stripeBytes
			stripes[i] = stripe{Reader: c.Reader, size: size, yield: s.Yield}
			stripes[i].scan(max(start, HeaderBytes), start+stripeBytes)
			return nil
		})
		for i := range stripes {
			sorter.add(&stripes[i])
		}
	}
	return c, sorter.finish()
}

// readHeader returns whichever copy of the header is intact.
func (c *Contents) readHeader(magic Magic, rt sched.Runtime) (fileHeader, error) {
	buf := make([]byte, HeaderBytes)
	// Giving up the header gives up the whole file, so a failing disk gets some time.
	for attempt := 1; ; attempt++ {
		if c.Unreadable = readAt(c.file, buf, 0); c.Unreadable == nil {
			break
		} else if attempt == readAttempts {
			return fileHeader{}, c.Unreadable
		}
		sched.Sleep(context.Background(), rt, headerPause)
	}
	first, second := buf[:fileHeaderBytes], buf[fileHeaderBytes:]
	if !bytes.Equal(first, second) {
		c.Damage = []Location{{0, HeaderBytes}}
	}
	header, err := parseFileHeader(first, magic)
	if errors.Is(err, ErrCorrupt) {
		return parseFileHeader(second, magic)
	}
	return header, err
}

// sorter sorts the bytes between and inside the records found into damage, below durable, and the torn tail.
type sorter struct {
	*Contents
	visit   func(Record)
	durable int64
	// waiting has the records from some bad bytes on that are not yet known to have been durable.
	waiting []Record
	// recent has where the records lie that have been passed on, and are not known to be durable.
	recent []Location
}

// add takes the next stripe, and passes on the records that count whatever follows.
func (s *sorter) add(st *stripe) {
	s.durable, s.Unreadable = max(s.durable, st.unreadableEnd), cmp.Or(s.Unreadable, st.unreadable)
	for _, r := range st.found {
		s.durable = max(s.durable, r.durable)
	}
	s.recent = slices.DeleteFunc(s.recent, func(p Location) bool { return p.Offset < s.durable })
	if len(s.waiting) > 0 {
		st.found = append(s.waiting, st.found...)
	}
	for s.waiting, st.found = st.found, nil; len(s.waiting) > 0; s.waiting = s.waiting[1:] {
		r := s.waiting[0]
		if r.Offset < s.End {
			continue
		}
		if (r.Offset > s.End && r.Offset > s.durable) || (r.BodyLost && r.Offset >= s.durable) {
			return
		}
		s.accept(r)
	}
}

func (s *sorter) accept(r Record) {
	if r.Offset > s.End {
		s.Damage = append(s.Damage, Location{s.End, r.Offset - s.End})
	}
	if r.BodyLost {
		s.Damage = append(s.Damage, r.Location)
	}
	if s.End = r.End(); r.Offset >= s.durable {
		s.recent = append(s.recent, r.Location)
	}
	switch {
	case len(r.Head) == 0:
	case s.visit != nil:
		s.visit(r)
	default:
		s.Records = append(s.Records, r)
	}
}

// finish reads the records past the last sync point again. They will be written back, so a misreading must not pass.
func (s *sorter) finish() error {
	if s.End < s.durable {
		s.Damage = append(s.Damage, Location{s.End, s.durable - s.End})
		s.End = max(s.End, min(s.durable, s.Size))
	}
	if s.End <= s.durable {
		return nil
	}
	s.unsure = make([]byte, s.End-s.durable)
	if err := readAt(s.file, s.unsure, s.durable); err != nil {
		return err
	}
	for _, p := range s.recent {
		if _, _, err := s.verify(s.unsure[p.Offset-s.durable:p.End()-s.durable], p); err != nil {
			return fmt.Errorf("%w: two readings differ: %w", ErrUnreadable, err)
		}
	}
	return nil
}

// stripe finds the records that start in one range of a file.
type stripe struct {
	*Reader
	yield         func()
	size          int64
	window        []byte // the file's bytes from start on
	start         int64
	found         []Record
	unreadableEnd int64 // unreadable bytes may have been durable, so they count as damage
	unreadable    error
}

func (s *stripe) scan(offset, end int64) {
	for offset < end && offset+recordHeaderBytes <= s.size {
		if r, ok := s.recordAt(offset); ok {
			s.found = append(s.found, r)
			offset = r.End()
			continue
		}
		rest := s.view(offset+1, recordHeaderBytes-1)
		if i := bytes.Index(rest, marker); i >= 0 {
			offset += 1 + int64(i)
		} else {
			offset += int64(len(rest) - len(marker) + 1)
		}
	}
	s.window = nil
}

func (s *stripe) recordAt(offset int64) (Record, bool) {
	h := recordHeader(s.view(offset, recordHeaderBytes))
	if !h.plausible(s.size - offset) {
		return Record{}, false
	}
	r := Record{Location: Location{offset, h.size()}, durable: h.durable()}
	headEnd := h.headEnd()
	if r.durable > offset || r.durable < 0 {
		return Record{}, false
	}
	record := s.view(offset, r.Size)
	if !headIntact(record, s.salt, offset) {
		return Record{}, false
	}
	r.Head, r.BodyLost = bytes.Clone(record[recordHeaderBytes:headEnd]), !bodyIntact(record)
	return r, true
}

// view returns at least n bytes from offset on, which must lie within the file.
// Offsets never decrease, and bytes once in the window are not read again.
func (s *stripe) view(offset, n int64) []byte {
	if offset+n > s.start+int64(len(s.window)) {
		if s.yield != nil {
			s.yield()
		}
		kept := copy(s.window, s.window[min(offset-s.start, int64(len(s.window))):])
		want := int(min(max(n, windowBytes), s.size-offset))
		s.window, s.start = slices.Grow(s.window[:kept], want-kept)[:want], offset
		s.fill(s.window[kept:], offset+int64(kept))
	}
	return s.window[offset-s.start:]
}

// fill reads buf, with zeros for the sectors that cannot be read.
func (s *stripe) fill(buf []byte, offset int64) {
	if readAt(s.file, buf, offset) == nil {
		return
	}
	for len(buf) > 0 {
		sector := buf[:min(sectorBytes-offset%sectorBytes, int64(len(buf)))]
		if err := readAt(s.file, sector, offset); err != nil {
			clear(sector)
			s.unreadableEnd, s.unreadable = offset+int64(len(sector)), err
		}
		buf, offset = buf[len(sector):], offset+int64(len(sector))
	}
}

// Dump prints a file's records, each as describe words it, and then its damage
// and torn tail.
func Dump(w io.Writer, file disk.File, magic Magic, describe func(*Reader, Record) string) error {
	c, err := Scanner{Magic: magic, Runtime: sched.Real}.Scan(file, 0)
	if err != nil {
		return err
	}
	printf := func(format string, args ...any) {
		if err == nil {
			_, err = fmt.Fprintf(w, format, args...)
		}
	}
	printf("%s version %d, %d bytes, %d records\n", magic, c.Version, c.Size, len(c.Records))
	for _, r := range c.Records {
		printf("@%d+%d %s\n", r.Offset, r.Size, describe(c.Reader, r))
	}
	for _, p := range c.Damage {
		printf("@%d+%d damaged\n", p.Offset, p.Size)
	}
	if c.Unreadable != nil {
		printf("some of that could not be read, and may be intact: %v\n", c.Unreadable)
	}
	if c.End < c.Size {
		printf("@%d+%d unused or torn\n", c.End, c.Size-c.End)
	}
	return err
}
