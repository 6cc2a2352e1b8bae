//! Payroll and account files, as text and as workbooks.

#![no_main]

use std::io::{Cursor, Write};

use bursa_client::Currency;
use bursa_fuzz::{Edit, apply_edits};
use bursa_payroll::{FileOptions, read_account_rows, read_rows};
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipWriter};

const TEXT_FILES: [&str; 4] = [
    "January\nreference,external_id,amount,note\nE-1,007,\"2,500.00\",\"a\nb\"\nE-2,é,$3,\n",
    "\u{FEFF}Amount;Account;Reference\r\n1.234,50 €;1;A\r\n7;2;B\r\n",
    "reference\taccount\tamount\thours\n1\t5\t100\t40\n",
    "reference,account,amount\nSales\na,1,USD 5.100000000000364\nb,2,0\nTotal,,5.10\nBy:,Ann\n",
];

const WORKBOOK_PARTS: [(&str, &str); 6] = [
    ("_rels/.rels", r#"<Relationship Type="officeDocument" Target="book"/>"#),
    (
        "_rels/book.rels",
        r#"<Relationship Id="1" Type="worksheet" Target="sheet"/>
        <Relationship Id="2" Type="styles" Target="styles"/>
        <Relationship Id="3" Type="sharedStrings" Target="strings"/>"#,
    ),
    ("book", r#"<sheet name="Pay" id="1" state="visible"/><calcPr fullCalcOnLoad="0"/>"#),
    (
        "styles",
        r#"<numFmts><numFmt numFmtId="164" formatCode="[>9][Red][$€-407] #,##0.00;\e000;;@"/></numFmts>
        <fonts><font><strike val="0"/><color theme="1" tint="0.5"/></font></fonts>
        <cellXfs><xf/><xf numFmtId="164"/><xf numFmtId="14"/></cellXfs>
        <dxfs><dxf><font><color rgb="FFFFFFFF"/></font></dxf></dxfs>"#,
    ),
    (
        "strings",
        "<si><t>reference</t></si><si><t>external_x005F_id</t></si><si><r><t>amount</t></r></si>",
    ),
    (
        "sheet",
        r#"<worksheet><col min="4" max="5" width="0"/><sheetData>
        <row><c t="s"><v>0</v></c><c t="s"><v>1</v></c><c t="s"><v>2</v></c></row>
        <row r="3" ht="15"><c r="A3" t="inlineStr"><is><t>a&amp;b</t></is></c><c s="1"><v>7</v></c>
        <c s="1"><f t="array" ref="C3:C4">Z1</f><v>50.1</v></c></row><row><c s="2"><v>46000</v></c></row>
        </sheetData><mergeCell ref="A4:C4"/><conditionalFormatting sqref="C3:C9">
        <cfRule dxfId="0" operator="equal"><formula>0</formula></cfRule></conditionalFormatting></worksheet>"#,
    ),
];

/// Edits one part before it is packed, since an edit of the archive rarely reaches the XML.
fn create_workbook(edited_index: usize, edits: &[Edit]) -> Vec<u8> {
    let mut writer = ZipWriter::new(Cursor::new(Vec::new()));
    let options = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
    for (index, (path, xml)) in WORKBOOK_PARTS.into_iter().enumerate() {
        let edits = if index == edited_index { edits } else { &[] };
        writer.start_file(path, options).unwrap();
        writer.write_all(&apply_edits(xml.as_bytes(), edits)).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

libfuzzer_sys::fuzz_target!(|input: (u8, u8, Vec<Edit>)| {
    let (file_index, decimals, edits) = input;
    let index = usize::from(file_index) % (TEXT_FILES.len() + WORKBOOK_PARTS.len());
    let bytes = match TEXT_FILES.get(index) {
        Some(text) => apply_edits(text.as_bytes(), &edits),
        None => create_workbook(index - TEXT_FILES.len(), &edits),
    };
    let options = FileOptions::new(Currency { decimals: decimals % 9 });
    match read_rows(&bytes, &options) {
        Ok(file) => {
            assert!(file.rows.iter().all(|row| row.amount > 0));
            let is_paid = |line| file.rows.iter().any(|row| row.line == line);
            assert!(!file.skipped_rows.iter().any(|row| is_paid(row.line)));
        }
        Err(problems) => {
            assert!(!problems.is_empty());
            assert!(!edits.is_empty() || options.currency.decimals != 2, "{problems:?}");
        }
    }
    assert!(read_account_rows(&bytes, None).err().is_none_or(|problems| !problems.is_empty()));
});
