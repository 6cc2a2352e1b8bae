mod s3_server;

use std::io::{ErrorKind, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::thread;

use bursa_archive::{StoreLocation, open_store, open_store_with};
use bursa_memory_storage::MemoryObjectStore;
use bursa_storage::{ObjectStore, StorageError, get_object, put_object};
use bytes::Bytes;

use self::s3_server::{S3Server, create_credentials};

fn open_bucket(url: &str) -> Arc<dyn ObjectStore> {
    open_store_with(&url.parse().unwrap(), Some(create_credentials())).unwrap()
}

/// Checks everything that the trait promises.
fn check_store(store: &dyn ObjectStore) {
    assert_eq!(store.get("a/b").unwrap_err().kind(), ErrorKind::NotFound);
    assert!(store.list("a").unwrap().is_empty());
    store.create("a/b", "first".into()).unwrap();
    assert_eq!(store.create("a/b", "second".into()).unwrap_err().kind(), ErrorKind::AlreadyExists);
    assert_eq!(store.get("a/b").unwrap(), "first");
    store.replace("a/b", "0123456789".into()).unwrap();
    let ranges = store.get_ranges(&[("a/b", 2..5), ("a/c", 0..1), ("a/b", 8..20)]);
    let ranges: Vec<_> =
        ranges.into_iter().map(|range| range.map_err(|error| error.kind())).collect();
    assert_eq!(ranges, [Ok("234".into()), Err(ErrorKind::NotFound), Ok(Bytes::from("89"))]);
    assert_eq!(store.get_ranges(&[("a/b", 10..20)]).remove(0).unwrap(), "");

    // Of concurrent moves of the archive, only one may create the record.
    for name in (0..20).map(|index| format!("races/{index}")) {
        let (name, contents) = (&name, ["0", "1", "2", "3", "4", "5", "6", "7"]);
        let results = thread::scope(|scope| {
            let writers = contents.map(|it| scope.spawn(move || store.create(name, it.into())));
            writers.map(|writer| writer.join().unwrap().map_err(|error| error.kind()))
        });
        let winner = store.get(name).unwrap();
        let expected =
            contents.map(|it| (winner == it).then_some(()).ok_or(ErrorKind::AlreadyExists));
        assert_eq!(results, expected);
    }

    // S3 lists 1,000 objects per response, and matches a prefix in the middle of a name too.
    let names: Vec<_> = (0..1010).map(|index| format!("many/{}/{index:04}", index / 500)).collect();
    thread::scope(|scope| {
        for names in names.chunks(64) {
            scope.spawn(|| names.iter().for_each(|name| store.create(name, "x".into()).unwrap()));
        }
    });
    store.create("many-more/0", "x".into()).unwrap();
    assert_eq!(store.list("many").unwrap(), names);

    let contents = Bytes::from(vec![7; 4 << 20]);
    let name = put_object(store, "c", contents.clone()).unwrap().get_object_name("c");
    store.replace(&name, "damaged".into()).unwrap();
    assert!(matches!(get_object(store, &name), Err(StorageError::DamagedObject { .. })));
    put_object(store, "c", contents.clone()).unwrap();
    assert_eq!(get_object(store, &name).unwrap(), contents);
}

#[test]
fn the_simulated_store_keeps_the_contract() {
    check_store(&MemoryObjectStore::default());
}

#[test]
fn a_directory_keeps_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let url = format!("file://{}/new%20archive", directory.path().display());
    check_store(&*open_store(&url).unwrap());
    assert!(directory.path().join("new archive/a/b").is_file());
}

#[test]
fn a_path_of_another_type_is_not_taken_for_an_existing_object() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&format!("file://{}", directory.path().display())).unwrap();
    store.create("file", "x".into()).unwrap();
    store.create("directory/file", "x".into()).unwrap();
    std::os::unix::fs::symlink("missing", directory.path().join("link")).unwrap();
    for name in ["file/1", "file/1/2", "directory", "link", "link/1"] {
        let error = store.create(name, "x".into()).unwrap_err();
        assert_ne!(error.kind(), ErrorKind::AlreadyExists, "{name}: {error}");
    }
}

#[test]
#[ignore = "needs minio; .ci/run installs it and runs this test"]
fn an_s3_server_keeps_the_contract() {
    let mut server = S3Server::start();
    let store = open_bucket(&server.get_url());
    check_store(&*store);

    let credentials = bursa_archive::Credentials {
        secret_access_key: "another-secret".into(),
        ..create_credentials()
    };
    let denied = open_store_with(&server.get_url().parse().unwrap(), Some(credentials)).unwrap();
    assert_eq!(denied.get("a/b").unwrap_err().kind(), ErrorKind::Other);

    server.stop();
    assert!(matches!(get_object(&*store, "a/b"), Err(StorageError::StoreUnavailable(_))));
    server.restart();
    assert_eq!(store.get("a/b").unwrap(), "0123456789");
}

/// In place of a status, makes [`serve_statuses`] reset the connection.
const CONNECTION_RESET: u16 = 0;
/// These make it send a part or all of an object of 4 bytes.
const BROKEN_BODY: u16 = 1;
const WHOLE_BODY: u16 = 2;

/// Answers one request per status, and returns the URL of its bucket.
fn serve_statuses(statuses: &'static [u16]) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("s3://bucket?endpoint=http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for (status, mut stream) in statuses.iter().zip(listener.incoming().flatten()) {
            if *status == CONNECTION_RESET {
                // Closing a socket with unread data sends a reset.
                stream.peek(&mut [0]).unwrap();
                continue;
            }
            let mut request = Vec::new();
            while !request.ends_with(if request.starts_with(b"GET") {
                b"\r\n\r\n"
            } else {
                b"body"
            }) {
                request.push(0);
                stream.read_exact(std::slice::from_mut(request.last_mut().unwrap())).unwrap();
            }
            if let BROKEN_BODY | WHOLE_BODY = *status {
                // Without an ETag, `object_store` does not resume the download by itself.
                let headers =
                    "content-length: 4\r\ncontent-range: bytes 0-3/4\r\nconnection: close";
                let body = if *status == WHOLE_BODY { "body" } else { "bo" };
                write!(stream, "HTTP/1.1 206 Status\r\n{headers}\r\n\r\n{body}").unwrap();
                continue;
            }
            let headers = "etag: \"1\"\r\ncontent-length: 0\r\nconnection: close";
            write!(stream, "HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n").unwrap();
        }
    });
    url
}

#[test]
fn the_errors_that_s3_says_to_retry_are_retried_and_no_others() {
    let create = |statuses| {
        let store = open_bucket(&serve_statuses(statuses));
        store.create("a", "body".into()).map_err(|error| error.kind())
    };
    // SlowDown, InternalError and ConditionalRequestConflict.
    assert_eq!(create(&[503, 500, 409, 200]), Ok(()));
    assert_eq!(create(&[412, 200]), Err(ErrorKind::AlreadyExists));
    assert_eq!(create(&[403, 200]), Err(ErrorKind::Other));
    assert_eq!(create(&[507; 8]), Err(ErrorKind::Other));
}

/// MinIO closes its connection after a 412, when the next request may already be using it.
#[test]
fn a_conditional_write_is_retried_after_a_connection_reset() {
    let store = open_bucket(&serve_statuses(&[412, CONNECTION_RESET, 200]));
    assert_eq!(store.create("a", "body".into()).unwrap_err().kind(), ErrorKind::AlreadyExists);
    store.create("b", "body".into()).unwrap();
}

#[test]
fn an_object_is_unreadable_only_if_the_server_breaks_off_two_downloads() {
    let whole: fn(&dyn ObjectStore) -> _ = |store| store.get("a");
    let range: fn(&dyn ObjectStore) -> _ = |store| store.get_ranges(&[("a", 0..4)]).remove(0);
    for read in [whole, range] {
        let read =
            |statuses| read(&*open_bucket(&serve_statuses(statuses))).map_err(|it| it.kind());
        assert_eq!(read(&[BROKEN_BODY, BROKEN_BODY]), Err(ErrorKind::InvalidData));
        assert_eq!(read(&[BROKEN_BODY, WHOLE_BODY]), Ok("body".into()));
        assert_eq!(read(&[BROKEN_BODY, 403]), Err(ErrorKind::Other));
    }
}

#[test]
fn a_range_past_the_end_of_a_truncated_object_is_no_outage() {
    let store = open_bucket(&serve_statuses(&[416]));
    assert_eq!(store.get_ranges(&[("a", 10..20)]).remove(0).unwrap(), "");
}

#[test]
fn a_read_from_a_silent_server_times_out() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let store = open_bucket(&format!("s3://b?endpoint=http://{}", listener.local_addr().unwrap()));
    let result = store.get_ranges(&[("a", 0..1)]).remove(0);
    assert_eq!(result.unwrap_err().kind(), ErrorKind::TimedOut);
}

#[test]
fn a_bad_url_or_missing_credentials_are_refused_before_any_request() {
    for (url, reason) in [
        ("/var/archive", "the URL is invalid"),
        ("file:archive", "absolute path"),
        ("file://archive/bursa", "absolute path"),
        ("file:///", "cannot be /"),
        ("gs://bucket", "\"gs\" is not supported"),
        ("s3:///prefix", "bucket name"),
        ("s3://key:secret@bucket", "cannot hold credentials"),
        ("s3://bucket?endpoint=ftp://localhost", "http or https"),
        ("s3://bucket?regoin=x", "\"regoin\" is unknown"),
        ("s3://bucket?region=a/b", "not a region name"),
    ] {
        let error = url.parse::<StoreLocation>().unwrap_err().to_string();
        assert!(error.contains(reason) && !error.contains("secret"), "{url}: {error}");
    }
    let location = "s3://bucket?endpoint=http://127.0.0.1:1".parse().unwrap();
    let error = open_store_with(&location, None).unwrap_err();
    assert!(error.to_string().contains("AWS_ACCESS_KEY_ID"), "{error}");
}
