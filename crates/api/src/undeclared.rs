//! Refuses the input that a route does not declare in the OpenAPI document.
//!
//! A handler without a query or body extractor would otherwise ignore that input, and answer
//! another question than the caller asked.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use http_body::Body as _;
use serde::Deserialize;
use serde_json::Value;

use crate::budget::get_memory;
use crate::extract::{parse_body, parse_query, read_body};
use crate::{Gateway, Problem};

/// By path template and method.
pub(crate) struct Declarations(HashMap<String, HashMap<Method, Declaration>>);

struct Declaration {
    query_names: Vec<String>,
    has_body: bool,
    needs_token: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoFields {}

impl Declarations {
    pub fn new(document: &Value) -> Self {
        let get_entries =
            |value: &Value| value.as_object().cloned().unwrap_or_default().into_iter();
        let paths = get_entries(&document["paths"]).map(|(path, operations)| {
            let operations = get_entries(&operations).map(|(method, operation)| {
                let method = method.to_uppercase().parse().expect("a path has only operations");
                (method, Declaration::new(&operation))
            });
            (path, operations.collect())
        });
        Self(paths.collect())
    }

    fn find_declaration(&self, request: &Request) -> Option<&Declaration> {
        let path = request.extensions().get::<MatchedPath>()?;
        let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
        self.0.get(path.as_str())?.get(method)
    }
}

impl Declaration {
    fn new(operation: &Value) -> Self {
        let parameters = operation["parameters"].as_array().into_iter().flatten();
        Self {
            query_names: parameters
                .filter(|parameter| parameter["in"] == "query")
                .filter_map(|parameter| parameter["name"].as_str().map(String::from))
                .collect(),
            has_body: operation.get("requestBody").is_some(),
            needs_token: operation.get("security").is_some(),
        }
    }

    fn check_query(&self, query: &str) -> Result<(), Problem> {
        let Some((name, _)) = parse_query(query)?
            .find(|(name, _)| !self.query_names.iter().any(|declared| declared == name))
        else {
            return Ok(());
        };
        let field = if name.is_empty() { "query" } else { &name };
        Err(match self.query_names.join(", ").as_str() {
            "" => Problem::invalid(field, "unknown parameter; this route takes none"),
            names => {
                Problem::invalid(field, format!("unknown parameter; this route takes {names}"))
            }
        })
    }
}

pub(crate) async fn refuse_undeclared_input(
    State((gateway, declarations)): State<(Gateway, Arc<Declarations>)>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let Some(declaration) = declarations.find_declaration(&request) else {
        return Ok(next.run(request).await);
    };
    let query_result = declaration.check_query(request.uri().query().unwrap_or_default());
    let has_undeclared_body = !declaration.has_body && !request.body().is_end_stream();
    if declaration.needs_token && (query_result.is_err() || has_undeclared_body) {
        gateway.authenticator.authenticate(request.headers()).await?;
    }
    query_result?;
    if has_undeclared_body && !declaration.needs_token {
        // Nothing is read for an anonymous client, and a body of unknown length may be empty.
        if request.body().size_hint().lower() > 0 {
            return Err(Problem::invalid("body", "this route takes none"));
        }
    } else if has_undeclared_body {
        // Many HTTP clients send `{}` with every POST.
        let memory = get_memory(request.extensions());
        let (body, _reservation) =
            read_body(std::mem::replace(request.body_mut(), Body::empty()), &memory).await?;
        if !body.is_empty() {
            parse_body::<NoFields>(&body)?;
        }
    }
    Ok(next.run(request).await)
}
