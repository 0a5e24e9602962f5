//go:build !linux

package cluster

import "errors"

func evict(string) error { return errors.New("only Linux can drop a file from the page cache") }
