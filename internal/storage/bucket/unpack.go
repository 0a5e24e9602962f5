package bucket

import (
	"context"
	"io"
)

// Unpack writes an object of so many bytes again under its name. That gives a part in a pack a file of its own.
func Unpack(ctx context.Context, b Bucket, name string, size int64) error {
	object, err := b.Open(ctx, name)
	if err != nil {
		return err
	}
	defer object.Close()
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(object, 0, size), data); err != nil {
		return err
	}
	upload, err := b.Create(ctx, name)
	if err != nil {
		return err
	}
	defer upload.Abort()
	if _, err := upload.Write(data); err != nil {
		return err
	}
	return upload.Commit()
}
