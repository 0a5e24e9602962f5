package sim

import (
	"bytes"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// object is a file of a bucket, or a part in one of its packs.
type object struct {
	disk.Entry
	// file has its bytes, from offset on.
	file   string
	offset int64
}

// objectsOn returns what a disk's bucket holds. A pack that is damaged or empty stands for itself.
func objectsOn(d *simdisk.Disk) (objects []object) {
	for _, e := range d.Files(BucketDir) {
		before := len(objects)
		if _, isPack := pack.ParseName(e.Name); isPack {
			content := d.Bytes(BucketDir, e.Name)
			if table, err := pack.ReadTable(bytes.NewReader(content), int64(len(content))); err == nil {
				for m := range table.Members() {
					objects = append(objects, object{disk.Entry{Name: m.Name(), Size: m.Size}, e.Name, m.Offset})
				}
			}
		}
		if len(objects) == before {
			objects = append(objects, object{Entry: e, file: e.Name})
		}
	}
	return objects
}

// byObject finds a part by its name, or by that of the pack that it would be in. Of several there, it is the first.
func byObject(parts []store.PartStatus) map[string]*store.PartStatus {
	found := make(map[string]*store.PartStatus, 2*len(parts))
	for i, p := range slices.Backward(parts) {
		found[p.File] = &parts[i]
		if _, id, isPart := part.ParseName(p.File); isPart {
			found[pack.Of(id).Name()] = &parts[i]
		}
	}
	return found
}

// strikeFile notes that every part in f's file is about to be lost.
func (f PartFile) strikeFile() {
	f.strike()
	for _, other := range slices.DeleteFunc(f.host.Parts(), func(o PartFile) bool { return o.file != f.file || o.Name == f.Name }) {
		other.strike()
	}
}
