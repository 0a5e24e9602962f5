package simdisk

// A Lie is how a file seems to processes, with no error, while its real bytes stay as they are.
// Writes still go to those, so that whoever acts on the lie does real harm. The zero value is the truth.
type Lie struct {
	// The bytes from From up to To read as zeros. With Short, the file seems to end at From instead.
	From, To int64
	Short    bool
	// Missing hides the file's name.
	Missing bool
}

// Tell has the disk lie about a file until Recant, also after a power cut. Images of the disk have the truth.
func (d *Disk) Tell(dir, name string, lie Lie) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lies == nil {
		d.lies = map[[2]string]Lie{}
	}
	d.lies[[2]string{dir, name}] = lie
}

// Recant ends all lies.
func (d *Disk) Recant() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lies = nil
}

// lie needs the disk's lock.
func (h *dirHandle) lie(name string) Lie { return h.disk.lies[[2]string{h.name, name}] }

// lie goes by the name that the file has now.
func (h *fileHandle) lie() Lie {
	for at, lie := range h.in.disk.lies {
		if at[0] == h.in.name && h.in.dir.names[at[1]] == h.inode {
			return lie
		}
	}
	return Lie{}
}

func (l Lie) size(bytes int64) int64 {
	if l.Short {
		return min(bytes, l.From)
	}
	return bytes
}

func (l Lie) read(p, data []byte, offset int64) int {
	data = data[:l.size(int64(len(data)))]
	n := copy(p, data[min(offset, int64(len(data))):])
	if from, to := max(l.From-offset, 0), min(l.To-offset, int64(n)); from < to {
		clear(p[from:to])
	}
	return n
}

// DrawLie returns a lie about a file whose bytes other than its last zeros end at used. draw returns a number below its argument.
func DrawLie(draw func(int64) int64, used int64) Lie {
	from := draw(used + 1)
	switch draw(6) {
	case 0:
		return Lie{Missing: true}
	case 1:
		return Lie{From: from, Short: true}
	case 2:
		return Lie{Short: true}
	case 3:
		return Lie{From: from, To: from + 1 + draw(512)}
	}
	return Lie{From: from, To: used}
}
