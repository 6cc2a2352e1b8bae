//! `set-tls-names`.

use std::path::Path;

use bursa_server::{NodeProvisioner, TlsNames};
use serde_json::json;

use crate::context::Context;

pub async fn set_tls_names(
    context: &Context,
    data_directory: &Path,
    names: &[String],
) -> anyhow::Result<()> {
    let names = TlsNames::parse(names)?;
    let map = context.client.fetch_map().await?;
    let paths = NodeProvisioner::open(data_directory)?.set_tls_names(&map, names.clone())?;
    let json = json!({"tls_names": names.get_names(), "certificates": paths});
    Ok(context.print_result(&json, || {
        format!(
            "wrote {} certificates, such as {}. Copy each to its node's directory, where the \
             running node loads it.",
            paths.len(),
            paths[0].display()
        )
    })?)
}
