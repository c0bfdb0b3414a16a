#!/bin/sh
# Builds the static binary at OUTPUT_PATH. VERSION and GOARCH override their defaults.
set -eu
output_path=$(realpath -m "${1:?usage: build-binary.sh OUTPUT_PATH}")
cd "$(dirname "$0")/.."
CGO_ENABLED=0 GOOS=linux go build -trimpath -ldflags "-s ${VERSION:+-X main.version=$VERSION}" -o "$output_path" ./cmd/quorate
