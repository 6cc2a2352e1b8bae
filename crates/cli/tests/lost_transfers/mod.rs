//! What `resend` does with lost transfers whose accounts, originals or funds have changed.

use bursa_protocol::get_external_id_shard;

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
    let id = derive_row_id("jan", "a", 1);
    cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{id},0,{payee},200\n"));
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
        cluster.run_command(command).assert_code(1).assert_contains("payee_already_paid");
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
    let id = derive_row_id("jan", "a", 0);
    cluster.directory.write_file("rerun.csv", format!("id,from,to,amount\n{id},0,{account},200\n"));
    for command in ["resend rerun.csv --accounts accounts.csv", "resend rerun.csv"] {
        cluster.run_command(command).assert_code(1).assert_contains("payee_already_paid");
    }
    assert_eq!([former_account, account].map(|id| cluster.get_balance(id)), [20_100, 0]);
}

#[test]
#[should_panic(expected = "the refund is withheld")]
fn known_issue_resend_withholds_the_refund_of_a_row_that_a_rerun_has_paid() {
    let (cluster, refund_id) = (lose_retried_rows("a,2,200\n"), create_transfer_id());
    run_payroll(&cluster, "run", "jan", "a,2,200\n").assert_code(0);
    let resend_refund = |generation| {
        let original = derive_row_id("jan", "a", generation);
        let text = format!("id,from,to,amount,refund_of\n{refund_id},2,0,50,{original}\n");
        cluster.directory.write_file("refund.csv", text);
        cluster.run_command("resend refund.csv")
    };
    let output = resend_refund(1);
    // The documented remedy.
    resend_refund(0).assert_code(0);
    assert_eq!(get_balances(&cluster), [0, 15_000]);
    assert!(!output.stdout.contains("unknown_original"), "the refund is withheld");
}

#[test]
#[should_panic(expected = "the payment and its refund are withheld")]
fn known_issue_resend_withholds_a_payment_and_its_refund_after_a_restored_debit() {
    let [payment, refund, debit, mint, burn] = [(); 5].map(|()| create_transfer_id());
    let rows = format!("{payment},0,2,10,\n{refund},2,0,6,{payment}\n{debit},0,1,6,\n");
    let resend_rows = |cluster: &TestCluster, rows: &str| {
        cluster.directory.write_file("sent.csv", format!("id,from,to,amount,refund_of\n{rows}"));
        cluster.run_command("resend sent.csv")
    };
    let cluster = recover_after(10, |cluster| _ = resend_rows(cluster, &rows).assert_code(0));
    let output = resend_rows(&cluster, &rows);
    // The documented remedy.
    let rows = format!("{mint},issuer,0,6,\n{rows}{burn},0,issuer,6,\n");
    for _ in 0..2 {
        resend_rows(&cluster, &rows).assert_code(0);
        assert_eq!([0, 1, 2].map(|id| cluster.get_balance(id)), [0, 600, 400]);
    }
    cluster.assert_audit(1000);
    assert!(
        !output.stdout.contains("insufficient_funds"),
        "the payment and its refund are withheld"
    );
}

#[test]
fn resend_withholds_the_rows_of_two_accounts_that_have_lost_one_external_id() {
    let [external_id, _] = list_external_ids();
    let (mut cluster, first_account) = drop_external_id(&external_id);
    let mut second_account = 0;
    rewind_shard(&mut cluster, |it| second_account = create_paid_account(it, &external_id));
    let [first_id, second_id] = [1, 0].map(|generation| derive_row_id("jan", "a", generation));
    let rows = format!("{first_id},0,{first_account},200\n{second_id},0,{second_account},200\n");
    cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{rows}"));
    let balance = cluster.get_balance(0);
    for command in ["resend sent.csv --accounts accounts.csv", "resend sent.csv"] {
        cluster.run_command(command).assert_code(1).assert_contains("payee_already_paid");
    }
    assert_eq!(cluster.get_balance(0), balance);

    // Accounts that had different external ids are not related.
    let text = format!("external_id,account\n{external_id},{first_account}\nb,{second_account}\n");
    cluster.directory.write_file("accounts.csv", text);
    cluster.run_command("resend sent.csv --accounts accounts.csv").assert_code(0);
}

#[test]
fn resend_pays_two_accounts_that_have_lost_their_external_ids_in_one_recovery() {
    let mut accounts = [0; 2];
    let cluster = recover_after(10_000, |cluster| {
        accounts = list_external_ids().map(|id| create_paid_account(cluster, &id));
    });
    let rows =
        accounts.map(|it| format!("{},0,{it},200\n", derive_row_id("jan", &it.to_string(), 0)));
    cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{}", rows.concat()));
    cluster.run_command("resend sent.csv").assert_code(0);
    assert_eq!(accounts.map(|id| cluster.get_balance(id)), [20_100; 2]);
}

/// Lists a row of batch `feb` that pays account 2, a purchase that it funds, and a later debit.
fn list_salary_and_later_debit(cluster: &TestCluster, salary: u32) {
    let (row, purchase, debit) =
        (derive_row_id("feb", "a", 0), create_transfer_id(), create_transfer_id());
    let rows = format!("{row},0,2,{salary}\n{purchase},2,0,50\n{debit},0,1,50\n");
    cluster.directory.write_file("sent.csv", format!("id,from,to,amount\n{rows}"));
}

#[test]
fn resend_pays_the_lost_row_of_a_regular_payee_after_a_first_rewind() {
    let cluster = rewind_after_paid_row();
    list_salary_and_later_debit(&cluster, 9800);
    cluster.run_command("resend sent.csv").assert_code(0);
    assert_eq!(get_balances(&cluster), [5_000, 995_000]);
}

#[test]
fn resend_reserves_the_funds_of_a_withheld_row_from_later_transfers() {
    let cluster = recover_after(10_000, |_| {});
    run_payroll(&cluster, "run", "bonus", "a,2,10\n").assert_code(0);
    list_salary_and_later_debit(&cluster, 9990);
    cluster.run_command("resend sent.csv").assert_code(1).assert_contains("payee_already_paid");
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
#[should_panic(expected = "the reservation blocks the funding transfer")]
fn known_issue_resend_reserves_the_funds_of_the_transfer_that_funds_the_withheld_rows() {
    let [rebate, purchase, debit, mint, burn] = [(); 5].map(|()| create_transfer_id());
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
    let [salary, bonus] = ["salary", "bonus"].map(|name| derive_row_id(name, "a", 0));
    let rows = format!("{salary},0,2,800\n{bonus},0,2,700\n{transfers}");
    resend_transfers(&cluster, &rows).assert_code(1).assert_contains("payee_already_paid");
    let payer_balance = cluster.get_balance(0);

    // The documented remedy.
    let rows = format!("{mint},issuer,0,1000\n{rows}{burn},0,issuer,1000\n");
    resend_transfers(&cluster, &rows).assert_code(1).assert_contains("payee_already_paid");
    run_files(&cluster);
    resend_transfers(&cluster, &rows).assert_code(0);
    assert_eq!([0, 1, 2, 4].map(|id| cluster.get_balance(id)), [0, 100_000, 150_000, 0]);
    cluster.assert_audit(250_000);
    assert_ne!(payer_balance, 60_000, "the reservation blocks the funding transfer");
}

#[test]
#[should_panic(expected = "the file of the withheld rows is unfunded")]
fn known_issue_a_withheld_file_that_was_paid_in_stages_is_unfunded() {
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
        format!("{},0,2,10\n", derive_row_id("bonus", "a", 0)),
        format!("{},0,4,10\n", derive_row_id("bonus", "b", 0)),
        format!("{},0,2,1000\n", derive_row_id("salary", "a", 0)),
        purchase.clone(),
        format!("{},0,4,1000\n", derive_row_id("salary", "b", 1)),
    ];
    resend_transfers(&cluster, &rows.concat()).assert_code(1).assert_contains("payee_already_paid");
    run_payroll(&cluster, "run", "bonus", bonuses).assert_code(0);
    resend_transfers(&cluster, &rows[2..].concat()).assert_code(1);
    let output = run_payroll(&cluster, "run", "salary", salaries);

    // The documented remedy.
    run_payroll(&cluster, "run", "salary", first_stage).assert_code(0);
    resend_transfers(&cluster, &rows[3..].concat()).assert_code(1);
    run_payroll(&cluster, "run", "salary", salaries).assert_code(0);
    resend_transfers(&cluster, &purchase).assert_code(0);
    assert_eq!([0, 2, 4].map(|id| cluster.get_balance(id)), [8_000, 81_000, 101_000]);
    assert!(
        !(output.stdout + &output.stderr).contains("insufficient funds"),
        "the file of the withheld rows is unfunded"
    );
}

/// Without the reservation, the supplier would take funds that only the salary can bring back.
#[test]
fn resend_reserves_a_balance_that_does_not_yet_cover_the_withheld_row() {
    let cluster = recover_after(1000, |_| {});
    run_payroll(&cluster, "run", "bonus", "a,2,10\n").assert_code(0);
    let [income, purchase, supplier] = [(); 3].map(|()| create_transfer_id());
    let salary = derive_row_id("feb", "a", 0);
    let rows = format!("{salary},0,2,1500\n{purchase},2,0,500\n{supplier},0,1,500\n");
    resend_transfers(&cluster, &rows).assert_code(1).assert_contains("payee_already_paid");

    // The operator adds the missing funding transfer.
    let rows = format!("{income},issuer,0,510\n{rows}");
    resend_transfers(&cluster, &rows).assert_code(1).assert_contains("payee_already_paid");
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
