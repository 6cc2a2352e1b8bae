//! Replaces the cluster's CA in three steps. Any mix of the files of two consecutive steps works
//! together, so they may reach the nodes in any order. See journal/ca-rotation.md.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bursa_protocol::{ClusterMap, NodeId};
use serde::{Deserialize, Serialize};

use super::node_directory::{CERTIFICATE_FILE, KEY_FILE};
use super::provisioner::load_authority;
use super::*;
use crate::operator::OPERATOR_NODE;

/// Beside the CA key, until the rotation is complete.
pub(super) const ROTATION_FILE: &str = "ca-rotation.json";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RotationStep {
    /// Every `ca.pem` has both CAs, and every `node.key` both keys.
    TrustBoth,
    /// The nodes present certificates of the new CA.
    SwitchCertificates,
    /// The old CA and the old keys are gone.
    TrustNew,
}

pub struct CaRotation {
    data_directory: PathBuf,
    plan: Plan,
    _lock: DirectoryLock,
}

/// Has the text of every file, so that a repeated step writes the same.
#[derive(Serialize, Deserialize)]
struct Plan {
    step: RotationStep,
    ca_key_pem: String,
    /// The old and the new ones.
    nodes: BTreeMap<NodeId, [Credentials; 2]>,
    /// Clients verify the new certificates with a root that they trust already, or use no TLS.
    keeps_client_trust: bool,
}

impl CaRotation {
    pub fn is_unfinished(lock: &DirectoryLock) -> bool {
        lock.path.join(ROTATION_FILE).exists()
    }

    pub fn resume(lock: DirectoryLock) -> anyhow::Result<Self> {
        let path = lock.path.join(ROTATION_FILE);
        let plan = serde_json::from_str(&read_text(&path)?)
            .with_context(|| format!("{} is invalid", path.display()))?;
        Ok(Self { data_directory: lock.path.clone(), plan, _lock: lock })
    }

    /// `company_files` are the paths of a CA's certificate chain and of its key. Without them, the new CA
    /// signs itself. `map` must have been read under `lock`.
    pub fn begin(
        lock: DirectoryLock,
        map: &ClusterMap,
        company_files: Option<(&Path, &Path)>,
    ) -> anyhow::Result<Self> {
        let data_directory = &lock.path;
        require_no_rotation(data_directory)?;
        let old = load_authority(data_directory)?;
        let new = match company_files {
            None => Authority::generate(map.cluster_id, old.tls_names.clone())?,
            Some((chain_path, key_path)) => {
                let (chain_pem, key_pem) = (read_text(chain_path)?, read_text(key_path)?);
                Authority::from_company(
                    map.cluster_id,
                    &chain_pem,
                    &key_pem,
                    old.tls_names.clone(),
                )?
            }
        };
        new.check_overlap(&old)?;
        // The later steps connect with such a certificate.
        new.issue_operator_credentials(OPERATOR_NODE)?;
        let (mut nodes, mut keeps_client_trust) = (BTreeMap::new(), true);
        for (node, info) in map.get_members() {
            let directory = NodeDirectory::load(&get_node_directory(data_directory, node))?;
            let credentials = new.issue_credentials(node, &info.host)?;
            keeps_client_trust &=
                !directory.settings.client_tls || old.get_root().der == new.get_root().der;
            let ca_certificate_pem = old.certificate_pem.clone();
            nodes.insert(
                node,
                [Credentials { ca_certificate_pem, ..directory.credentials }, credentials],
            );
        }
        let (step, ca_key_pem) = (RotationStep::TrustBoth, new.get_key_pem());
        let plan = Plan { step, ca_key_pem, nodes, keeps_client_trust };
        let rotation = Self { data_directory: data_directory.clone(), plan, _lock: lock };
        rotation.save_plan().map(|()| rotation)
    }

    pub fn get_step(&self) -> RotationStep {
        self.plan.step
    }

    /// Whether the new chain has the CA of `company_files`, which are as for [`Self::begin`].
    pub fn is_signed_by(&self, (chain_path, key_path): (&Path, &Path)) -> anyhow::Result<bool> {
        let (chain_pem, key_pem) = (read_text(chain_path)?, read_text(key_path)?);
        let given = Authority::from_pem(chain_pem, &key_pem, TlsNames::default())?;
        let [_, new] = self.plan.nodes.values().next().context("the rotation has no node")?;
        let chain = parse_certificates(CA_CERTIFICATE_FILE, &new.ca_certificate_pem)?;
        Ok(chain.iter().any(|certificate| certificate.der == given.get_certificate().der))
    }

    pub fn keeps_client_trust(&self) -> bool {
        self.plan.keeps_client_trust
    }

    /// Writes the files of the current step. Returns the digest that each node reports once it has loaded its own.
    pub fn write_files(&self) -> anyhow::Result<BTreeMap<NodeId, [u8; 32]>> {
        let (step, mut digests, mut ca_pem) = (self.plan.step, BTreeMap::new(), String::new());
        for (&node, [old, new]) in &self.plan.nodes {
            let join_files = |old: &str, new: &str| match step {
                RotationStep::TrustNew => new.into(),
                _ => format!("{}\n{new}", old.trim_end()),
            };
            let presented = if step == RotationStep::TrustBoth { old } else { new };
            let credentials = Credentials {
                ca_certificate_pem: join_files(&old.ca_certificate_pem, &new.ca_certificate_pem),
                certificate_pem: presented.certificate_pem.clone(),
                key_pem: join_files(&old.key_pem, &new.key_pem),
            };
            let directory = get_node_directory(&self.data_directory, node);
            // A node may have been removed since the first step. A member stays pending.
            if directory.exists() {
                for (name, text, mode) in [
                    (KEY_FILE, &credentials.key_pem, SECRET_MODE),
                    (CA_CERTIFICATE_FILE, &credentials.ca_certificate_pem, PUBLIC_MODE),
                    (CERTIFICATE_FILE, &credentials.certificate_pem, PUBLIC_MODE),
                ] {
                    replace_file(&directory.join(name), text, mode)?;
                }
                sync_directory(&directory)?;
            }
            digests.insert(node, credentials.compute_digest());
            ca_pem = credentials.ca_certificate_pem;
        }
        // All nodes trust the new CA by now, and `ca.pem` still has both.
        if step != RotationStep::TrustBoth {
            replace_file(
                &self.data_directory.join(CA_KEY_FILE),
                &self.plan.ca_key_pem,
                SECRET_MODE,
            )?;
        }
        replace_file(&self.data_directory.join(CA_CERTIFICATE_FILE), &ca_pem, PUBLIC_MODE)?;
        sync_directory(&self.data_directory).map(|()| digests)
    }

    /// Every node must have loaded the files of the current step. Returns `None` after the last.
    pub fn advance_step(mut self) -> anyhow::Result<Option<Self>> {
        self.plan.step = match self.plan.step {
            RotationStep::TrustBoth => RotationStep::SwitchCertificates,
            RotationStep::SwitchCertificates => RotationStep::TrustNew,
            RotationStep::TrustNew => {
                let path = self.data_directory.join(ROTATION_FILE);
                fs::remove_file(&path)
                    .with_context(|| format!("cannot remove {}", path.display()))?;
                return sync_directory(&self.data_directory).map(|()| None);
            }
        };
        self.save_plan().map(|()| Some(self))
    }

    fn save_plan(&self) -> anyhow::Result<()> {
        let path = self.data_directory.join(ROTATION_FILE);
        replace_file(&path, &serde_json::to_string(&self.plan)?, SECRET_MODE)?;
        sync_directory(&self.data_directory)
    }
}

pub(super) fn require_no_rotation(data_directory: &Path) -> anyhow::Result<()> {
    ensure!(
        !data_directory.join(ROTATION_FILE).exists(),
        "the CA is being replaced; finish that first with `bursa cluster rotate-ca`"
    );
    Ok(())
}
