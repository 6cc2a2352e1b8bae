//! Packets between nodes.

#![no_main]

use bursa_fuzz::check_round_trip;
use bursa_replica::Packet;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(packet) = check_round_trip::<Packet>(input) {
        packet.get_size_hint();
    }
});
