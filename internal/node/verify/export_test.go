package verify

// SetScanRows makes verify read a few rows at a time.
func (v *Verifier) SetScanRows(n int64) { v.scanRows = n }
