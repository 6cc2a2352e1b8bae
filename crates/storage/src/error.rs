use std::fmt::Display;
use std::io;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("file {file} is damaged: {detail}")]
    Damaged { file: String, detail: String },
    #[error(
        "file {file} has format {version}, which this build does not read; a later version may have written it"
    )]
    UnsupportedVersion { file: String, version: u32 },
    #[error(transparent)]
    ClusterVersion(#[from] bursa_protocol::UnsupportedVersion),
    /// The call needs the archive, and its view has none.
    #[error("this part of the history is in the archive, which is not available")]
    Archived,
    #[error("the object store is not available: {0}")]
    StoreUnavailable(io::Error),
    #[error("object {object} is damaged: {detail}")]
    DamagedObject { object: String, detail: String },
}

impl StorageError {
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io(error) if matches!(error.kind(), StorageFull | QuotaExceeded))
    }

    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::NotFound)
    }

    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. })
    }

    pub fn is_object_damage(&self) -> bool {
        matches!(self, Self::DamagedObject { .. })
    }

    pub fn is_archived(&self) -> bool {
        matches!(self, Self::Archived)
    }

    pub fn damaged_object(object: &str, detail: impl Display) -> Self {
        Self::DamagedObject { object: object.to_owned(), detail: detail.to_string() }
    }

    /// Classifies an error from reading `object`, which must exist.
    pub(crate) fn from_object_error(object: &str, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::damaged_object(object, "the object is missing"),
            io::ErrorKind::InvalidData => {
                Self::damaged_object(object, format_args!("the store cannot read it: {error}"))
            }
            _ => Self::StoreUnavailable(error),
        }
    }

    pub(crate) fn damaged(file: &str, detail: impl Display) -> Self {
        Self::Damaged { file: file.to_owned(), detail: detail.to_string() }
    }

    /// Classifies an error from reading `file`, which must exist and hold the requested range.
    pub(crate) fn from_required_read(file: &str, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::damaged(file, "the file is missing"),
            io::ErrorKind::UnexpectedEof => Self::damaged(file, "the file is truncated"),
            io::ErrorKind::InvalidData => Self::damaged(file, error),
            _ => Self::Io(error),
        }
    }

    pub(crate) fn check_version(file: &str, version: u32, newest: u32) -> Result<(), Self> {
        if !(1..=newest).contains(&version) {
            return Err(Self::UnsupportedVersion { file: file.to_owned(), version });
        }
        Ok(())
    }
}

/// `io::Error::downcast` recovers the variants other than `Io`.
impl From<StorageError> for io::Error {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Io(error) => error,
            error => Self::new(io::ErrorKind::InvalidData, error),
        }
    }
}
