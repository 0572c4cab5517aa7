#!/usr/bin/env bash
# Usage: build.sh EXECUTABLE OUTPUT_DIRECTORY
# Needs dpkg-dev. Builds the Debian package of EXECUTABLE for this machine's architecture, and prints its path.
set -euo pipefail
umask 022
executable=$(realpath "${1:?usage: build.sh EXECUTABLE OUTPUT_DIRECTORY}")
output_directory=$(realpath "${2:?usage: build.sh EXECUTABLE OUTPUT_DIRECTORY}")
repository=$(realpath "$(dirname "$0")/../..")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
root=debian/curlew

# Usage: install_files DIRECTORY FILE...
install_files() { install -D --mode=644 --target-directory="$root/$1" "${@:2}"; }

# Usage: install_completions SHELL FILE
install_completions() { "$executable" completions "$1" | install -D --mode=644 /dev/stdin "$root/usr/share/$2"; }

install -D --strip "$executable" $root/usr/bin/curlew
install_files usr/lib/systemd/system "$repository"/deploy/systemd/*.service
install_files usr/lib/systemd/system/curlew-.service.d "$repository"/deploy/systemd/curlew-.service.d/*
install_files usr/lib/sysusers.d "$repository/deploy/debian/curlew.conf"
install_files usr/share/curlew "$repository"/deploy/{prometheus/{alerts,prometheus}.yml,grafana/dashboard.json}
install_files usr/share/doc/curlew "$repository"/{CHANGELOG.md,LICENSE}
install_files usr/share/doc/curlew/rules-data "$repository"/crates/curlew-rules/data/README.md
install_files usr/share/doc/curlew/formats-data "$repository"/crates/curlew-formats/data/README.md
install_completions bash bash-completion/completions/curlew
install_completions zsh zsh/vendor-completions/_curlew
install_completions fish fish/vendor_completions.d/curlew.fish
install -D --target-directory=$root/DEBIAN "$repository/deploy/debian/postinst"

# dpkg-shlibdeps needs this file to exist.
touch debian/control
libraries=$(dpkg-shlibdeps -O $root/usr/bin/curlew)
read -r _ version < <("$executable" --version)
architecture=$(dpkg --print-architecture)
cat >$root/DEBIAN/control <<END
Package: curlew
Version: $version
Architecture: $architecture
Maintainer: Curlew maintainers <maintainers@curlew.example>
Installed-Size: $(du --summarize --block-size=1K $root | cut -f1)
Depends: ${libraries#shlibs:Depends=}, procps, systemd | systemd-sysusers
Section: net
Priority: optional
Description: audit of private payments by committees of auditors
 The nodes, operator commands and clients of a Curlew network.
END
package=$output_directory/curlew_${version}_$architecture.deb
dpkg-deb --root-owner-group -Zgzip --build $root "$package" >&2
echo "$package"
