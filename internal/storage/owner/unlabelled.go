package owner

// FoundBucketLabel reports whether the bucket had a label when it was inspected. One that has been emptied has none.
func (p *Places) FoundBucketLabel() bool { return p.bucket.exists() }
