#!/usr/bin/env bash
# Creates or updates the secret of kubernetes.yaml from the directory that `bursa init` wrote.
set -euo pipefail
cd "${1:?usage: $0 DATA_DIRECTORY}"
arguments=()
for path in node-*/{node.toml,cluster.json,ca.pem,node.pem,node.key}; do
    arguments+=("--from-file=${path/\//.}=$path")
done
kubectl create secret generic bursa-nodes --namespace bursa "${arguments[@]}" --dry-run=client --output yaml |
    kubectl apply --server-side --filename -
