//! Seeded random files. Formatting keeps the payments, and damage keeps them or is refused.

use bursa_protocol::Amount;
use rand::prelude::*;

use crate::{OPTIONS, assert_refused, read_payments};

const SEED_COUNT: u64 = 20_000;

const TITLES: [&str; 4] = ["Acme Ltd", "Payroll, January 2027", "", "Approved by: Ann"];
const NOTES: [&str; 6] =
    ["", "Ann", "Smith, Ann", "said \"thanks\"", "two\nlines", "Flat 2\nHigh Street, Leeds, 12345"];

#[derive(Clone, Copy, PartialEq)]
enum Column {
    Reference,
    Payee,
    Amount,
    Note,
    Hours,
    /// One of the columns that no row fills.
    Unused,
}

struct File {
    columns: Vec<Column>,
    delimiter: char,
    /// The header, then the payments. Each cell is as the file has it, quotes included.
    rows: Vec<Vec<String>>,
    payments: Vec<(String, Amount)>,
}

#[test]
fn a_formatted_file_gives_the_same_payments() {
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let file = File::generate(&mut random);
        let bytes = file.encode(&mut random);
        let text = String::from_utf8_lossy(&bytes);
        let mut result = read_payments(&bytes, &OPTIONS);
        // A payee that ends the file could be cut off. The remedy in the message must suffice.
        let (decoded, encoding, _) = encoding_rs::UTF_8.decode(&bytes);
        let last_column = file.columns[file.rows.last().unwrap().len() - 1];
        if last_column == Column::Payee && decoded.ends_with(char::is_alphanumeric) {
            let line_end = if encoding == encoding_rs::UTF_16LE { &b"\n\0"[..] } else { b"\n" };
            assert_refused(&bytes, "line", "add a line break");
            result = read_payments([&bytes[..], line_end].concat(), &OPTIONS);
        }
        assert_eq!(result, Ok(file.payments), "seed {seed}:\n{text}");
    }
}

#[test]
fn a_damaged_file_gives_the_same_payments_or_a_refusal() {
    assert_same_payments_or_refusal(|file, random| {
        for _ in 0..random.random_range(1..=2) {
            file.damage(random);
        }
    });
}

#[test]
fn a_file_that_lost_a_line_break_gives_the_same_payments_or_a_refusal() {
    assert_same_payments_or_refusal(File::join_lines);
}

fn assert_same_payments_or_refusal(damage_file: impl Fn(&mut File, &mut StdRng)) {
    let mut refusal_count = 0;
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let mut file = File::generate(&mut random);
        damage_file(&mut file, &mut random);
        let bytes = file.encode(&mut random);
        let text = String::from_utf8_lossy(&bytes);
        match read_payments(&bytes, &OPTIONS) {
            // No account has such an external id, so the check against the ledger refuses it.
            Ok(payments) if payments.iter().any(|(payee, _)| payee.contains('"')) => {}
            Ok(mut payments) => {
                payments.sort();
                file.payments.sort();
                assert_eq!(payments, file.payments, "seed {seed}:\n{text}");
            }
            Err(message) => {
                let has_location = message.starts_with("line ") || message.starts_with("no header");
                assert!(has_location, "seed {seed}: {message}\n{text}");
                refusal_count += 1;
            }
        }
    }
    assert!((SEED_COUNT / 4..SEED_COUNT).contains(&refusal_count), "{refusal_count} refusals");
}

impl File {
    fn generate(random: &mut StdRng) -> Self {
        let mut columns = vec![Column::Reference, Column::Payee, Column::Amount];
        columns
            .extend([Column::Note, Column::Hours].into_iter().filter(|_| random.random_bool(0.7)));
        if random.random() {
            columns.shuffle(random);
        }
        columns.extend(vec![Column::Unused; *[0, 0, 3, 6].choose(random).unwrap()]);
        let delimiter = *[',', ',', ',', ';', '\t', '|'].choose(random).unwrap();
        let mut file = Self { columns, delimiter, rows: Vec::new(), payments: Vec::new() };
        let (payee_name, payee_prefix) =
            *[("account", ""), ("external_id", "e")].choose(random).unwrap();
        let reference_prefix = *["E-", ""].choose(random).unwrap();
        let separators =
            *[("", "."), (",", "."), ("", ","), (".", ","), (" ", ",")].choose(random).unwrap();
        file.push_row(["reference", payee_name, "amount", "note", "hours", "extra"], random);
        for index in 1..random.random_range(2..7) {
            let digit_count = random.random_range(3..10);
            let amount = random.random_range(1..10_u64.pow(digit_count));
            let (reference, payee) =
                (format!("{reference_prefix}{index}"), format!("{payee_prefix}{index}"));
            let (note, hours) =
                (NOTES.choose(random).unwrap(), ["", "40", "160"].choose(random).unwrap());
            file.push_row(
                [&reference, &payee, &format_amount(amount, separators), note, hours, ""],
                random,
            );
            file.payments.push((payee, amount));
        }
        file
    }

    /// `values` are in the order of the variants of `Column`. Trailing empty cells may be left out.
    fn push_row(&mut self, values: [&str; 6], random: &mut StdRng) {
        let quote_value = |value: &str| match value.contains([self.delimiter, '"', '\n']) {
            true => format!("\"{}\"", value.replace('"', "\"\"")),
            false => value.into(),
        };
        let mut row =
            Vec::from_iter(self.columns.iter().map(|&column| quote_value(values[column as usize])));
        let probability = *[0.5, 1.0].choose(random).unwrap();
        while row.pop_if(|cell| cell.is_empty() && random.random_bool(probability)).is_some() {}
        self.rows.push(row);
    }

    fn damage(&mut self, random: &mut StdRng) {
        let row_count = self.rows.len();
        let [first, second] = [(); 2].map(|()| random.random_range(0..row_count));
        let delimiter = self.delimiter.to_string();
        match random.random_range(0..12) {
            // The amounts were typed without quotes.
            0..3 => self.edit_cell(first, Column::Amount, |cell| cell.replace('"', "")),
            // A quote opens in one row and closes in another, as ditto marks and inch signs do.
            3 | 4 => {
                self.edit_cell(first.min(second), Column::Note, |_| "\"Ann".into());
                self.edit_cell(first.max(second), Column::Note, |_| "Cy\"".into());
            }
            // The header was sorted with the rows.
            5 => self.rows.shuffle(random),
            // A row was pasted from a file with another delimiter, or into one cell.
            6 => {
                self.rows[first] =
                    vec![self.rows[first].join(if delimiter == ";" { "," } else { ";" })]
            }
            7 => {
                let line = self.rows[first].join(&delimiter).replace('"', "\"\"");
                self.rows[first] = vec![format!("\"{line}\"")];
            }
            // A row, perhaps the header, was pasted twice.
            8 => self.rows.insert(second, self.rows[first].clone()),
            // The thousands separators became delimiters.
            9 | 10 => self.edit_cell(first, Column::Amount, |cell| {
                let cell = cell.replace('"', "");
                let (integer, fraction) = cell.split_at(cell.len().saturating_sub(3));
                integer.replace([',', '.', ' '], &delimiter) + fraction
            }),
            // A total row sums every numeric column.
            _ => self.push_row(["Total January", "21", "999.00", "", "200", ""], random),
        }
    }

    /// Deletes a line break, or replaces it with a delimiter or a space.
    fn join_lines(&mut self, random: &mut StdRng) {
        let (index, delimiter) =
            (random.random_range(1..self.rows.len()), self.delimiter.to_string());
        let joiner = [&delimiter[..], " ", ""][random.random_range(0..3)];
        let lines =
            [self.rows[index - 1].join(&delimiter), self.rows.remove(index).join(&delimiter)];
        self.rows[index - 1] = vec![lines.join(joiner)];
    }

    fn edit_cell(&mut self, row: usize, column: Column, edit: impl Fn(&str) -> String) {
        let index = self.columns.iter().position(|&other| other == column);
        // Earlier damage may have made one cell of whole rows, which an edit would delete.
        let index = index.filter(|_| self.rows[row].len() > 1);
        if let Some(cell) = index.and_then(|index| self.rows[row].get_mut(index)) {
            *cell = edit(cell);
        }
    }

    fn encode(&self, random: &mut StdRng) -> Vec<u8> {
        let title_count = random.random_range(0..3);
        let mut lines =
            Vec::from_iter(TITLES.choose_multiple(random, title_count).map(|&title| title.into()));
        for row in &self.rows {
            lines.push(row.join(&self.delimiter.to_string()));
            lines.extend(random.random_bool(0.1).then(|| self.delimiter.to_string().repeat(2)));
        }
        lines.extend(random.random::<bool>().then(String::new));
        let text = lines.join(["\n", "\r\n", "\r"].choose(random).unwrap());
        match random.random_range(0..8) {
            0 => format!("\u{FEFF}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            1 => format!("\u{FEFF}{text}").into_bytes(),
            _ => text.into_bytes(),
        }
    }
}

fn format_amount(amount: Amount, (group_separator, decimal_separator): (&str, &str)) -> String {
    let digits = (amount / 100).to_string();
    let groups = digits.as_bytes().rchunks(3).rev().map(|group| str::from_utf8(group).unwrap());
    format!(
        "{}{decimal_separator}{:02}",
        Vec::from_iter(groups).join(group_separator),
        amount % 100
    )
}
