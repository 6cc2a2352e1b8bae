"""The metrics parse, are right, and include all that the alert rules and the manual name."""

import re
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from prometheus_client.openmetrics.parser import text_string_to_metric_families
from prometheus_client.samples import Sample

from bursa import Client, Transfer

REPOSITORY = Path(__file__).parents[2]


def scrape_cluster(cluster: LocalCluster) -> list[Sample]:
    texts = [cluster.get_path("/metrics", node).text for node in cluster.processes]
    families = (family for text in texts for family in text_string_to_metric_families(text))
    return [sample for family in families for sample in family.samples]


def get_values(cluster: LocalCluster, name: str) -> list[float]:
    return [sample.value for sample in scrape_cluster(cluster) if sample.name == name]


def test_metrics_match_alert_rules_and_manual(cluster: LocalCluster) -> None:
    wait_until(lambda: get_values(cluster, "bursa_audit_ok") == [1])
    names = {re.sub("_(bucket|sum|count)$", "", sample.name) for sample in scrape_cluster(cluster)}

    def read_names(path: str) -> set[str]:
        return set(re.findall(r"\bbursa_\w+", (REPOSITORY / path).read_text()))

    assert read_names("deploy/alerts.yml") <= names
    assert read_names("docs/operating.md") == names


def test_metrics_follow_transfers_and_failures(cluster: LocalCluster, client: Client) -> None:
    client.send_transfers([Transfer(0, 1, 1) for _ in range(10)], wait="credited")
    wait_until(lambda: sum(get_values(cluster, "bursa_shard_credits_total")) == 3 * 10)
    wait_until(lambda: sum(get_values(cluster, "bursa_credit_latency_seconds_count")) >= 10)
    wait_until(lambda: sum(get_values(cluster, "bursa_replica_is_leader")) == 4)
    wait_until(lambda: get_values(cluster, "bursa_cluster_mismatched_shards") == [0])
    assert min(get_values(cluster, "bursa_disk_free_bytes")) > 0
    wait_until(lambda: get_values(cluster, "bursa_cluster_degraded") == [0])

    cluster.kill_node(0)
    wait_until(lambda: get_values(cluster, "bursa_cluster_degraded") == [1])
    wait_until(lambda: get_values(cluster, "bursa_cluster_down_nodes") == [1])
    cluster.kill_node(1)
    wait_until(lambda: sum(get_values(cluster, "bursa_replica_is_leader")) == 0)
