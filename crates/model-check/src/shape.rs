//! Identifies states that differ only in the values of their message serials.
//!
//! A leader numbers its messages, and both ends only compare those numbers with each other. So two
//! states behave alike if the numbers of each leader are in the same order. Without this, every
//! retransmission and every answer would start a subtree of its own.

use std::sync::LazyLock;

use regex::Regex;
use xxhash_rust::xxh3::Xxh3;

/// The fields of a `Debug` text that need attention. A `Sender` prints its nonce before its links,
/// whose delivery numbers are bare.
static FIELDS: LazyLock<Regex> = LazyLock::new(|| {
    let patterns = [
        r"Serial \{ nonce: (?<nonce>[0-9]+), number: (?<serial>[0-9]+)",
        r", nonce: (?<sender>[0-9]+), links",
        r"(?:_number: |timed_delivery: Some\(\()(?<delivery>[0-9]+)",
        r"\((?<probe>[0-9]+), WaitingAttempt",
        r"digest: (?<digest>[0-9]+)",
    ];
    Regex::new(&patterns.join("|")).expect("the patterns are valid")
});

/// A leader's nonce, and a number that it has issued.
type Serial = (u64, u64);

/// A value's `Debug` text, split into its serials and the rest.
///
/// It leaves out the ledger's digest. That depends on every past entry, so no two paths would ever
/// merge, and it influences no decision.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    pub text_hash: u128,
    /// In the order of the text.
    serials: Vec<Serial>,
}

impl Shape {
    pub fn new(value: &impl std::fmt::Debug) -> Self {
        let text = format!("{value:?}");
        let (mut hasher, mut serials) = (Xxh3::new(), Vec::new());
        let (mut hashed_end, mut sender_nonce) = (0, 0);
        for fields in FIELDS.captures_iter(&text) {
            let parse = |field: regex::Match| field.as_str().parse::<u64>().expect("it is a u64");
            sender_nonce = fields.name("sender").map_or(sender_nonce, parse);
            let number = ["serial", "delivery", "probe"].iter().find_map(|name| fields.name(name));
            let nonce = fields.name("nonce").map_or(sender_nonce, parse);
            serials.extend(number.map(|number| (nonce, parse(number))));
            if let Some(omitted) = number.or(fields.name("digest")) {
                hasher.update(&text.as_bytes()[hashed_end..omitted.start()]);
                hashed_end = omitted.end();
            }
        }
        hasher.update(&text.as_bytes()[hashed_end..]);
        Self { text_hash: hasher.digest128(), serials }
    }

    /// Tells apart any two values whose serials differ.
    pub fn compute_fingerprint(&self) -> u128 {
        let mut hasher = Xxh3::new();
        std::hash::Hash::hash(self, &mut hasher);
        hasher.digest128()
    }
}

/// Hashes `shapes`, with each serial replaced by its rank among those of its leader. Zero, which
/// stands for no message, keeps a rank of its own.
pub fn hash_with_ranks<'a>(shapes: impl Iterator<Item = &'a Shape> + Clone) -> u128 {
    let serials = shapes.clone().flat_map(|shape| &shape.serials);
    let mut issued = Vec::from_iter(serials.filter(|(_, number)| *number > 0));
    issued.sort_unstable();
    issued.dedup();
    let mut bytes = Vec::new();
    for shape in shapes {
        bytes.extend(shape.text_hash.to_le_bytes());
        for serial in &shape.serials {
            let rank = issued.binary_search(&serial).map_or(0, |index| index + 1);
            bytes.push(u8::try_from(rank).expect("a state has fewer than 256 serials"));
        }
    }
    xxhash_rust::xxh3::xxh3_128(&bytes)
}
