#!/bin/sh
# Builds the static binary and the Debian package in OUTPUT_DIRECTORY (default: dist).
# VERSION and GOARCH (amd64 or arm64) override their defaults.
set -eu
umask 022
output_directory=$(realpath -m "${1:-dist}")
cd "$(dirname "$0")"
version=${VERSION:-$(sed -n 's/^var version = "\(.*\)"$/\1/p' ../cmd/quorate/main.go)}
package_root=$(mktemp -d)
trap 'rm -rf "$package_root"' EXIT
chmod 755 "$package_root"

./build-binary.sh "$output_directory/quorate"
install -D -t "$package_root/usr/bin" "$output_directory/quorate"
install -D -m 644 -t "$package_root/usr/lib/systemd/system" debian/quorate.service
install -D -m 644 -t "$package_root/etc/quorate" debian/quorate.env
install -D -m 644 -t "$package_root/usr/share/doc/quorate" ../README.md ../CHANGELOG.md ../LICENSE prometheus/alerts.yml
install -m 644 ../LICENSE "$package_root/usr/share/doc/quorate/copyright"
# The pages link to these directories by relative paths.
tar -c -C .. --exclude node_modules docs journal api examples deploy/grafana deploy/kubernetes deploy/prometheus |
  tar -x -C "$package_root/usr/share/doc/quorate"
install -D -t "$package_root/DEBIAN" debian/postinst debian/prerm debian/postrm
echo /etc/quorate/quorate.env >"$package_root/DEBIAN/conffiles"
sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$(go env GOARCH)/" debian/control >"$package_root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$package_root" "$output_directory"
