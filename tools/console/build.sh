#!/usr/bin/env bash
# Maven calls this. `build.sh` makes the console if its sources have changed; `build.sh check` tests it.
# `build.sh npm ARGUMENTS` runs npm with the Node.js that those use.
# Nothing else needs the console, so a build that cannot make it warns and goes on.
set -uo pipefail
cd "$(dirname "$0")"
made=target/classes/console
mkdir -p target/classes

digest() { find "$@" -type f -print0 | LC_ALL=C sort -z | xargs -0 cksum | cksum; }

# A registry that cannot be reached must not hang the build.
bounded() { if command -v timeout >/dev/null; then timeout 120 "$@"; else "$@"; fi; }

fetching=(--prefer-offline --fetch-retries=1 --fetch-retry-mintimeout=1000 --fetch-timeout=30000)

has_node() {
  command -v npm >/dev/null &&
    node -e 'const [a, b] = process.versions.node.split(".").map(Number); process.exit(a * 100 + b < 2019 ? 1 : 0)' 2>/dev/null
}

# Puts the Node.js of toolchain/ first on the PATH. Any npm can fetch it, however old. Where there
# is none for this platform, or it cannot be fetched, the system's is used if it is new enough.
use_own_node() {
  local lock node
  lock=$(digest toolchain/package-lock.json)
  if [ "$(cat target/node/installed 2>/dev/null)" != "$lock" ] || [ ! -e target/node/bin/node ]; then
    command -v npm >/dev/null && (cd toolchain && bounded npm ci --no-bin-links "${fetching[@]}") \
      >target/toolchain.log 2>&1 || return 0
    node=$(echo "$PWD"/toolchain/node_modules/node-*/bin/node)
    "$node" --version >/dev/null 2>&1 || return 0
    mkdir -p target/node/bin
    ln -sf "$node" target/node/bin/node
    ln -sf "$PWD/toolchain/node_modules/npm/bin/npm-cli.js" target/node/bin/npm
    echo "$lock" >target/node/installed
  fi
  PATH=$PWD/target/node/bin:$PATH
}

install() { # --omit=dev or --include=dev
  local have lock
  have=$(cat node_modules/.installed 2>/dev/null)
  lock=$(digest package-lock.json)
  [ "$have" = "$lock $1" ] || [ "$have" = "$lock --include=dev" ] ||
    { bounded npm ci "$1" "${fetching[@]}" &&
      echo "$lock $1" >node_modules/.installed; }
}

do_without() {
  rm -rf "$made" target/sources
  echo "Building without the console: $1. Everything else will work." >&2
  exit 0
}

if [ "${1:-}" = npm ]; then
  use_own_node
  exec "$@"
fi

if [ "${1:-}" = check ]; then
  use_own_node
  if ! has_node; then
    echo "*** THE CONSOLE IS NOT TESTED: it needs npm, and Node.js 20.19 or later if that cannot fetch one ***" >&2
    [ -z "${CI:-}" ]
    exit
  fi
  install --include=dev && npm run --silent check && [ -f "$made/index.html" ]
  exit
fi

sources=$(digest src/main package-lock.json vite.config.ts tsconfig.json ../../examples/northgate/programs)
[ -f "$made/index.html" ] && [ "$(cat target/sources 2>/dev/null)" = "$sources" ] && exit 0
use_own_node
has_node || do_without "it needs npm, and Node.js 20.19 or later if that cannot fetch one"
install --omit=dev >target/build.log 2>&1 || do_without "npm could not install its libraries (see tools/console/target/build.log)"
bounded npm run build >>target/build.log 2>&1 || do_without "it did not compile (see tools/console/target/build.log)"
echo "$sources" >target/sources
