//! The part of the `protobuf-build` API that the build script of `raft-proto` calls, implemented
//! with a pure-Rust parser so that the build needs no `protoc`.

use std::path::{Path, PathBuf};
use std::{env, fs};

#[derive(Default)]
pub struct Builder {
    proto_directory: PathBuf,
}

impl Builder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn search_dir_for_protos(&mut self, directory: &str) -> &mut Self {
        self.proto_directory = directory.into();
        self
    }

    /// The parser embeds the only imported file, `rustproto.proto`.
    pub fn includes(&mut self, _directories: &[String]) -> &mut Self {
        self
    }

    pub fn include_google_protos(&mut self) -> &mut Self {
        self
    }

    pub fn generate(&self) {
        let output_directory = Path::new(&env::var_os("OUT_DIR").unwrap()).join("protos");
        fs::create_dir_all(&output_directory).unwrap();
        protobuf_codegen_pure::Codegen::new()
            .out_dir(&output_directory)
            .include(&self.proto_directory)
            .input(self.proto_directory.join("eraftpb.proto"))
            .run()
            .unwrap();
        fs::write(output_directory.join("mod.rs"), "pub mod eraftpb;\n").unwrap();
    }
}
