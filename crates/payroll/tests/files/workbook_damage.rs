//! Seeded random workbooks. Formatting keeps the payments. After damage, a run pays what the sheet
//! then shows, or is refused.

use bursa_protocol::Amount;
use rand::prelude::*;
use rust_xlsxwriter::{Color, Format, Formula, Worksheet, XlsxError};

use crate::xlsx::{STALE_FLAG, create_format, replace_xml, save_workbook};
use crate::{OPTIONS, read_payments};

const SEED_COUNT: u64 = 1500;

const AMOUNT_FORMATS: [&str; 5] = [
    "General",
    "0.00",
    "#,##0.00;[Red](#,##0.00)",
    "[$EUR] #,##0.00",
    r#"_-* #,##0.00\ "€"_-;\-* #,##0.00\ "€"_-;_-* "-"??\ "€"_-;_-@_-"#,
];

struct File {
    sheet: Worksheet,
    /// The columns of the reference, the payee, the amount, a note and the gross pay.
    columns: [u16; 5],
    /// What the sheet shows, with the row of each payment. `None` if it does not show a payment.
    payments: Vec<(u32, Option<(String, Amount)>)>,
    is_stale: bool,
    merges: String,
}

#[test]
fn a_formatted_workbook_gives_the_same_payments() {
    for seed in 0..SEED_COUNT {
        let file = File::generate(&mut StdRng::seed_from_u64(seed)).unwrap();
        let (expected, bytes) = (file.get_shown_payments(), file.encode());
        assert_eq!(read_payments(bytes, &OPTIONS), Ok(expected), "seed {seed}");
    }
}

#[test]
fn a_damaged_workbook_gives_the_shown_payments_or_a_refusal() {
    let mut refusal_count = 0;
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let mut file = File::generate(&mut random).unwrap();
        // A second edit of one cell could undo the first.
        let payment_count = file.payments.len();
        let damage_count = random.random_range(1..=2);
        for index in rand::seq::index::sample(&mut random, payment_count, damage_count) {
            file.damage(index, &mut random).unwrap();
        }
        let expected = file.get_shown_payments();
        match read_payments(file.encode(), &OPTIONS) {
            Ok(payments) => assert_eq!(payments, expected, "seed {seed}"),
            Err(message) => {
                assert!(message.starts_with("line "), "seed {seed}: {message}");
                refusal_count += 1;
            }
        }
    }
    assert!(
        (SEED_COUNT / 4..SEED_COUNT * 9 / 10).contains(&refusal_count),
        "{refusal_count} refusals"
    );
}

impl File {
    fn generate(random: &mut StdRng) -> Result<Self, XlsxError> {
        let mut columns = [1, 2, 3, 4, 5];
        columns.shuffle(random);
        let [reference, payee, amount, note, gross] = columns;
        let (mut sheet, mut payments, mut row, mut total) = (Worksheet::new(), Vec::new(), 2, 0);
        sheet.set_column_range_width(1, 5, 22)?;
        sheet.merge_range(0, 0, 0, 5, "Payroll, January 2027", &Format::new().set_bold())?;
        for (column, name) in
            columns.into_iter().zip(["Reference", "External ID", "Amount", "Note", "Gross"])
        {
            sheet.write(row, column, name)?;
        }
        for index in 1..random.random_range(3..8_u32) {
            row += random.random_range(1..3);
            if random.random_bool(0.2) {
                sheet.write(row, *[reference, payee, note].choose(random).unwrap(), "Sales")?;
                row += 1;
            }
            let is_paid = index <= 2 || random.random_bool(0.8);
            let cents = if is_paid { random.random_range(1..100_000_000_u64) } else { 0 };
            let deduction = random.random_range(0..100_000_000);
            let format = create_format(AMOUNT_FORMATS.choose(random).unwrap());
            let [gross_pay, deduction] = [cents + deduction, deduction].map(|it| it as f64 / 100.0);
            let formula = Formula::new("=Y1-Z1").set_result((gross_pay - deduction).to_string());
            match random.random_range(0..3) {
                0 => sheet.write_with_format(row, amount, formula, &format)?,
                1 => sheet.write_with_format(row, amount, cents as f64 / 100.0, &format)?,
                _ => sheet.write(row, amount, format!("{},{:02} €", cents / 100, cents % 100))?,
            };
            match random.random() {
                true => sheet.write(row, payee, format!("e{index:03}"))?,
                false => sheet.write_with_format(row, payee, index, &create_format(r"\e000"))?,
            };
            sheet.write(row, reference, format!("E-{index}"))?.write(row, note, "Ann Smith")?;
            sheet.write_with_format(row, gross, gross_pay, &create_format("#,##0"))?;
            payments.extend(is_paid.then(|| (row, Some((format!("e{index:03}"), cents)))));
            total += cents;
        }
        if random.random() {
            sheet.write(row + 1, note, "Total")?.write(row + 1, amount, total as f64 / 100.0)?;
        }
        if random.random() {
            sheet.write(row + 3, 1, "Approved by: Ann")?.set_column_hidden(gross)?;
        }
        Ok(Self { sheet, columns, payments, is_stale: false, merges: String::new() })
    }

    /// Changes a cell of one payment, which is harmless if its column is not used.
    fn damage(&mut self, index: usize, random: &mut StdRng) -> Result<(), XlsxError> {
        let (row, role) = (self.payments[index].0, random.random_range(0..5));
        let (sheet, column) = (&mut self.sheet, self.columns[role]);
        let concealing_formats = [
            Format::new().set_font_strikethrough(),
            Format::new().set_font_color(Color::White),
            create_format(";;;"),
        ];
        let mut concealed = index..index + usize::from(role < 3);
        match random.random_range(0..8) {
            0 => {
                sheet.set_row_hidden(row)?;
                concealed = index..index + 1;
            }
            1 => {
                sheet.set_column_hidden(column)?;
                concealed = 0..if role < 3 { self.payments.len() } else { 0 };
            }
            2 => {
                _ = sheet.set_cell_format(
                    row,
                    column,
                    concealing_formats.choose(random).unwrap(),
                )?
            }
            3 => {
                sheet.write(row, column, Formula::new("=Z1").set_result("7"))?;
                self.is_stale = true;
            }
            4 => {
                let last_cell = rust_xlsxwriter::row_col_to_cell(row, column);
                self.merges += &format!(r#"<mergeCell ref="A{}:{last_cell}"/>"#, row + 1);
                let is_covered = self.columns[..3].iter().any(|&used| used <= column);
                concealed = index..index + usize::from(is_covered);
            }
            5 => {
                let cases =
                    [("#,##0", 123_500), ("0.00,", 123), ("0.000", 123_456), ("0%", 12_345_600)];
                let (code, shown) = *cases.choose(random).unwrap();
                sheet.write_with_format(row, self.columns[2], 1234.56, &create_format(code))?;
                self.payments[index].1.iter_mut().for_each(|payment| payment.1 = shown);
                concealed = 0..0;
            }
            6 => {
                sheet.write_with_format(row, self.columns[1], 9, &create_format(r#""EMP"00"#))?;
                self.payments[index].1.iter_mut().for_each(|payment| payment.0 = "EMP09".into());
                concealed = 0..0;
            }
            // A row that has lost a value still shows a payment, so it must not be skipped.
            _ => {
                sheet.clear_cell(row, column);
                concealed = 0..0;
            }
        }
        self.payments[concealed].iter_mut().for_each(|(_, payment)| *payment = None);
        Ok(())
    }

    fn get_shown_payments(&self) -> Vec<(String, Amount)> {
        self.payments.iter().filter_map(|(_, payment)| payment.clone()).collect()
    }

    fn encode(self) -> Vec<u8> {
        let merges = self.merges + "</mergeCells>";
        let bytes = replace_xml(&save_workbook([self.sheet]), "</mergeCells>", &merges);
        if self.is_stale { bytes } else { replace_xml(&bytes, STALE_FLAG, "") }
    }
}
