//! The memory of the payroll routes.

use super::*;
use crate::payroll::start_cluster_with_dead_shard;

/// The first attempt of each job reserves too little for these references.
#[test]
fn a_draft_with_long_references_is_committed_and_read_in_a_larger_reservation() {
    let cluster = start_cluster("");
    let api = Api::new(&cluster, 0);
    let create_reference = |payee| format!("{:x<4000}", format!("E{payee}-"));
    let rows = Vec::from_iter((1..=2000).map(|it| create_row(&create_reference(it), it, 1)));
    api.upload_rows("jan", &rows);
    api.commit_draft("jan", "");
    assert_eq!(api.wait_for_completion("jan")["paid_count"], 2000);
    let expected = Vec::from_iter((1..=2000).map(|it| (create_reference(it), "credited".into())));
    assert!(api.read_outcomes("jan", 1000) == expected);
}

#[test]
fn uploads_that_wait_for_a_dead_shard_block_no_other_payroll() {
    let (cluster, killed, [payer, alive, dead]) = start_cluster_with_dead_shard(|_, _| {});
    let api = Api::new(&cluster, (0..6).find(|node| !killed.contains(node)).unwrap() as usize);
    let rows = [create_row("E1", alive, 1)];
    let body = json!({"rows": rows}).to_string();
    let start_upload = |page| {
        let mut stream = TcpStream::connect(api.endpoint.trim_start_matches("http://")).unwrap();
        let request = format!(
            "PUT /v1/accounts/{dead}/payrolls/jan/rows/{page}?revision=1 HTTP/1.1\r\nHost: bursa\r\n\
             Authorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{body}",
            api.token,
            body.len()
        );
        stream.write_all(request.as_bytes()).unwrap();
        stream
    };
    let _uploads = Vec::from_iter((0..200).map(start_upload));

    let path = format!("/v1/accounts/{payer}/payrolls/jan");
    api.fetch_json(&format!("PUT {path}"), create_terms(&rows));
    api.fetch_json(&format!("PUT {path}/rows/0"), json!({"rows": rows}));
    api.fetch_json(&format!("POST {path}/commit"), Value::Null);
    wait_until("the row is credited", || cluster.get_balance(alive) == 1_000_001);
}
