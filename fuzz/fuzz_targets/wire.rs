//! Request and response frames of the binary protocol.

#![no_main]

use bursa_fuzz::check_round_trip;
use bursa_protocol::wire::{RequestFrame, ResponseFrame};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_round_trip::<RequestFrame>(input);
    check_round_trip::<ResponseFrame>(input);
});
