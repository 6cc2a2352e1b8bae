//! The assets, groups, limits and transactions that 0.4.0 wrote, with `create_asset_fixture.py`.

use std::net::{Ipv4Addr, UdpSocket};

use super::*;
use crate::support::fixtures::extract_files;
use crate::support::wait_until;

/// The fixture's committed map fixes its ports, which are below those of every other test.
const BASE_PORT: u16 = 7020;

/// Checks one of the three runs of the fixture's operations.
fn assert_asset_operations(cluster: &TestCluster, number: u64) {
    let get_account_id = |arguments: String| {
        let output = cluster.run_json(&format!("account create {arguments} --asset JPY"), 0);
        output["accounts"][0]["id"].as_u64().unwrap()
    };
    let [bonus, cash] =
        ["bonus", "cash"].map(|name| get_account_id(format!("{name} --group ann-{number}")));
    let shop = get_account_id(format!("shop-{number}"));
    let [_, mint, order, hold, seizure, rejected] =
        [0, 1, 2, 3, 4, 5].map(|index| create_transfer(400_000 + 10 * number + index, 0, 0, 0).id);
    for command in [
        format!("mint --to {cash} --amount 1000 --id {mint}"),
        format!("transaction --posting {bonus},{cash} {shop} 100 --code 7 --id {order}"),
        format!("hold capture {cash} {hold} --leg {shop}=20 --leg {bonus}=5"),
        format!("seize --from {cash} --to {shop} --amount 9 --id {seizure}"),
    ] {
        assert_eq!(cluster.run_json(&command, 0)["replayed"], true, "{command}");
    }
    let postings = format!("--posting {bonus} {shop} 900 --posting {cash} {shop} 1");
    for (command, reason) in [
        (format!("transaction {postings} --id {rejected}"), "insufficient_funds"),
        (format!("transaction --posting {bonus},{cash} {shop} 99 --id {order}"), "id_conflict"),
        (format!("transfer --from {cash} --to {shop} --amount 501"), "limit_exceeded"),
        (format!("transfer --from {cash} --to 0 --amount 1"), "asset_mismatch"),
    ] {
        assert_eq!(cluster.run_json(&command, 1)["reason"], reason, "{command}");
    }
    assert_eq!([bonus, cash, shop].map(|id| cluster.get_balance(id)), [5, 896, 129]);
}

#[test]
fn a_format_7_directory_keeps_its_assets_and_replays_its_requests_at_both_versions() {
    let mut reservation = None;
    wait_until("no other run of this test uses the ports", || {
        reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, BASE_PORT)).ok();
        reservation.is_some()
    });
    for is_finalized in [false, true] {
        let directory = unpack_fixture("format-7-assets", 1, ".");
        // Restores the ports and the token that `unpack_fixture` has replaced.
        extract_files("format-7-assets", &directory.get_data_directory());
        let cluster = launch_copy(directory);
        if is_finalized {
            cluster.run_command("cluster finalize-upgrade --timeout 60s").assert_code(0);
        }
        (0..3).for_each(|number| assert_asset_operations(&cluster, number));
        assert_wallet_fixture(&cluster);
        assert_eq!(cluster.run_json("audit", 0)["assets"][1]["supply"], "3090");
    }
}
