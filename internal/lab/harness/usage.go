package harness

import (
	"io/fs"
	"path/filepath"

	"github.com/prometheus/procfs"
)

// Usage is what some processes have used since they started.
type Usage struct {
	CPUSeconds float64
	PeakBytes  int64 // the sum of each one's highest resident size
	IOBytes    int64 // read and written, on sockets and files alike
	DiskRead   int64 // bytes that were not in the page cache
}

// UsageOf adds up the usage of processes. One that has ended counts for nothing.
func UsageOf(pids ...int) Usage {
	var u Usage
	for _, p := range processes(pids) {
		if stat, err := p.Stat(); err == nil {
			u.CPUSeconds += stat.CPUTime()
		}
		if io, err := p.IO(); err == nil {
			u.IOBytes += int64(io.RChar + io.WChar)
			u.DiskRead += int64(io.ReadBytes)
		}
		if status, err := p.NewStatus(); err == nil {
			u.PeakBytes += int64(status.VmHWM)
		}
	}
	return u
}

// Since returns what the same processes have used after an earlier reading. The peak stays as it is.
func (u Usage) Since(before Usage) Usage {
	u.CPUSeconds -= before.CPUSeconds
	u.IOBytes -= before.IOBytes
	u.DiskRead -= before.DiskRead
	return u
}

// MemoryOf returns the memory that processes use now. A page that several
// share, such as the program's text, counts once.
func MemoryOf(pids ...int) (bytes int64) {
	for _, p := range processes(pids) {
		if maps, err := p.ProcSMapsRollup(); err == nil {
			bytes += int64(maps.Pss)
		}
	}
	return bytes
}

// DescriptorsOf returns the number of files and sockets that processes have open.
func DescriptorsOf(pids ...int) (open int) {
	for _, p := range processes(pids) {
		if n, err := p.FileDescriptorsLen(); err == nil {
			open += n
		}
	}
	return open
}

func processes(pids []int) []procfs.Proc {
	var live []procfs.Proc
	for _, pid := range pids {
		if p, err := procfs.NewProc(pid); err == nil {
			live = append(live, p)
		}
	}
	return live
}

// FileSizes returns the size of each file under dir, by path. It passes over
// whatever vanishes or cannot be read, as dir may be in use.
func FileSizes(dir string) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}

// DirBytes returns the total size of the files under dir.
func DirBytes(dir string) (bytes int64) {
	for _, size := range FileSizes(dir) {
		bytes += size
	}
	return bytes
}
