//! Client operations. Whatever decodes, the leader must go on building valid entries.

#![no_main]

use bursa_fuzz::ledger::get_step;
use bursa_protocol::Operation;
use bursa_protocol::wire::take_value;

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (step, mut bytes) = (get_step(input.0), input.1);
    let mut shard = step.shard.clone();
    while let Ok((operation, is_committed)) = take_value(&mut bytes) {
        if let Operation::Ledger(operation) = operation {
            shard.submit(operation);
        }
        if is_committed {
            shard.commit_entry();
        }
    }
    step.messages.iter().for_each(|message| shard.receive(1, message.clone()));
    for _ in 0..3 {
        shard.commit_entry();
    }
});
