package blocks

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/zeebo/xxh3"
)

// recordHeading is the first line of a record, so that no other file is taken for one.
const recordHeading = "# Blocks that stemma import-blocks has imported and counted. Delete a line to import its blocks again."

// proofMark parts a line's key from its proof. The lines of 0.7.0 have none, and are not believed.
const proofMark = ":"

// record is the file with which an import resumes. Losing it only has blocks imported again.
type record struct {
	path, text string
	// done has the latest proof of each key.
	done map[string]string
}

func readRecord(path string) (*record, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	r := &record{path, string(text), map[string]string{}}
	if r.text != "" && !strings.Contains(r.text, recordHeading) {
		return nil, fmt.Errorf("%s is some other file; name another with --record", path)
	}
	for line := range strings.Lines(r.text) {
		first, _, _ := strings.Cut(strings.TrimSpace(line), " ")
		if key, proof, ok := strings.Cut(first, proofMark); ok {
			r.done[key] = proof
		}
	}
	return r, nil
}

// open returns the file, ready for more lines. Each begins with a key and its proof.
func (r *record) open() (*os.File, error) {
	f, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	switch {
	case err != nil:
	case r.text == "":
		_, err = fmt.Fprintln(f, recordHeading)
	case !strings.HasSuffix(r.text, "\n"):
		_, err = fmt.Fprintln(f)
	}
	return f, err
}

// revoke empties the proofs of the spans that are to be sent again. Otherwise writes that fail, and reach one disk, could make one hold again.
func (r *run) revoke(old *record, spans []*span, file *os.File) error {
	var lines []byte
	for _, s := range spans {
		if key := r.keyOf(s); old.done[key] != "" {
			lines = fmt.Appendln(lines, key+proofMark)
		}
	}
	if len(lines) == 0 {
		return nil
	}
	if _, err := file.Write(lines); err != nil {
		return err
	}
	return file.Sync()
}

// keyOf names everything that decides which rows a span gives to which cluster.
func (r *run) keyOf(s *span) string {
	text := fmt.Appendf(nil, "%s %q %q %d %d", s.Cluster, s.Tenant, r.Labels, s.times.Mint, s.times.Maxt)
	for _, b := range s.blocks {
		text = fmt.Appendf(text, " %v %q", b.meta.ULID, b.meta.Thanos.Labels)
	}
	return fmt.Sprintf("%x", xxh3.Hash128(text).Bytes())
}

// proofOf stands for all the rows that the cluster has in a span's time, and for the tenure in which they were saved.
func proofOf(stored tally, tenure string) string {
	all := stored.total()
	return fmt.Sprintf("%d-%x-%s", all.rows, all.sum, tenure)
}
