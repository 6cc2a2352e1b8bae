#!/usr/bin/env bash
# Measures six idle nodes with many shards and 100,000 accounts: the time from their start to the first
# transfer, then their cores, their memory and the time of `bursa status`. Needs Linux.
#
# usage: idle-shards.sh BURSA SHARD_COUNT [BASE_PORT]
set -euo pipefail
bursa=$1 shard_count=$2
directory=$(mktemp -d)
export BURSA_CONFIG=$directory/cluster/client.toml
process_ids=()

clean_up() {
    kill -KILL "${process_ids[@]}" || true
    for process_id in "${process_ids[@]}"; do tail --pid "$process_id" --sleep-interval 0.1 -f /dev/null; done
    rm -rf "$directory"
}
trap clean_up EXIT

get_time_ms() { date +%s%3N; }

count_cpu_ms() {
    for process_id in "${process_ids[@]}"; do cat "/proc/$process_id/stat"; done |
        awk -v ticks_per_second="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum * 1000 / ticks_per_second }'
}

count_resident_mb() {
    for process_id in "${process_ids[@]}"; do grep VmRSS "/proc/$process_id/status"; done |
        awk '{ sum += $2 } END { printf "%d", sum * 1024 / 1e6 }'
}

"$bursa" init --data-dir "$directory/cluster" --nodes 6 --shards "$shard_count" --accounts 100000 \
    --initial-balance 100000 --base-port "${3:-7400}" >/dev/null
start_ms=$(get_time_ms)
for node in 0 1 2 3 4 5; do
    "$bursa" node --data-dir "$directory/cluster/node-$node" 2>/dev/null &
    process_ids+=($!)
    disown
done
# Each of these shards waits for the answers of all others.
for payer in 0 1 2 3 4 5; do
    until "$bursa" transfer --from "$payer" --to 6 --amount 0.01 &>/dev/null; do
        kill -0 "${process_ids[@]}"
        sleep 0.1
    done
done
ready_ms=$(($(get_time_ms) - start_ms))

sleep 5
cpu_ms=$(count_cpu_ms)
sleep 5
millicores=$((($(count_cpu_ms) - cpu_ms) / 5))
resident_mb=$(count_resident_mb)
start_ms=$(get_time_ms)
"$bursa" status >/dev/null
echo "$shard_count shards: first transfers after $ready_ms ms, $millicores millicores, $resident_mb MB," \
    "status in $(($(get_time_ms) - start_ms)) ms"
