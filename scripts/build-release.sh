#!/usr/bin/env bash
# Builds dist/gimbal-VERSION-OS-ARCH.tar.gz for each platform, and dist/SHA256SUMS.
# Usage: scripts/build-release.sh VERSION [OS/ARCH...]
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ! ${1:-} =~ ^v[0-9][0-9A-Za-z.+-]*$ ]]; then
  echo "usage: $0 VERSION [OS/ARCH...], with a VERSION such as v0.1.0" >&2
  exit 2
fi
readonly VERSION=$1
shift
(($#)) || set -- linux/amd64 linux/arm64 darwin/arm64

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p dist
for platform; do
  name=gimbal-$VERSION-${platform/\//-}
  mkdir "$staging_directory/$name"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
    go build -trimpath -ldflags "-s -X github.com/vanterra/gimbal/internal/base/version.release=$VERSION" -o "$staging_directory/$name/" \
    ./cmd/gimbal ./cmd/gimbal-client ./cmd/gimbal-s3
  # The manual links to source files, and the examples need the module and web/.
  git ls-files -z | tar -c --null -T - | tar -x -C "$staging_directory/$name"
  tar -czf "dist/$name.tar.gz" --owner=0 --group=0 -C "$staging_directory" "$name"
  echo "dist/$name.tar.gz"
done
(cd dist && sha256sum gimbal-*.tar.gz >SHA256SUMS)
