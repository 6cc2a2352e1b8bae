#!/usr/bin/env bash
# Runs a command whose processes share one modeled disk, in addition to the real one. Needs a C compiler.
#
# usage: slow-disk.sh MEGABYTES_PER_SECOND LATENCY_US COMMAND...
#
#   workloads/slow-disk.sh 470 0 bursa bench workloads/payday.toml --scale 16       # short of bandwidth
#   workloads/slow-disk.sh 5000 8000 bursa bench workloads/payday.toml --scale 16   # 8 ms per write and sync
set -euo pipefail

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cc -O2 -shared -fPIC -o "$directory/slow-disk.so" "$(dirname "$0")/slow-disk.c" -ldl
truncate -s 8 "$directory/queue"
DISK_MEGABYTES_PER_SECOND=$1 DISK_LATENCY_US=$2 DISK_QUEUE_FILE=$directory/queue \
    LD_PRELOAD=$directory/slow-disk.so "${@:3}"
