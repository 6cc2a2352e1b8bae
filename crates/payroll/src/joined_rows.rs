//! Detects a payment in the ignored columns of another row, as after a lost line break.
//!
//! Columns such as `hours,days,tax` can spell a payment too. So a candidate is compared with the
//! row that holds it, and with the same columns of the other rows.

use foldhash::{HashSet, HashSetExt};

use crate::amount::{has_cents, resembles_amount};
use crate::sheet::{DELIMITERS, Sheet, SheetRow, is_text_column, split_line};
use crate::spreadsheet::{has_digit, trim_cell};
use crate::{Problem, Row};

/// Bounds the memory for a file in which every row has a candidate.
const CANDIDATE_COUNT_MAX: usize = 100;

/// Hours and days are as long as a reference and a payee that have fewer digits together.
const IDENTIFIER_DIGITS_MIN: usize = 5;

pub struct JoinedRowDetector {
    reference_column: usize,
    payee_columns: Vec<usize>,
    amount_column: usize,
    decimals: u8,
    text_columns: Vec<bool>,
    /// Indexed by the column in which the second row would start.
    offsets: Vec<OffsetCandidates>,
    /// Candidates within a single cell.
    nested_candidates: Vec<Candidate>,
}

#[derive(Clone, Default)]
struct OffsetCandidates {
    row_count: usize,
    candidates: Vec<Candidate>,
    /// Those whose identifiers are as long as their own row's.
    equal_length_candidates: Vec<Candidate>,
    equal_length_count: usize,
    /// The lengths of the identifiers of all other candidates.
    other_lengths: HashSet<[usize; 2]>,
}

#[derive(Clone)]
struct Candidate {
    line: u64,
    evidence: Evidence,
    /// The reference, the payee and the amount.
    values: [String; 3],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// The cells have the character classes of a payment.
    Weak,
    /// An identifier is also the next in sequence, or a text column holds a number.
    Medium,
    /// The reference or the payee has the row's own pattern, as `e2` has that of `e1`.
    Strong,
}

#[derive(Default)]
pub struct JoinedRows {
    pub problems: Vec<Problem>,
    /// Problems that `--trust-columns` or a matching `--expected-total` overrides.
    pub overridable_problems: Vec<Problem>,
}

impl JoinedRowDetector {
    pub fn new(
        sheet: &Sheet,
        reference_column: usize,
        payee_columns: Vec<usize>,
        amount_column: usize,
    ) -> Self {
        let names = sheet.get_column_names();
        Self {
            reference_column,
            payee_columns,
            amount_column,
            decimals: sheet.get_decimals(),
            text_columns: names.iter().map(|name| is_text_column(name)).collect(),
            offsets: vec![OffsetCandidates::default(); names.len()],
            nested_candidates: Vec::new(),
        }
    }

    /// `row` must have a valid amount.
    pub fn add_row(&mut self, row: &SheetRow) {
        let mut payee_columns = self.payee_columns.iter().copied();
        let payee_column = payee_columns.rfind(|&column| !row.get_cell(column).is_empty());
        let last_column = payee_column.unwrap_or(0).max(self.reference_column);
        let last_column = last_column.max(self.amount_column);
        let cell_count = row.get_cell_count().min(self.offsets.len());

        // At `last_column`, the line break was deleted and not replaced by a delimiter.
        for offset in last_column..cell_count.saturating_sub(2) {
            let get_cell = |column| row.get_cell(offset + column).trim_matches('"');
            let Some((mut evidence, values)) = self.match_cells(row, Some(offset), get_cell) else {
                continue;
            };
            self.offsets[offset].row_count += 1;
            if offset > last_column {
                let own_values = [self.reference_column, payee_column.unwrap_or(0)];
                let own_lengths = own_values.map(|column| row.get_cell(column).len());
                self.offsets[offset].compare_lengths(row, own_lengths, values);
            }
            if offset == last_column && self.is_used_column(0) {
                // The cell is valid as it stands, so its end alone is no evidence.
                let is_in_sequence = ends_with_next_identifier(row.get_cell(0), get_cell(0));
                let is_row_start = match self.amount_column {
                    0 => has_cents(values[2], self.decimals),
                    _ => is_in_sequence,
                };
                let is_complete_amount =
                    offset == self.amount_column && has_cents(get_cell(0), self.decimals);
                evidence = match evidence {
                    Evidence::Strong if !is_row_start => Evidence::Weak,
                    Evidence::Strong => Evidence::Strong,
                    _ if !is_row_start || is_complete_amount => continue,
                    evidence => evidence,
                };
            } else if self.has_number_in_text_column(row, offset) {
                evidence = evidence.max(Evidence::Medium);
            }
            let entry = &mut self.offsets[offset];
            if entry.candidates.len() < CANDIDATE_COUNT_MAX {
                entry.candidates.extend(Candidate::new(row, evidence, values));
            }
        }
        for column in (0..cell_count).filter(|&column| column != self.amount_column) {
            let candidate = self.find_nested_candidate(row, row.get_cell(column));
            self.nested_candidates.extend(candidate);
        }
    }

    /// `rows` are the valid rows of the file.
    pub fn find_problems(self, rows: &[Row]) -> JoinedRows {
        let mut candidates = self.nested_candidates;
        let all_candidates = self.offsets.iter().flat_map(|offset| &offset.candidates);
        let values = HashSet::from_iter(all_candidates.map(|candidate| &candidate.values[0][..]));
        let references = rows.iter().map(|row| &row.reference[..]);
        let references = HashSet::from_iter(references.filter(|it| values.contains(it)));
        for offset in &self.offsets {
            candidates.extend(offset.find_outliers().cloned());
            // References are unique, so a column that repeats one holds something else.
            let mut seen = HashSet::new();
            let has_duplicate =
                (offset.candidates.iter().map(|candidate| &candidate.values[0][..]))
                    .any(|reference| references.contains(reference) || !seen.insert(reference));
            let evidence_min = match (offset.row_count * 2 > rows.len(), has_duplicate) {
                (true, true) if offset.row_count > 1 => continue,
                (true, _) => Evidence::Medium,
                (false, _) => Evidence::Weak,
            };
            let suspects = offset.candidates.iter().filter(|it| it.evidence >= evidence_min);
            candidates.extend(suspects.cloned());
        }
        candidates.sort_by_key(|candidate| (candidate.line, std::cmp::Reverse(candidate.evidence)));
        candidates.dedup_by_key(|candidate| candidate.line);
        let mut result = JoinedRows::default();
        for candidate in candidates {
            let (problems, advice) = match candidate.evidence {
                Evidence::Strong => (&mut result.problems, "delete them"),
                _ => (&mut result.overridable_problems, "pass --expected-total or --trust-columns"),
            };
            let cause = format_args!(
                "could be a second payment; restore the line break before it, or if the values \
                 belong to this row, {advice}"
            );
            let text = candidate.values.join(", ");
            problems.push(Problem::for_cell(candidate.line, "the ignored text", &text, cause));
        }
        result
    }

    /// Returns the reference, the payee and the amount, if `get_cell` could give another row.
    fn match_cells<'a>(
        &self,
        row: &SheetRow,
        first_column: Option<usize>,
        get_cell: impl Fn(usize) -> &'a str,
    ) -> Option<(Evidence, [&'a str; 3])> {
        let (reference, amount) = (get_cell(self.reference_column), get_cell(self.amount_column));
        if !has_digit(amount) {
            return None;
        }
        // The first cell may start with the last cell of the row before it.
        let compare_column =
            |column| match compare_identifiers(row.get_cell(column), get_cell(column), column == 0)
            {
                // The row's own value may end with the second row's first cell.
                None if first_column == Some(column) && column != 0 => {
                    let own = row.get_cell(column);
                    let prefix = own.get(..get_cell(column).len())?;
                    compare_identifiers(prefix, get_cell(column), false)
                        .map(|_| Similarity::CharacterClasses)
                }
                similarity => similarity,
            };
        let reference_similarity = compare_column(self.reference_column)?;
        let payees =
            self.payee_columns.iter().filter_map(|&column| Some((compare_column(column)?, column)));
        let (payee_similarity, payee_column) = payees.max()?;
        let payee = get_cell(payee_column);
        let amount = match self.amount_column {
            0 => (amount.rsplit(|character: char| character.is_alphabetic() || character == '"'))
                .find(|part| has_digit(part))?,
            _ => amount,
        };
        let own_reference = row.get_cell(self.reference_column);
        let is_copy = (reference, payee) == (own_reference, row.get_cell(payee_column));
        let evidence = match (
            reference_similarity.min(payee_similarity),
            reference_similarity.max(payee_similarity),
        ) {
            _ if is_copy => return None,
            (_, Similarity::Letters) => return None,
            (Similarity::Letters, _) => Evidence::Weak,
            (_, Similarity::Pattern) => Evidence::Strong,
            _ if ends_with_next_identifier(own_reference, reference)
                || ends_with_next_identifier(row.get_cell(payee_column), payee) =>
            {
                Evidence::Medium
            }
            _ => Evidence::Weak,
        };
        Some((evidence, [reference, payee, amount]))
    }

    fn is_used_column(&self, column: usize) -> bool {
        [self.reference_column, self.amount_column].contains(&column)
            || self.payee_columns.contains(&column)
    }

    fn has_number_in_text_column(&self, row: &SheetRow, offset: usize) -> bool {
        let columns =
            self.payee_columns.iter().chain([&self.reference_column, &self.amount_column]);
        columns.map(|column| offset + column).any(|column| {
            let cell = row.get_cell(column);
            self.text_columns.get(column) == Some(&true)
                && has_digit(cell)
                && !cell.contains(char::is_alphabetic)
        })
    }

    /// Finds a row that was pasted into `cell`. Prose has commas too, so weak evidence is ignored.
    fn find_nested_candidate(&self, row: &SheetRow, cell: &str) -> Option<Candidate> {
        if cell.bytes().filter(|byte| DELIMITERS.contains(byte)).count() < 2 {
            return None;
        }
        DELIMITERS.into_iter().find_map(|delimiter| {
            let parts = split_line(&cell.replace(['\r', '\n'], " "), delimiter);
            (0..parts.len()).find_map(|offset| {
                let get_part =
                    |column| parts.get(offset + column).map_or("", |part: &String| trim_cell(part));
                let (evidence, values) = self.match_cells(row, None, get_part)?;
                let is_suspect = evidence == Evidence::Strong
                    || (evidence == Evidence::Medium && has_cents(values[2], self.decimals));
                is_suspect.then(|| Candidate::new(row, evidence, values))?
            })
        })
    }
}

impl OffsetCandidates {
    fn compare_lengths(&mut self, row: &SheetRow, own_lengths: [usize; 2], values: [&str; 3]) {
        let lengths = [values[0].len(), values[1].len()];
        if lengths != own_lengths || lengths.iter().sum::<usize>() < IDENTIFIER_DIGITS_MIN {
            self.other_lengths.insert(lengths);
            return;
        }
        self.equal_length_count += 1;
        if self.equal_length_candidates.len() < CANDIDATE_COUNT_MAX {
            self.equal_length_candidates.extend(Candidate::new(row, Evidence::Weak, values));
        }
    }

    /// Returns the candidates whose lengths fit their own row, and no other row of these columns.
    fn find_outliers(&self) -> impl Iterator<Item = &Candidate> {
        self.equal_length_candidates.iter().filter(|Candidate { values, .. }| {
            2 * self.equal_length_count <= self.row_count
                && !self.other_lengths.contains(&[values[0].len(), values[1].len()])
        })
    }
}

impl Candidate {
    fn new(row: &SheetRow, evidence: Evidence, values: [&str; 3]) -> Option<Self> {
        resembles_amount(values[2]).then(|| Self {
            line: row.line,
            evidence,
            values: values.map(String::from),
        })
    }
}

/// What two identifiers have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Similarity {
    /// Both have letters, but only one has digits.
    Letters,
    /// They agree in whether they have letters, and in whether they have digits.
    CharacterClasses,
    /// They are equal but for their digits and are not plain numbers, or both are email addresses.
    Pattern,
}

/// With `allows_prefix`, only the end of `other` has to resemble `own`.
fn compare_identifiers(own: &str, other: &str, allows_prefix: bool) -> Option<Similarity> {
    if own.is_empty() || other.is_empty() {
        // Rows may use different payee columns.
        return (!other.is_empty() && !other.contains(' ')).then_some(Similarity::Letters);
    }
    let is_number = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    if is_number(own) {
        let has_suffix = allows_prefix && other.ends_with(|last: char| last.is_ascii_digit());
        return (has_suffix || is_number(other)).then_some(Similarity::CharacterClasses);
    }
    let [mut own_pattern, mut other_pattern] =
        [own, other].map(|text| text.chars().rev().filter(|character| !character.is_ascii_digit()));
    let has_pattern = has_digit(own)
        && has_digit(other)
        && own_pattern.all(|character| other_pattern.next() == Some(character))
        && (allows_prefix || other_pattern.next().is_none());
    let has_letter = |text: &str| text.contains(char::is_alphabetic);
    if has_pattern || (own.contains('@') && other.contains('@')) {
        Some(Similarity::Pattern)
    } else if has_letter(own) != has_letter(other)
        || (other.contains(char::is_whitespace) && !own.contains(' ') && !allows_prefix)
    {
        None
    } else if has_digit(own) == has_digit(other) {
        Some(Similarity::CharacterClasses)
    } else {
        Some(Similarity::Letters)
    }
}

/// Returns the text before the trailing number of `identifier`, and that number.
fn split_number(identifier: &str) -> Option<(&str, u64)> {
    let prefix = identifier.trim_end_matches(|character: char| character.is_ascii_digit());
    Some((prefix, identifier[prefix.len()..].parse().ok()?))
}

/// Whether `other` ends with the identifier after `own`, such as `E-08` after `E-07`.
fn ends_with_next_identifier(own: &str, other: &str) -> bool {
    match (split_number(own), own.as_bytes()) {
        (Some((prefix, number)), _) => {
            let (next, width) = (u128::from(number) + 1, own.len() - prefix.len());
            other.ends_with(&format!("{prefix}{next:0width$}"))
        }
        (None, &[letter]) => other.as_bytes() == [letter + 1],
        (None, _) => false,
    }
}
