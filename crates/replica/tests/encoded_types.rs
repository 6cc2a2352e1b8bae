//! Requires that no type which cluster version 8 stores or sends has changed. New types, variants at
//! the end of an enum and new operations pass. See docs/architecture.md.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{Delimiter, TokenStream, TokenTree};

const CRATES: [&str; 4] = ["protocol", "ledger", "storage", "replica"];
const ENCODING_TRAITS: [&str; 4] = ["Serialize", "Deserialize", "FromBytes", "IntoBytes"];

fn get_crate_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(path)
}

fn is_symbol(token: &TokenTree, symbol: char) -> bool {
    matches!(token, TokenTree::Punct(it) if it.as_char() == symbol)
}

fn get_children(token: &TokenTree) -> Vec<TokenTree> {
    match token {
        TokenTree::Group(group) => group.stream().into_iter().collect(),
        _ => Vec::new(),
    }
}

/// Omits what no encoding depends on: visibility, most attributes, skipped fields and a trailing comma.
fn format_tokens(mut tokens: &[TokenTree]) -> String {
    let mut text = String::new();
    while let [token, rest @ ..] = tokens {
        tokens = rest;
        let next_text =
            rest.first().map(|next| next.to_string().replace(' ', "")).unwrap_or_default();
        let is_word = |character: char| character.is_alphanumeric() || character == '_';
        match token {
            _ if next_text == "[serde(skip)]" => {
                tokens = rest.splitn(2, |token| is_symbol(token, ',')).nth(1).unwrap_or_default();
            }
            _ if is_symbol(token, '#')
                && !next_text.starts_with("[serde")
                && !next_text.starts_with("[repr") =>
            {
                tokens = &rest[1..];
            }
            _ if is_symbol(token, ',') => text += ", ",
            TokenTree::Ident(name) if name == "pub" => {
                tokens = &rest[usize::from(["(crate)", "(super)"].contains(&&*next_text))..];
            }
            TokenTree::Group(group) => {
                let (open, close) = match group.delimiter() {
                    Delimiter::Brace => ('{', '}'),
                    Delimiter::Bracket => ('[', ']'),
                    _ => ('(', ')'),
                };
                text += &format!("{open}{}{close}", format_tokens(&get_children(token)));
            }
            _ if text.ends_with(is_word) && token.to_string().starts_with(is_word) => {
                text += &format!(" {token}");
            }
            _ => text += &token.to_string(),
        }
    }
    text.trim_end_matches(", ").into()
}

/// Adds a line for each encoded struct, each variant of an encoded enum, and each operation.
fn describe_items(tokens: &[TokenTree], lines: &mut BTreeSet<String>) {
    let ends_item = |token: &TokenTree| {
        is_symbol(token, ';')
            || matches!(token, TokenTree::Group(group) if group.delimiter() == Delimiter::Brace)
    };
    for item in tokens.split_inclusive(ends_item) {
        let texts = Vec::from_iter(item.iter().map(|token| token.to_string().replace(' ', "")));
        let has_text = |expected: &str| texts.iter().any(|text| text == expected);
        let is_encoded = (texts.iter().filter(|text| text.starts_with("[derive(")))
            .any(|text| ENCODING_TRAITS.iter().any(|name| text.contains(name)));
        let (last, head) = item.split_last().expect("no slice is empty");
        let body = get_children(last);
        if has_text("[cfg(test)]") || has_text("macro_rules") {
            continue;
        } else if is_encoded && has_text("enum") {
            let variants = body.split(|token| is_symbol(token, ',')).filter(|it| !it.is_empty());
            lines.extend(variants.enumerate().map(|(index, variant)| {
                format!("{} {index:02}: {}", format_tokens(head), format_tokens(variant))
            }));
        } else if is_encoded {
            lines.insert(format_tokens(item));
        } else if has_text("define_operations") {
            for section in body.iter().map(get_children) {
                let mut rest = &section[..];
                while let Some(index) = rest.iter().position(|token| is_symbol(token, '=')) {
                    lines.insert(format!("operation {}", format_tokens(&rest[..index + 2])));
                    rest = &rest[index + 3..];
                }
            }
        } else {
            describe_items(&body, lines);
        }
    }
}

fn describe_source(source: &str) -> BTreeSet<String> {
    let mut lines = BTreeSet::new();
    describe_items(&Vec::from_iter(source.parse::<TokenStream>().unwrap()), &mut lines);
    lines
}

fn describe_path(path: &Path) -> BTreeSet<String> {
    match path.extension() {
        _ if path.is_dir() => (fs::read_dir(path).unwrap())
            .flat_map(|entry| describe_path(&entry.unwrap().path()))
            .collect(),
        Some(extension) if extension == "rs" && !path.ends_with("tests.rs") => {
            describe_source(&fs::read_to_string(path).unwrap())
        }
        _ => BTreeSet::new(),
    }
}

#[test]
fn the_types_of_version_8_are_unchanged() {
    let lines = BTreeSet::from_iter(CRATES.iter().flat_map(|name| {
        let lines = describe_path(&get_crate_path(&format!("../{name}/src")));
        lines.into_iter().map(move |line| format!("{name}: {line}\n"))
    }));
    let path = get_crate_path("tests/version-8-types.txt");
    if std::env::var_os("BURSA_RECORD_FORMATS").is_some() {
        assert!(!path.exists(), "the record of a released version is final");
        fs::write(&path, String::from_iter(lines.clone())).unwrap();
    }
    let recorded = fs::read_to_string(path).unwrap();
    let missing =
        String::from_iter(recorded.split_inclusive('\n').filter(|&it| !lines.contains(it)));
    assert!(
        missing.is_empty(),
        "These have changed, which older binaries cannot decode. Add a type or a last variant \
         instead (docs/architecture.md). After a mere rename, edit tests/version-8-types.txt.\n{missing}"
    );
}

#[test]
fn only_a_change_of_an_existing_encoding_removes_a_line() {
    let describe = |fields: &str, variants: &str, tag: u32| {
        describe_source(&format!(
            "#[derive(Serialize)] pub struct A {{ {fields} }}
             fn f() {{ #[derive(Deserialize)] enum B {{ {variants} }} }}
             define_operations! {{ shard {{ C {{ id: u64 }} = {tag} {{ is_write: true, }} }} }}"
        ))
    };
    let recorded = describe("x: u8", "X, Y(u8)", 1);
    assert_eq!(recorded.len(), 4, "{recorded:?}");
    assert!(recorded.is_subset(&describe(
        "/** Text. */ pub(crate) x: u8, #[serde(skip)] y: u8,",
        "X, Y(u8), Z",
        1
    )));
    for changed in [
        describe("x: u8, y: u8", "X, Y(u8)", 1),
        describe("#[serde(skip)] x: u8", "X, Y(u8)", 1),
        describe("x: u8", "Z, X, Y(u8)", 1),
        describe("x: u8", "X, Y(u16)", 1),
        describe("x: u8", "X, Y(u8)", 2),
    ] {
        assert!(!recorded.is_subset(&changed), "{changed:?}");
    }
}
