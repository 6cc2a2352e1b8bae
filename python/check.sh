#!/usr/bin/env bash
# Lints, type-checks and tests the Python package, the OpenAPI document and the dashboard against
# a real cluster. Needs Python 3.11 or later, and Chromium on PATH or in $CHROMIUM.
set -euo pipefail

if [[ $# -lt 1 || ! -x $1 ]]; then
    echo "usage: $0 PATH_TO_BURSA_BINARY [PYTEST_ARGUMENT...]" >&2
    exit 2
fi
BURSA_BINARY=$(realpath "$1")
export BURSA_BINARY
shift

cd "$(dirname "$0")"
[[ -d .venv ]] || python3 -m venv .venv
.venv/bin/pip install --quiet --disable-pip-version-check --editable '.[test]'
.venv/bin/ruff format --check
.venv/bin/ruff check
.venv/bin/mypy
.venv/bin/pytest "$@"
