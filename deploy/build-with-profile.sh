#!/usr/bin/env bash
# Usage: build-with-profile.sh
# Builds a release executable with profile-guided optimization, and prints its path. It compiles twice, and in between runs
# the default cluster for about 2 minutes. Needs jq, and an llvm-profdata of the LLVM version that `rustc -vV` prints:
# `rustup component add llvm-tools`, or its path in LLVM_PROFDATA. See journal/profile-guided-build.md.
set -euo pipefail
cd "$(dirname "$0")/.."
host=$(rustc --print host-tuple)
profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
"$profdata" merge --version >/dev/null
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/profile-guided")
directory=$(mktemp -d); net=$directory/net; curlew=$target_directory/instrumented/$host/release/curlew
trap '"$curlew" cluster down --cluster "$net" >/dev/null 2>&1; rm -rf "$directory"' EXIT

# Usage: build_executable NAME RUSTC_OPTION. With --target, the option does not apply to build scripts and macros.
build_executable() {
    RUSTFLAGS="${RUSTFLAGS:-} $2" cargo build --release --locked -p curlew --target "$host" --target-dir "$target_directory/$1"
}
run_curlew() { "$curlew" "$@" --cluster "$net" >/dev/null; }

build_executable instrumented -Cprofile-generate
# Code that never runs here is optimized for size, so the training includes the jobs on stored shares.
export LLVM_PROFILE_FILE=$directory/raw/%8m.profraw
seq -f 'LISTED%014.0f' 0 399999 > "$directory/list.txt"
run_curlew cluster up --checkpoint-interval 15s
run_curlew policy set --sanctions "$directory/list.txt"
run_curlew bench --rate 500 --duration 10 --screening-keys 12 --timeout 300
run_curlew bench --rate 2000 --duration 30 --screening-keys 12 --timeout 300
seq -f 'ADDED%014.0f' 0 9 >> "$directory/list.txt"
run_curlew policy set --sanctions "$directory/list.txt"
run_curlew reaudit --rule sanctions --to 5000 --wait
run_curlew refresh --wait --timeout 600
run_curlew cluster down

# Cargo does not notice new content under an earlier path.
"$profdata" merge --output "$directory/merged" "$directory/raw"
profile=$target_directory/$(sha256sum < "$directory/merged" | cut -c1-16).profdata
mv "$directory/merged" "$profile"
build_executable optimized "-Cprofile-use=$profile"
echo "$target_directory/optimized/$host/release/curlew"
