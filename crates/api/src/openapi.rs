//! The parts of the OpenAPI document that all handlers have in common.

#[cfg(test)]
mod reference;

use serde_json::{Value, json};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Info, OpenApi, Ref, RefOr, ResponseBuilder};
use utoipa::{PartialSchema, ToSchema};

use crate::Problem;
use crate::problem::PROBLEM_MEDIA_TYPE;
use crate::schemas::create_schemas;

/// Adds the metadata, the security scheme, the error responses and the bounds of integers.
pub(crate) fn complete_document(mut document: OpenApi) -> Value {
    document.info = Info::new("Bursa", env!("CARGO_PKG_VERSION"));
    document.info.description = Some(
        "A sharded payment ledger. Any node answers any request. A query parameter or a body \
         field that an operation does not declare is refused with status 400. A write \
         that lacks its version parameter gets 428, with the value in `current_version`."
            .into(),
    );

    let components = document.components.get_or_insert_default();
    components.schemas.insert(Problem::name().into(), Problem::schema());
    components
        .add_security_scheme("token", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));

    let paths = document.paths.paths.values_mut();
    for operation in paths
        .flat_map(|path| [&mut path.get, &mut path.put, &mut path.post, &mut path.delete])
        .flatten()
    {
        for (status, description) in [
            ("4XX", "The request was refused and changed nothing."),
            ("503", "No answer in time. The request may have taken effect, and is safe to resend."),
        ] {
            let content = Content::new(Some(Ref::from_schema_name(Problem::name())));
            let response = ResponseBuilder::new()
                .description(description)
                .content(PROBLEM_MEDIA_TYPE, content);
            operation.responses.responses.insert(status.into(), RefOr::T(response.build()));
        }
    }

    let mut document = json!(document);
    for (name, schema) in create_schemas() {
        document["components"]["schemas"][name] = schema;
    }
    document["components"]["schemas"]["Token"]["not"] =
        json!({"required": ["accounts"], "properties": {"scope": {"enum": ["admin", "metrics"]}}});
    // utoipa makes an optional body nullable too.
    let capture = &mut document["paths"]["/v1/accounts/{id}/holds/{uuid}/capture"]["post"];
    capture["requestBody"]["content"]["application/json"]["schema"] =
        json!(Ref::from_schema_name("Capture"));
    add_integer_bounds(&mut document);
    document
}

/// Validators ignore an integer's `format`, so its range is stated too. The format that utoipa
/// writes as `u-int32` is registered as `uint32`.
fn add_integer_bounds(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(add_integer_bounds),
        Value::Object(fields) => {
            let format = fields.get("format").and_then(Value::as_str);
            if let Some(bit_count) = format.and_then(|format| format.strip_prefix("u-int")) {
                let bit_count: u32 = bit_count.parse().expect("the format is u-int8 to u-int64");
                fields.insert("format".into(), json!(format!("uint{bit_count}")));
                fields.entry("minimum").or_insert(json!(0));
                fields.entry("maximum").or_insert(json!(u64::MAX >> (64 - bit_count)));
            }
            fields.values_mut().for_each(add_integer_bounds);
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::routes::create_routes;

    #[test]
    fn every_schema_reference_resolves() {
        let document = complete_document(create_routes().into_openapi());
        let text = document.to_string();
        let references: Vec<_> = text.split(r##""$ref":"#"##).skip(1).collect();
        assert!(!references.is_empty());
        for reference in references {
            let pointer = reference.split('"').next().unwrap();
            assert!(document.pointer(pointer).is_some(), "{pointer} is not defined");
        }
    }

    #[test]
    fn every_response_has_a_description() {
        let document = complete_document(create_routes().into_openapi());
        for (path, operations) in document["paths"].as_object().unwrap() {
            for operation in operations.as_object().unwrap().values() {
                for (status, response) in operation["responses"].as_object().unwrap() {
                    assert!(response["description"].is_string(), "response {status} of {path}");
                }
            }
        }
    }
}
