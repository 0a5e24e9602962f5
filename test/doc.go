// Package test runs the stemma binary end to end, as clusters of real processes.
// Tests that need other programs have the build tag "integration".
package test
