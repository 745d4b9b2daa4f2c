#!/usr/bin/env bash
# Maven calls this. `build.sh` makes the console if its sources have changed; `build.sh check` tests it.
# Nothing else needs the console, so a build that cannot make it warns and goes on.
set -uo pipefail
cd "$(dirname "$0")"
made=target/classes/console
mkdir -p target/classes

digest() { find "$@" -type f -print0 | LC_ALL=C sort -z | xargs -0 cksum | cksum; }

# A registry that cannot be reached must not hang the build.
bounded() { if command -v timeout >/dev/null; then timeout 120 "$@"; else "$@"; fi; }

has_node() {
  command -v npm >/dev/null &&
    node -e 'const [a, b] = process.versions.node.split(".").map(Number); process.exit(a * 100 + b < 2019 ? 1 : 0)' 2>/dev/null
}

install() { # --omit=dev or --include=dev
  local have lock
  have=$(cat node_modules/.installed 2>/dev/null)
  lock=$(digest package-lock.json)
  [ "$have" = "$lock $1" ] || [ "$have" = "$lock --include=dev" ] ||
    { bounded npm ci "$1" --prefer-offline --fetch-retries=1 --fetch-retry-mintimeout=1000 --fetch-timeout=30000 &&
      echo "$lock $1" >node_modules/.installed; }
}

do_without() {
  rm -rf "$made" target/sources
  echo "Building without the console: $1. Everything else will work." >&2
  exit 0
}

if [ "${1:-}" = check ]; then
  if ! has_node; then
    echo "*** THE CONSOLE IS NOT TESTED: it needs Node.js 20.19 or later, and npm ***" >&2
    [ -z "${CI:-}" ]
    exit
  fi
  install --include=dev && npm run --silent check && [ -f "$made/index.html" ]
  exit
fi

sources=$(digest src/main package-lock.json vite.config.ts tsconfig.json ../examples/northgate/programs)
[ -f "$made/index.html" ] && [ "$(cat target/sources 2>/dev/null)" = "$sources" ] && exit 0
has_node || do_without "it needs Node.js 20.19 or later, and npm"
install --omit=dev >target/build.log 2>&1 || do_without "npm could not install its libraries (see console/target/build.log)"
bounded npm run build >>target/build.log 2>&1 || do_without "it did not compile (see console/target/build.log)"
echo "$sources" >target/sources
