package admin

// SetScanRows makes verify read a few rows at a time.
func (a *Admin) SetScanRows(n int64) { a.scanRows = n }
