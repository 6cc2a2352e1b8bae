#!/usr/bin/env bash
# Lints and tests the TypeScript package. Then installs it outside the checkout, and runs the
# clients' shared suite on that copy. Needs Node.js 20.19 or later, and what python/check.sh needs.
set -euo pipefail

if [[ $# -lt 1 || ! -x $1 ]]; then
    echo "usage: $0 PATH_TO_BURSA_BINARY [PYTEST_ARGUMENT...]" >&2
    exit 2
fi
BURSA_BINARY=$(realpath "$1")
export BURSA_BINARY
shift

cd "$(dirname "$0")"
if grep --quiet '"resolved"' package-lock.json; then
    echo "package-lock.json must name no registry" >&2
    exit 1
fi
npm ci --ignore-scripts --no-audit --no-fund
npm run --silent generate -- --check
npm run --silent lint
npm test --silent

consumer=$(mktemp -d)
trap 'rm -r "$consumer"' EXIT
archive=$(npm pack --silent --pack-destination "$consumer")
cp test/package/*.ts "$consumer"
# The manual's examples.
extract_example() { sed -n '/^```ts$/,/^```$/{/^```/!p}' "../docs/$1"; }
extract_example clients.md >"$consumer/example.ts"
extract_example testing.md >"$consumer/fixture.test.ts"
compiler=$PWD/node_modules/.bin/tsc
type_roots=$PWD/node_modules/@types
(
    cd "$consumer"
    echo '{"type": "module"}' >package.json
    npm install --ignore-scripts --no-audit --no-fund "./$archive"
    "$compiler" --strict --module nodenext --target es2022 --typeRoots "$type_roots" --types node ./*.ts
    PATH=$(dirname "$BURSA_BINARY"):$PATH node --test fixture.test.js
)
BURSA_TYPESCRIPT_DRIVER=$consumer/driver.js \
    ../python/check.sh "$BURSA_BINARY" tests/test_shared_suite.py -k typescript "$@"
