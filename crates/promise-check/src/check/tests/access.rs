use super::*;

const TOKEN: Uuid = Uuid::from_u128(100);

fn build_use(is_write: bool, is_in_scope: bool, is_accepted: bool) -> Call {
    Call::UseToken { token: TOKEN, is_write, is_in_scope, is_accepted }
}

/// A request that overlaps the revocation is accepted, and later ones are denied.
fn build_revocation_record() -> Record {
    let mut record = build_record();
    insert_call(&mut record, 20, 30, Call::RevokeToken { token: TOKEN });
    insert_call(&mut record, 29, 40, build_use(true, true, true));
    append_call(&mut record, build_use(true, true, false));
    append_call(&mut record, build_use(false, false, false));
    record
}

#[test]
fn detects_reads_and_writes_after_a_revocation() {
    for is_write in [false, true] {
        assert_violation_in(build_revocation_record(), Promise::Revocation, "after Some", |r| {
            insert_call(r, 31, 40, build_use(is_write, true, true));
        });
    }
}

#[test]
fn detects_a_request_outside_its_scope() {
    assert_late_call_violates(Promise::Scopes, "out of scope", build_use(true, false, true));
}

#[test]
fn detects_the_debit_of_a_denied_transfer() {
    assert_violation(Promise::Refusal, "no attempt can have", |record| {
        record.operations[3].call = build_use(true, true, false);
    });
}
