// Package noregistry is imported to make Prometheus's default registry ignore
// what it is given. Stemma's processes have registries of their own, but etcd's
// packages fill the default one as they are initialised. Each of their metrics
// costs a switch of threads, which came to a third of the time before main.
//
// Go initialises the packages that are ready in order of path, so this one
// comes before etcd's as long as it imports nothing else.
package noregistry

import "github.com/prometheus/client_golang/prometheus"

func init() { prometheus.DefaultRegisterer = prometheus.WrapRegistererWith(nil, nil) }
