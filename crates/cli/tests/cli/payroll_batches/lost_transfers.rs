//! What `resend` does with lost transfers whose accounts, originals or funds have changed.

use bursa_protocol::get_external_id_shard;

use super::lost_rows::*;
use super::*;

/// Returns external ids whose accounts are on shard 0.
fn list_external_ids() -> [String; 2] {
    let ids = (0..).map(|number| format!("employee-{number}"));
    let mut ids = ids.filter(|id| get_external_id_shard(id, 2) == 0);
    std::array::from_fn(|_| ids.next().unwrap())
}

fn create_account(cluster: &TestCluster, external_id: &str) -> AccountId {
    cluster.block_on(cluster.client.create_accounts(vec![external_id.into()])).unwrap()[0].id
}

/// Creates an account that shard 1 knows from one payment.
fn create_paid_account(cluster: &TestCluster, external_id: &str) -> AccountId {
    let account = create_account(cluster, external_id);
    cluster.run_json("mint --to 1 --amount 1", 0);
    cluster.run_json(&format!("transfer --from 1 --to {account} --amount 1"), 0);
    account
}

/// Returns a cluster whose recovery has kept the returned account without `external_id`.
fn drop_external_id(external_id: &str) -> (TestCluster, AccountId) {
    let mut account = 0;
    let cluster = recover_after(10_000, |it| account = create_paid_account(it, external_id));
    cluster
        .directory
        .write_file("accounts.csv", format!("external_id,account\n{external_id},{account}\n"));
    (cluster, account)
}

fn list_retried_row(cluster: &TestCluster, payee: AccountId) {
    list_rows(cluster, "sent.csv", &[(&format!("a,{payee},200"), 1)]);
}

#[test]
fn resend_withholds_a_row_that_a_rerun_has_paid_to_the_payees_new_account() {
    let [external_id, _] = list_external_ids();
    let (cluster, former_account) = drop_external_id(&external_id);
    list_retried_row(&cluster, former_account);
    let account = create_account(&cluster, &external_id);
    let balance = cluster.get_balance(0);
    pay_and_list_rows(&cluster, "jan", &format!("a,{account},200\n"), "rerun.csv");
    for command in ["resend sent.csv --accounts accounts.csv", "resend sent.csv"] {
        cluster.run_command(command).assert_code(1).assert_contains("id_conflict");
    }
    assert_eq!(cluster.get_balance(0), balance - 20_000);
}

#[test]
fn resend_pays_the_former_account_of_a_payee_once() {
    let [external_id, other_id] = list_external_ids();
    let (cluster, former_account) = drop_external_id(&external_id);
    list_retried_row(&cluster, former_account);
    let [account, other] = [external_id, other_id].map(|id| create_account(&cluster, &id));
    run_payroll(&cluster, "run", "bonus", &format!("a,{other},5\n")).assert_code(0);
    cluster.run_command("resend sent.csv --accounts accounts.csv").assert_code(0);

    // A second rewind may have lost a rerun's payment to the new account.
    list_rows(&cluster, "rerun.csv", &[(&format!("a,{account},200"), 0)]);
    for command in ["resend rerun.csv --accounts accounts.csv", "resend rerun.csv"] {
        cluster.run_command(command).assert_code(1).assert_contains("id_conflict");
    }
    assert_eq!([former_account, account].map(|id| cluster.get_balance(id)), [20_100, 0]);
}

#[test]
fn resend_redirects_the_refund_of_a_row_to_the_id_that_a_rerun_has_paid() {
    let (cluster, refund_id) = (lose_retried_rows("a,2,200\n"), create_transfer_id());
    run_payroll(&cluster, "run", "jan", "a,2,200\n").assert_code(0);
    let original = derive_row_id("jan", "a", 1);
    let text = format!("id,from,to,amount,refund_of\n{refund_id},2,0,50,{original}\n");
    cluster.directory.write_file("refund.csv", text);
    for paid_count in [1, 0] {
        assert_resent(&cluster, "jan.csv refund.csv", paid_count);
    }
    let status = cluster.block_on(cluster.client.get_transfer(2, refund_id)).unwrap().unwrap();
    assert_eq!(status.event.details.refund_of, Some(derive_row_id("jan", "a", 0)));
    assert_eq!(get_balances(&cluster), [0, 15_000]);
}

#[test]
fn resend_replays_a_refund_that_names_the_lost_id_of_a_row() {
    let refund_id = create_transfer_id();
    let mut cluster = recover_after(10_000, |_| {});
    list_rows(&cluster, "jan.csv", &[("a,1,200", 1)]);
    list_rows(&cluster, "rerun.csv", &[("a,1,200", 0)]);
    let original = derive_row_id("jan", "a", 1);
    let text = format!("id,from,to,amount,refund_of\n{refund_id},1,0,50,{original}\n");
    cluster.directory.write_file("refund.csv", text);
    rewind_shard(&mut cluster, |it| assert_resent(it, "jan.csv refund.csv", 2));
    assert_resent(&cluster, "rerun.csv jan.csv refund.csv", 0);
    assert_eq!(get_balances(&cluster), [15_000]);
}

#[test]
fn resend_pays_a_payment_and_its_refund_after_a_restored_debit() {
    let [payment, refund, debit] = [(); 3].map(|()| create_transfer_id());
    let rows = [
        format!("{payment},0,2,10,\n"),
        format!("{refund},2,0,6,{payment}\n"),
        format!("{debit},0,1,6,\n"),
    ];
    let resend_rows = |cluster: &TestCluster, rows: &str| {
        cluster.directory.write_file("sent.csv", format!("id,from,to,amount,refund_of\n{rows}"));
        cluster.run_command("resend sent.csv")
    };
    // The restored debit bounds the loan whether or not the list has it.
    for listed_rows in [&rows[..], &rows[..2]] {
        let cluster = recover_after(10, |it| _ = resend_rows(it, &rows.concat()).assert_code(0));
        // Nothing is lent unless the list has the repayment.
        for other_row in ["", &rows[2]] {
            let output = resend_rows(&cluster, &format!("{}{other_row}", rows[0]));
            output.assert_code(1).assert_contains("insufficient_funds");
            assert_eq!([0, 1, 2].map(|id| cluster.get_balance(id)), [400, 600, 0]);
        }
        for _ in 0..2 {
            resend_rows(&cluster, &listed_rows.concat()).assert_code(0);
            assert_eq!([0, 1, 2].map(|id| cluster.get_balance(id)), [0, 600, 400]);
            assert_eq!(cluster.block_on(cluster.client.audit()).unwrap().recovery_adjustment, 0);
        }
        cluster.assert_audit(1000);
    }
}

#[test]
fn resend_pays_the_lost_leg_of_a_closed_payee_to_its_sweep_target() {
    let id = create_transfer_id();
    let text = format!("id,from,to,amount,leg_index,leg_count\n{id},0,2,1,0,2\n{id},0,1,9,1,2\n");
    let cluster = recover_after(10, |cluster| {
        cluster.directory.write_file("sent.csv", &text);
        assert_resent(cluster, "sent.csv", 1);
    });
    cluster.block_on(cluster.client.close_account(2, 4)).unwrap();
    for paid_count in [1, 0] {
        let report = cluster.run_json("resend sent.csv", 0);
        assert_eq!([&report["paid_count"], &report["redirected_legs"][0]["to"]], [paid_count, 4]);
        assert_eq!([0, 1, 2, 4].map(|id| cluster.get_balance(id)), [0, 900, 0, 100]);
    }
    let status = cluster.block_on(cluster.client.get_transfer(0, id)).unwrap().unwrap();
    assert_eq!(status.result.get_status_name(), "credited");
}

/// The new account stands for one that an earlier command created while the former id was missing.
#[test]
fn resend_keeps_the_new_id_of_an_account_whose_former_id_has_returned() {
    let [external_id, _] = list_external_ids();
    let (cluster, former_account) = drop_external_id(&external_id);
    let [funding, payment] = [(); 2].map(|()| create_transfer_id());
    let format_rows = |account| format!("{funding},0,{account},1\n{payment},{account},2,1\n");
    let account = create_account(&cluster, &external_id);
    resend_transfers(&cluster, &format_rows(account)).assert_code(0);
    let text = format!("id,from,to,amount\n{}", format_rows(former_account));
    cluster.directory.write_file("sent.csv", text);
    assert_resent(&cluster, "sent.csv --accounts accounts.csv", 0);
    assert_eq!([former_account, account, 2].map(|id| cluster.get_balance(id)), [100, 0, 100]);
}

/// Creates and funds the payer with `external_id`, as an application does, and pays account 1.
fn run_from_external_id(cluster: &TestCluster, external_id: &str, batch: &str) -> CommandOutput {
    let payer = create_account(cluster, external_id);
    cluster.run_json(&format!("mint --to {payer} --amount 4"), 0);
    cluster.directory.write_file("jan.csv", "reference,account,amount\na,1,2\n");
    cluster.run_command(&format!("payroll run jan.csv --from @{external_id} --batch {batch}"))
}

/// Returns a cluster whose recovery has restored batch `jan` of the returned payer, but not `external_id`.
fn drop_external_id_of_payer(external_id: &str) -> (TestCluster, AccountId) {
    let mut payer = 0;
    let cluster = recover_after(1, |cluster| {
        run_from_external_id(cluster, external_id, "jan").assert_code(0);
        payer = create_account(cluster, external_id);
    });
    cluster
        .directory
        .write_file("accounts.csv", format!("external_id,account\n{external_id},{payer}\n"));
    cluster.directory.write_file("sent.csv", "id,from,to,amount\n");
    (cluster, payer)
}

#[test]
fn a_rerun_is_refused_from_a_new_account_with_the_payers_lost_external_id() {
    let [external_id, _] = list_external_ids();
    let (cluster, payer) = drop_external_id_of_payer(&external_id);
    let assert_refused = |batch| {
        let output = run_from_external_id(&cluster, &external_id, batch);
        assert_eq!(cluster.get_balance(1), 200, "the rerun paid the restored row again");
        output.assert_code(2).assert_contains(&format!("account {payer} has lost its external id"));
    };
    assert_refused("jan");
    assert_refused("january --allow-repeated-payee");
    let report = cluster.run_json("resend sent.csv --accounts accounts.csv", 0);
    let duplicated = &report["duplicated_accounts"][0];
    let new_payer = create_account(&cluster, &external_id);
    assert_eq!([&duplicated["id"], &duplicated["other_id"]], [payer, new_payer]);

    // The former account's rerun shows which batch its restored payments are of.
    let command = format!("payroll run jan.csv --from {payer} --batch jan");
    cluster.run_command(&command).assert_code(0).assert_contains("0 paid now");
    assert_refused("jan");
    run_from_external_id(&cluster, &external_id, "feb").assert_code(0);
    assert_eq!(cluster.get_balance(1), 400);
}

#[test]
fn resend_restores_the_external_id_of_a_payer_whose_rerun_then_pays_nothing() {
    let [external_id, other_id] = list_external_ids();
    let (cluster, payer) = drop_external_id_of_payer(&external_id);
    cluster
        .directory
        .write_file("wrong.csv", format!("external_id,account,house_shard\nann,{payer},1\n"));
    let output = cluster.run_command("resend sent.csv --accounts wrong.csv");
    output.assert_code(2).assert_contains("of another shard");
    for _ in 0..2 {
        let report = cluster.run_json("resend sent.csv --accounts accounts.csv", 0);
        assert_eq!(report["duplicated_accounts"], serde_json::json!([]));
        assert_eq!(create_account(&cluster, &external_id), payer);
    }
    run_from_external_id(&cluster, &other_id, "jan").assert_code(0);
    let output = run_from_external_id(&cluster, &external_id, "jan");
    output.assert_code(0).assert_contains("0 paid now");
    assert_eq!(cluster.get_balance(1), 400);
}

#[test]
fn resend_withholds_the_rows_of_two_accounts_that_have_lost_one_external_id() {
    let [external_id, _] = list_external_ids();
    let (mut cluster, first_account) = drop_external_id(&external_id);
    let mut second_account = 0;
    rewind_shard(&mut cluster, |it| second_account = create_paid_account(it, &external_id));
    let rows = [first_account, second_account].map(|account| format!("a,{account},200"));
    list_rows(&cluster, "sent.csv", &[(&rows[0], 1), (&rows[1], 0)]);
    let balance = cluster.get_balance(0);
    for command in ["resend sent.csv --accounts accounts.csv", "resend sent.csv"] {
        cluster.run_command(command).assert_code(1).assert_contains("id_conflict");
    }
    assert_eq!(cluster.get_balance(0), balance);
}

#[test]
fn resend_pays_two_accounts_that_have_lost_their_external_ids_in_one_recovery() {
    let mut accounts = [0; 2];
    let cluster = recover_after(10_000, |cluster| {
        accounts = list_external_ids().map(|id| create_paid_account(cluster, &id));
    });
    let rows = accounts.map(|account| format!("{account},{account},200"));
    list_rows(&cluster, "sent.csv", &[(&rows[0], 0), (&rows[1], 0)]);
    cluster.run_command("resend sent.csv").assert_code(0);
    assert_eq!(accounts.map(|id| cluster.get_balance(id)), [20_100; 2]);
}

/// Lists a row of batch `feb` that pays account 2, a purchase that it funds, and a later debit.
/// `identity` has the row's cells `batch` and `row_reference`.
fn list_salary_and_later_debit(cluster: &TestCluster, salary: u32, identity: &str) {
    let (row, purchase, debit) =
        (derive_row_id("feb", "a", 0), create_transfer_id(), create_transfer_id());
    let rows = format!("{row},0,2,{salary},{identity}\n{purchase},2,0,50,,\n{debit},0,1,50,,\n");
    cluster.directory.write_file("sent.csv", format!("{ROW_HEADER}\n{rows}"));
}

#[test]
fn resend_pays_the_lost_row_of_a_regular_payee_after_a_first_rewind() {
    let cluster = rewind_after_paid_row();
    list_salary_and_later_debit(&cluster, 9800, "feb,a");
    cluster.run_command("resend sent.csv").assert_code(0);
    assert_eq!(get_balances(&cluster), [5_000, 995_000]);
}

#[test]
fn resend_reserves_the_funds_of_a_withheld_row_from_later_transfers() {
    let cluster = recover_after(10_000, |_| {});
    run_payroll(&cluster, "run", "bonus", "a,2,10\n").assert_code(0);
    list_salary_and_later_debit(&cluster, 9990, ",");
    cluster.run_command("resend sent.csv").assert_code(1).assert_contains("possible_payroll_row");
    assert_eq!(get_balances(&cluster), [0, 1_000]);

    run_payroll(&cluster, "run", "feb", "a,2,9990\n").assert_code(0);
    cluster.run_command("resend sent.csv").assert_code(0);
    assert_eq!(get_balances(&cluster), [5_000, 995_000]);
}

/// Runs `resend` on `rows`, which have the columns `id,from,to,amount`.
fn resend_transfers(cluster: &TestCluster, rows: &str) -> CommandOutput {
    cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{rows}"));
    cluster.run_command("resend sent.csv")
}

#[test]
fn resend_pays_rows_after_the_later_transfer_that_funds_them() {
    let [rebate, purchase, debit] = [(); 3].map(|()| create_transfer_id());
    let transfers = format!("{rebate},0,4,100\n{purchase},4,0,1000\n{debit},0,1,1000\n");
    let run_files = |cluster: &TestCluster| {
        run_payroll(cluster, "run", "salary", "a,2,800\n").assert_code(0);
        run_payroll(cluster, "run", "bonus", "a,2,700\n").assert_code(0);
    };
    // The recovery restores only the debit to account 1, which leaves 600 in account 0.
    let cluster = recover_after(1600, |cluster| {
        run_files(cluster);
        cluster.run_json("mint --to 4 --amount 900", 0);
        resend_transfers(cluster, &transfers).assert_code(0);
    });
    cluster.run_json("mint --to 4 --amount 900", 0);
    let rows = format_row("salary", "a,2,800", 0) + &format_row("bonus", "a,2,700", 0);
    resend_rows(&cluster, &(rows + &transfers.replace('\n', ",,\n")));
    assert_eq!([0, 1, 2, 4].map(|id| cluster.get_balance(id)), [0, 100_000, 150_000, 0]);
    cluster.assert_audit(250_000);
}

/// Asserts that `resend` pays `rows`, which have the columns of `ROW_HEADER`.
fn resend_rows(cluster: &TestCluster, rows: &str) {
    cluster.directory.write_file("sent.csv", format!("{ROW_HEADER}\n{rows}"));
    cluster.run_command("resend sent.csv").assert_code(0);
}

#[test]
fn resend_pays_a_file_that_was_paid_in_stages() {
    let (bonuses, first_stage, salaries) =
        ("a,2,10\nb,4,10\n", "a,2,1000\n", "a,2,1000\nb,4,1000\n");
    let purchase = format!("{},2,0,200\n", create_transfer_id());
    let cluster = recover_after(1900, |cluster| {
        run_payroll(cluster, "run", "bonus", bonuses).assert_code(0);
        run_payroll(cluster, "run", "salary", first_stage).assert_code(0);
        run_payroll(cluster, "run --allow-partial", "salary", salaries).assert_code(1);
        resend_transfers(cluster, &purchase).assert_code(0);
        run_payroll(cluster, "run --retry-rejected", "salary", salaries).assert_code(0);
    });
    let rows = [
        format_row("bonus", "a,2,10", 0),
        format_row("bonus", "b,4,10", 0),
        format_row("salary", "a,2,1000", 0),
        purchase.replace('\n', ",,\n"),
        format_row("salary", "b,4,1000", 1),
    ];
    resend_rows(&cluster, &rows.concat());
    for (name, rows) in [("bonus", bonuses), ("salary", salaries)] {
        run_payroll(&cluster, "run", name, rows).assert_code(0).assert_contains("0 paid now");
    }
    assert_eq!([0, 2, 4].map(|id| cluster.get_balance(id)), [8_000, 81_000, 101_000]);
}

/// Without the reservation, the supplier would take funds that only the salary can bring back.
#[test]
fn resend_reserves_a_balance_that_does_not_yet_cover_the_withheld_row() {
    let cluster = recover_after(1000, |_| {});
    run_payroll(&cluster, "run", "bonus", "a,2,10\n").assert_code(0);
    let [income, purchase, supplier] = [(); 3].map(|()| create_transfer_id());
    let salary = derive_row_id("feb", "a", 0);
    let rows = format!("{salary},0,2,1500\n{purchase},2,0,500\n{supplier},0,1,500\n");
    resend_transfers(&cluster, &rows).assert_code(1).assert_contains("possible_payroll_row");

    // The operator adds the missing funding transfer.
    let rows = format!("{income},issuer,0,510\n{rows}");
    resend_transfers(&cluster, &rows).assert_code(1).assert_contains("possible_payroll_row");
    run_payroll(&cluster, "run", "feb", "a,2,1500\n").assert_code(0);
    resend_transfers(&cluster, &rows).assert_code(0);
    assert_eq!([0, 1, 2].map(|id| cluster.get_balance(id)), [0, 50_000, 101_000]);
}

/// In the file's order, the later stage would take the funds of the stage that funds it.
#[test]
fn an_unfunded_file_pays_no_row_after_a_recovery() {
    let cluster = recover_after(1900, |_| {});
    let output = run_payroll(&cluster, "run", "salary", "b,4,1000\na,2,1000\n");
    assert_eq!([0, 2, 4].map(|id| cluster.get_balance(id)), [190_000, 0, 0]);
    output.assert_code(1).assert_contains("insufficient funds");
}
