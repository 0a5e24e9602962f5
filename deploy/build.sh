#!/bin/sh
# Builds static binaries for Linux, and their checksums, into the given directory (default: dist).
set -eu
out=$(realpath -m "${1:-dist}")
cd "$(dirname "$0")/.."
for arch in amd64 arm64; do
	CGO_ENABLED=0 GOOS=linux GOARCH=$arch go build -trimpath -ldflags=-s -o "$out/stemma-linux-$arch" ./cmd/stemma
done
cd "$out"
sha256sum stemma-linux-* | tee SHA256SUMS
