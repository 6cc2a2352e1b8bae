//! Renders the OpenAPI document as `docs/reference/api.md`, and tests that the page is current.

use serde_json::Value;

use super::complete_document;
use crate::routes::create_routes;

const INTRODUCTION: &str = "\
# HTTP API reference

This page is generated from the OpenAPI document, which every node serves at `/openapi.json`.
[Concepts](../concepts.md) explains ids, outcomes and errors. Send the token as
`Authorization: Bearer TOKEN`. Any node answers any request, and refuses an undeclared query
parameter or body field with status 400. A write that lacks its
[version](../concepts.md#delayed-requests) gets 428.

Every route can also answer with a [Problem](#problem): with a 4XX status if it refused the request,
or with 503 if the request may have taken effect and is safe to resend.
";

#[test]
fn reference_page_is_current() {
    let page = render_page(&complete_document(create_routes().into_openapi()));
    expect_test::expect_file!["../../../../docs/reference/api.md"].assert_eq(&page);
}

fn render_page(document: &Value) -> String {
    let mut routes: Vec<_> = get_entries(&document["paths"])
        .flat_map(|(path, methods)| {
            get_entries(methods).map(move |(method, operation)| {
                (
                    get_text(&operation["tags"][0]),
                    format!("{} {path}", method.to_uppercase()),
                    operation,
                )
            })
        })
        .collect();
    routes.sort_by_key(|&(tag, ..)| tag);

    let mut sections = vec![INTRODUCTION.trim_end().to_owned()];
    for group in routes.chunk_by(|left, right| left.0 == right.0) {
        sections.push(format!("## Routes: {}", group[0].0));
        for (_, route, operation) in group {
            sections.push(format!("### `{route}`"));
            sections.extend(render_operation(operation));
        }
    }
    sections.push("## Schemas".into());
    for (name, schema) in get_entries(&document["components"]["schemas"]) {
        sections.extend([format!("### {name}"), get_description(schema)]);
        let mut fields = Vec::new();
        collect_fields(schema, 0, &mut fields);
        sections.push(if fields.is_empty() { render_type(schema) } else { fields.join("\n") });
    }
    sections.retain(|section| !section.is_empty());
    sections.join("\n\n") + "\n"
}

fn render_operation(operation: &Value) -> [String; 2] {
    let summary = format!("{}. {}", get_text(&operation["summary"]), get_description(operation));
    let scopes: Vec<_> = get_items(&operation["security"])
        .map(|it| it["token"][0].as_str().map_or("any".into(), |scope| format!("`{scope}`")))
        .collect();
    let mut lines = vec![match &scopes[..] {
        [] => "- Needs no token.".to_owned(),
        scopes => format!("- Scope: {}.", scopes.join(" or ")),
    }];
    for parameter in get_items(&operation["parameters"]) {
        let label =
            format!("`{}` in the {}", get_text(&parameter["name"]), get_text(&parameter["in"]));
        let is_required = parameter["required"] == true;
        lines.push(render_field(&label, &parameter["schema"], is_required, parameter));
    }
    if let Some(body) = operation.get("requestBody") {
        lines.push(format!("- Body: {}.", render_content(body)));
    }
    let responses = get_entries(&operation["responses"]);
    for (status, response) in responses.filter(|(status, _)| !["4XX", "503"].contains(status)) {
        let content = render_content(response);
        let content = if content.is_empty() { content } else { format!(" ({content})") };
        lines.push(format!("- Status {status}{content}: {}", get_description(response)));
    }
    [summary.trim_end().to_owned(), lines.join("\n")]
}

fn render_content(message: &Value) -> String {
    let render = |(media_type, content): (&str, &Value)| match media_type {
        "application/json" | "application/problem+json" => render_type(&content["schema"]),
        _ => format!("`{media_type}`"),
    };
    get_entries(&message["content"]).map(render).collect::<Vec<_>>().join(" or ")
}

/// Appends a list item per field of `schema`, with those of anonymous objects indented.
fn collect_fields(schema: &Value, depth: usize, lines: &mut Vec<String>) {
    let indent = "  ".repeat(depth);
    for part in get_items(&schema["allOf"]) {
        if part.get("$ref").is_some() {
            lines.push(format!("{indent}- Every field of {}.", render_type(part)));
        }
        collect_fields(part, depth, lines);
    }
    for variant in get_items(&schema["oneOf"]).filter(|it| it.get("properties").is_some()) {
        lines.push(format!("{indent}- One of the forms:"));
        collect_fields(variant, depth + 1, lines);
    }
    for (name, field) in get_entries(&schema["properties"]) {
        let is_required = get_items(&schema["required"]).any(|it| it == name);
        lines.push(indent.clone() + &render_field(&format!("`{name}`"), field, is_required, field));
        collect_fields(field.get("items").unwrap_or(field), depth + 1, lines);
    }
}

fn render_field(label: &str, schema: &Value, is_required: bool, described: &Value) -> String {
    let presence = if is_required { "" } else { ", optional" };
    let line =
        format!("- {label} ({}{presence}). {}", render_type(schema), get_description(described));
    line.trim_end().to_owned()
}

fn render_type(schema: &Value) -> String {
    if let Some(name) = schema["$ref"].as_str().and_then(|it| it.rsplit('/').next()) {
        return format!("[{name}](#{})", name.to_lowercase());
    }
    let mut variants: Vec<_> =
        get_items(&schema["oneOf"]).chain(get_items(&schema["anyOf"])).map(render_type).collect();
    variants.extend(get_items(&schema["enum"]).map(|it| format!("`{it}`")));
    if variants.is_empty() {
        let names = schema["type"].as_str().into_iter();
        let names = names.chain(get_items(&schema["type"]).map(get_text));
        variants.extend(names.map(|name| render_basic_type(name, schema)));
    }
    if variants.is_empty() { "object".into() } else { variants.join(" or ") }
}

fn render_basic_type(name: &str, schema: &Value) -> String {
    let render_maximum = |key: &str, unit: &str| {
        schema.get(key).map_or(String::new(), |maximum| format!(" of at most {maximum}{unit}"))
    };
    match (name, schema["format"].as_str()) {
        ("null", _) => name.into(),
        ("array", _) => {
            let count = schema.get("maxItems").map_or(String::new(), |it| format!("at most {it} "));
            format!("array of {count}{}", render_type(&schema["items"]))
        }
        ("string", None) => format!("string{}", render_maximum("maxLength", " characters")),
        ("integer", _) if schema["maximum"].as_u64().is_some_and(|it| it < u32::MAX.into()) => {
            format!("integer{}", render_maximum("maximum", ""))
        }
        (_, format) => format.unwrap_or(name).into(),
    }
}

/// utoipa puts the description of an optional reference in its variant.
fn get_description(value: &Value) -> String {
    let mut candidates = [value].into_iter().chain(get_items(&value["oneOf"]));
    candidates
        .find_map(|it| it["description"].as_str())
        .unwrap_or_default()
        .split_whitespace()
        .collect::<Vec<_>>()
        .join(" ")
}

fn get_text(value: &Value) -> &str {
    value.as_str().expect("the value is a string")
}

fn get_items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn get_entries(value: &Value) -> impl Iterator<Item = (&str, &Value)> {
    value.as_object().into_iter().flatten().map(|(key, value)| (key.as_str(), value))
}
