package bucket

import "context"

// Series is uploads that one task creates in quick succession and commits together. They count as one change to the
// bucket, so what must be checked before a change, at a round trip to S3, is checked once. The zero value is ready.
type Series struct{ checked bool }

type seriesKey struct{}

// Context returns the context with which to create the uploads of the series.
func (s *Series) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, seriesKey{}, s)
}

// CheckOnce calls check, unless that has succeeded for the Series of ctx.
func CheckOnce(ctx context.Context, check func(context.Context) error) error {
	s, ok := ctx.Value(seriesKey{}).(*Series)
	if !ok {
		return check(ctx)
	}
	if !s.checked {
		if err := check(ctx); err != nil {
			return err
		}
		s.checked = true
	}
	return nil
}
