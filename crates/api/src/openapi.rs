//! The parts of the OpenAPI document that all handlers have in common.

use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Info, OpenApi, Ref, RefOr, ResponseBuilder};
use utoipa::{PartialSchema, ToSchema};

use crate::Problem;
use crate::problem::PROBLEM_MEDIA_TYPE;

/// Adds the metadata, the security scheme and the error responses, and returns the JSON text.
pub(crate) fn complete_document(mut document: OpenApi) -> String {
    document.info = Info::new("Bursa", env!("CARGO_PKG_VERSION"));
    document.info.description =
        Some("A sharded payment ledger. Any node answers any request.".into());

    let components = document.components.get_or_insert_default();
    components.schemas.insert(Problem::name().into(), Problem::schema());
    components
        .add_security_scheme("token", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));

    let paths = document.paths.paths.values_mut();
    for operation in
        paths.flat_map(|path| [&mut path.get, &mut path.post, &mut path.delete]).flatten()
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
    document.to_json().expect("the document has only string keys")
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;
    use crate::routes::create_routes;

    #[test]
    fn every_schema_reference_resolves() {
        let text = complete_document(create_routes().into_openapi());
        let document: Value = serde_json::from_str(&text).unwrap();
        let references: Vec<_> = text.split(r##""$ref":"#"##).skip(1).collect();
        assert!(!references.is_empty());
        for reference in references {
            let pointer = reference.split('"').next().unwrap();
            assert!(document.pointer(pointer).is_some(), "{pointer} is not defined");
        }
    }
}
