//! Requires that the crate's top-level modules import each other without a circle. Test code is exempt.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use proc_macro2::{Delimiter, TokenStream, TokenTree};

/// The source text of each file, by its module path. That of `lib.rs` is empty.
type ReadModule<'a> = &'a dyn Fn(&[String]) -> String;

/// By top-level module, the names that it takes from the crate's root.
type Imports = BTreeMap<String, BTreeSet<String>>;

fn is_word(token: Option<&TokenTree>, word: &str) -> bool {
    matches!(token, Some(TokenTree::Ident(name)) if name == word)
}

fn is_symbol(token: Option<&TokenTree>, symbol: char) -> bool {
    matches!(token, Some(TokenTree::Punct(it)) if it.as_char() == symbol)
}

fn is_item_end(token: &TokenTree) -> bool {
    is_symbol(Some(token), ';')
        || matches!(token, TokenTree::Group(group) if group.delimiter() == Delimiter::Brace)
}

fn remove_test_items(stream: TokenStream) -> Vec<TokenTree> {
    let (mut input, mut tokens) = (stream.into_iter(), Vec::new());
    while let Some(token) = input.next() {
        match token.to_string().replace(' ', "") == "[cfg(test)]" {
            true => drop(input.find(is_item_end)),
            false => tokens.push(token),
        }
    }
    tokens
}

/// Returns the first name of each path in `token`, which follows a `::`.
fn list_first_names(token: &TokenTree) -> Vec<String> {
    let TokenTree::Group(group) = token else { return vec![token.to_string()] };
    let tokens = Vec::from_iter(group.stream());
    let paths = tokens.split(|token| is_symbol(Some(token), ','));
    paths.filter_map(|path| path.first()).flat_map(list_first_names).collect()
}

fn collect_imports(stream: TokenStream, path: &[String], read: ReadModule, imports: &mut Imports) {
    let (tokens, mut super_count) = (remove_test_items(stream), 0);
    let mut rest = &tokens[..];
    while let Some(token) = rest.first() {
        if is_word(Some(token), "mod") {
            let child = [path, &[rest[1].to_string()]].concat();
            let body = match &rest[2] {
                TokenTree::Group(group) => group.stream(),
                _ => read(&child).parse().unwrap(),
            };
            collect_imports(body, &child, read, imports);
            rest = &rest[2..];
        } else if let TokenTree::Group(group) = token {
            collect_imports(group.stream(), path, read, imports);
        } else if matches!(token, TokenTree::Ident(_)) {
            super_count = if is_word(Some(token), "super") { super_count + 1 } else { 0 };
            let is_root = is_word(Some(token), "crate") || super_count == path.len();
            if let Some(module) = path.first().filter(|_| is_root && is_symbol(rest.get(1), ':')) {
                imports.entry(module.clone()).or_default().extend(list_first_names(&rest[3]));
            }
        }
        rest = &rest[1..];
    }
}

/// Returns the module of each name that `lib.rs` imports or re-exports.
fn list_root_aliases(root: TokenStream) -> BTreeMap<String, String> {
    let (tokens, mut aliases) = (remove_test_items(root), BTreeMap::new());
    for item in tokens.split(|token| is_symbol(Some(token), ';')) {
        let path = item.iter().skip_while(|token| !is_word(Some(token), "use")).skip(1);
        let text = TokenStream::from_iter(path.cloned()).to_string();
        assert!(!text.contains('*'), "the glob import `{text}` hides which names it exports");
        let mut names = text
            .split(|it: char| !it.is_alphanumeric() && it != '_')
            .filter(|name| !["", "self", "crate"].contains(name));
        if let Some(module) = names.next() {
            aliases.extend(names.map(|name| (name.to_owned(), module.to_owned())));
        }
    }
    aliases
}

/// Returns the modules of one circle, with the first one repeated at the end.
fn find_circle(read: ReadModule) -> Option<Vec<String>> {
    let root: TokenStream = read(&[]).parse().unwrap();
    let (aliases, mut imports) = (list_root_aliases(root.clone()), Imports::new());
    collect_imports(root, &[], read, &mut imports);
    assert!(!imports.is_empty(), "no import was found");
    for (module, names) in &mut imports {
        assert!(!names.contains("*"), "{module} has a glob import of the crate's root");
        *names = names.iter().map(|name| aliases.get(name).unwrap_or(name).clone()).collect();
        names.remove(module);
    }
    // What remains after this imports something else that remains.
    while let Some(leaf) = imports
        .iter()
        .find(|(_, names)| !names.iter().any(|name| imports.contains_key(name)))
        .map(|(module, _)| module.clone())
    {
        imports.remove(&leaf);
    }
    let mut chain = vec![imports.keys().next()?.clone()];
    loop {
        let next = imports[chain.last()?].iter().find(|name| imports.contains_key(*name))?;
        let start = chain.iter().position(|module| module == next);
        chain.push(next.clone());
        if let Some(start) = start {
            return Some(chain.split_off(start));
        }
    }
}

#[test]
fn the_top_level_modules_have_no_import_circle() {
    let read_module = |path: &[String]| {
        let name = if path.is_empty() { "lib".to_owned() } else { path.join("/") };
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(name);
        std::fs::read_to_string(file.with_extension("rs"))
            .or_else(|_| std::fs::read_to_string(file.join("mod.rs")))
            .unwrap()
    };
    assert_eq!(find_circle(&read_module).map(|circle| circle.join(" -> ")), None);
}

#[test]
fn every_form_of_import_closes_a_circle() {
    let has_circle = |source: &str| {
        let read_module = |path: &[String]| match path.join("/").as_str() {
            "" => "mod high; mod low; pub use high::{Original as Alias, Public};".to_owned(),
            "high" => "use crate::low::Item;".to_owned(),
            "low" => "mod child; use crate::external::Item;".to_owned(),
            _ => source.to_owned(),
        };
        find_circle(&read_module).is_some()
    };
    for source in [
        "use crate::high::Item;",
        "use crate::{low::Item, high::{Item, Other}};",
        "use crate::Public;",
        "use crate::{Alias};",
        "use super::super::high::Item;",
        "mod inline { use super::super::super::Public; }",
        "fn run() { println!(\"{}\", crate::high::get_value()); }",
        "#[cfg(test)] mod tests; use crate::high;",
    ] {
        assert!(has_circle(source), "{source}");
    }
    for source in [
        "use crate::low::high;",
        "use super::high; pub(crate) struct Item;",
        "/// See [`crate::high`].\nstruct Item;",
        "#[cfg(test)] mod tests { use crate::high::Item; }",
    ] {
        assert!(!has_circle(source), "{source}");
    }
}
