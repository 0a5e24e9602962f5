package owner

// BucketWasEmptied reports whether the bucket has lost the label that this disk gave it. It may only be called before TakeOwnership.
func (p *Places) BucketWasEmptied() bool { return p.disk.Bucket != "" && !p.bucket.exists() }
