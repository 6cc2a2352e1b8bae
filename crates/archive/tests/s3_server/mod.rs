//! A MinIO server on loopback, from the program that `MINIO` names or from `PATH`.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bursa_archive::{Credentials, open_store_with};
use bursa_server::find_free_base_port;
use tempfile::TempDir;

const START_TIMEOUT: Duration = Duration::from_secs(60);

pub struct S3Server {
    directory: TempDir,
    address: SocketAddr,
    process: Option<Child>,
}

pub fn create_credentials() -> Credentials {
    Credentials {
        access_key_id: "test-key".into(),
        secret_access_key: "test-secret".into(),
        session_token: None,
    }
}

impl S3Server {
    pub fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir_all(directory.path().join("data/ledger")).unwrap();
        let address = (Ipv4Addr::LOCALHOST, find_free_base_port(1).unwrap()).into();
        let mut server = Self { directory, address, process: None };
        server.restart();
        server
    }

    pub fn get_url(&self) -> String {
        format!("s3://ledger/history?endpoint=http://{}", self.address)
    }

    pub fn restart(&mut self) {
        let credentials = create_credentials();
        let process = Command::new(env::var_os("MINIO").unwrap_or("minio".into()))
            .args(["server", "--quiet", "--address", &self.address.to_string(), "data"])
            .current_dir(self.directory.path())
            .env("HOME", self.directory.path())
            .env("MINIO_ROOT_USER", &credentials.access_key_id)
            .env("MINIO_ROOT_PASSWORD", &credentials.secret_access_key)
            // No console port, and no request for updates.
            .envs([("MINIO_BROWSER", "off"), ("MINIO_UPDATE", "off")])
            .stdout(Stdio::null())
            .spawn();
        self.process = Some(process.expect("MINIO or PATH names the minio program"));
        let store = open_store_with(&self.get_url().parse().unwrap(), Some(credentials)).unwrap();
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = store.replace("started", "yes".into()) {
            assert!(Instant::now() < deadline, "minio did not start: {error}");
            thread::sleep(Duration::from_millis(100));
        }
    }

    pub fn stop(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.stop();
    }
}
