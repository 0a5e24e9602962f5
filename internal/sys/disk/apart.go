package disk

import "golang.org/x/sys/unix"

// Together reports whether two directories are known to be on one file system.
func Together(a, b Dir) bool {
	first, ok := deviceOf(a)
	second, alsoOK := deviceOf(b)
	return ok && alsoOK && first == second
}

func deviceOf(dir Dir) (device uint64, ok bool) {
	var stat unix.Stat_t
	local, ok := dir.(osDir)
	if !ok || unix.Stat(string(local), &stat) != nil {
		return 0, false
	}
	return stat.Dev, true
}
