package store

// space is the room on one file system. It is zero if that is unknown.
type space struct{ free, total int64 }

func (s space) fullerThan(o space) bool {
	return s.total > 0 && (o.total == 0 || float64(s.free)/float64(s.total) < float64(o.free)/float64(o.total))
}

// measureDisks fills in the free space. A local bucket may be on a disk of its own, and either disk can fill.
func (s *Store) measureDisks(stats *Stats) {
	var data space
	data.free, data.total, _ = s.cfg.Dir.Space()
	parts := data
	if s.cfg.BucketDir != nil {
		parts.free, parts.total, _ = s.partsReserve.space()
	}
	fuller := parts
	if data.fullerThan(parts) {
		fuller = data
	}
	stats.DirFreeBytes, stats.TwoDisks = data.free, s.cfg.BucketDir != nil
	stats.FreeBytes, stats.TotalBytes, stats.PartsFreeBytes, stats.PartsTotalBytes = fuller.free, fuller.total, parts.free, parts.total
}
