//! `set-tls-names`.

use std::path::Path;

use bursa_server::{NodeProvisioner, TlsNames};
use serde_json::json;

use super::Refusal;
use crate::context::ClientOptions;
use crate::exit::Exit;

pub async fn set_tls_names(
    options: &ClientOptions,
    data_directory: &Path,
    names: &[String],
) -> anyhow::Result<Exit> {
    let names = TlsNames::parse(names)?;
    let provisioner = NodeProvisioner::open(data_directory)?;
    let context = options.connect().await?;
    let map = context.client.fetch_map().await?;
    let certificates = provisioner.reissue_certificates(&map, names.clone());
    let paths = certificates.map_err(Refusal::from_error)?.write_files()?;
    let json = json!({"tls_names": names.get_names(), "certificates": paths});
    context.print_result(&json, || {
        format!(
            "wrote {} certificates, such as {}. Copy each to its node's directory, where the \
             running node loads it.",
            paths.len(),
            paths[0].display()
        )
    })?;
    Ok(Exit::Done)
}
