//! An S3 server on loopback that keeps its objects in memory, and misbehaves on request.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

/// A body that is delayed moves in this many parts.
const PART_COUNT: u32 = 64;

pub struct MockS3 {
    address: SocketAddr,
    state: Arc<Mutex<State>>,
}

type ChooseFault = Box<dyn Fn(&str, &str) -> Option<Fault> + Send>;

struct State {
    objects: BTreeMap<String, Vec<u8>>,
    choose_fault: ChooseFault,
    fault_count: usize,
}

#[derive(Clone, Copy)]
pub enum Fault {
    /// Answers with this status and an error that repeats the request's headers, as Amazon's does
    /// for a signature that does not match.
    EchoRequest(u16),
    /// The body of the request or of the response takes this long.
    Delay(Duration),
    /// Confirms an upload, and keeps half of it.
    Truncate,
    /// Does not implement `If-None-Match`.
    RefuseCondition,
    /// Overwrites despite `If-None-Match`.
    IgnoreCondition,
}

struct Request {
    method: String,
    /// The object's name, or for a listing the query.
    target: String,
    headers: BTreeMap<String, String>,
}

impl MockS3 {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let state =
            State { objects: BTreeMap::new(), choose_fault: Box::new(|_, _| None), fault_count: 0 };
        let server =
            Self { address: listener.local_addr().unwrap(), state: Arc::new(state.into()) };
        let state = server.state.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let state = state.clone();
                thread::spawn(move || serve_request(&state, stream));
            }
        });
        server
    }

    pub fn get_url(&self, prefix: &str) -> String {
        format!("s3://bucket/{prefix}?endpoint=http://{}", self.address)
    }

    /// Copies each object whose name starts with `prefix` to that name with `new_prefix`.
    pub fn copy_objects(&self, prefix: &str, new_prefix: &str) {
        let objects = &mut self.state.lock().unwrap().objects;
        for (name, contents) in objects.clone() {
            objects.extend(
                name.strip_prefix(prefix).map(|it| (format!("{new_prefix}{it}"), contents)),
            );
        }
    }

    /// `choose_fault` gets each request's method and object name.
    pub fn set_faults(&self, choose_fault: impl Fn(&str, &str) -> Option<Fault> + Send + 'static) {
        let mut state = self.state.lock().unwrap();
        (state.choose_fault, state.fault_count) = (Box::new(choose_fault), 0);
    }

    /// Returns the number of requests that have met a fault since [`Self::set_faults`].
    pub fn get_fault_count(&self) -> usize {
        self.state.lock().unwrap().fault_count
    }
}

fn serve_request(state: &Mutex<State>, mut stream: TcpStream) -> io::Result<()> {
    let mut reader = BufReader::new(stream.try_clone()?);
    let mut request = read_head(&mut reader)?;
    let fault = (state.lock().unwrap().choose_fault)(&request.method, &request.target);
    state.lock().unwrap().fault_count += usize::from(fault.is_some());
    let part_delay = match fault {
        Some(Fault::Delay(delay)) => delay / PART_COUNT,
        _ => Duration::ZERO,
    };
    let get_part_length = |length: usize| length.div_ceil(PART_COUNT as usize).max(1);

    let length = request.headers.get("content-length").map_or(0, |it| it.parse().unwrap());
    let mut body = vec![0; length];
    for part in body.chunks_mut(get_part_length(length)) {
        thread::sleep(part_delay);
        reader.read_exact(part)?;
    }
    if let Some(Fault::Truncate) = fault {
        body.truncate(length / 2);
    }
    if let Some(Fault::IgnoreCondition) = fault {
        request.headers.remove("if-none-match");
    }
    let (status, headers, body) = match fault {
        Some(Fault::EchoRequest(status)) => {
            let (code, headers) = ("<Code>SignatureDoesNotMatch</Code>", &request.headers);
            (status, String::new(), format!("<Error>{code}<Head>{headers:?}</Head></Error>").into())
        }
        Some(Fault::RefuseCondition) if request.headers.contains_key("if-none-match") => {
            (501, String::new(), Vec::new())
        }
        _ => answer_request(&mut state.lock().unwrap().objects, &request, body),
    };
    let head = format!(
        "HTTP/1.1 {status} Status\r\n{headers}etag: \"1\"\r\ncontent-length: {}\r\n\
         last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\nconnection: close\r\n\r\n",
        body.len()
    );
    stream.write_all(head.as_bytes())?;
    body.chunks(get_part_length(body.len())).try_for_each(|part| {
        thread::sleep(part_delay);
        stream.write_all(part)
    })
}

fn read_head(reader: &mut impl BufRead) -> io::Result<Request> {
    let mut lines = reader.lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let request_line = lines.next().ok_or(io::ErrorKind::UnexpectedEof)?;
    let [method, target, _] = Vec::from_iter(request_line.split(' '))[..] else {
        panic!("the request line is {request_line:?}")
    };
    let target = target.trim_start_matches("/bucket").trim_start_matches('/').replace("%2F", "/");
    let parse_header = |line: String| line.split_once(": ").map(|(a, b)| (a.into(), b.into()));
    Ok(Request { method: method.into(), target, headers: lines.filter_map(parse_header).collect() })
}

/// Returns the status, further header lines and the body.
fn answer_request(
    objects: &mut BTreeMap<String, Vec<u8>>,
    Request { method, target, headers }: &Request,
    body: Vec<u8>,
) -> (u16, String, Vec<u8>) {
    let create_empty = |status| (status, String::new(), Vec::new());
    if let Some((_, query)) = target.split_once("prefix=") {
        let prefix = query.split('&').next().unwrap();
        let items =
            objects.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(name, it)| {
                let time = "<LastModified>2026-01-01T00:00:00Z</LastModified>";
                format!("<Contents><Key>{name}</Key><Size>{}</Size>{time}</Contents>", it.len())
            });
        let listing = format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(items));
        return (200, String::new(), listing.into());
    }
    match (method.as_str(), objects.get(target), headers.get("range")) {
        ("PUT", Some(_), _) if headers.contains_key("if-none-match") => create_empty(412),
        ("PUT", ..) => {
            objects.insert(target.clone(), body);
            create_empty(200)
        }
        (_, None, _) => create_empty(404),
        (_, Some(contents), None) => (200, String::new(), contents.clone()),
        (_, Some(contents), Some(range)) => {
            let (first, last) = range.trim_start_matches("bytes=").split_once('-').unwrap();
            let [first, last] = [first, last].map(|it| it.parse::<usize>().unwrap());
            // S3 shortens any range. Only a marker is read without knowing its length.
            let is_marker = target.rsplit('/').nth(1) == Some("markers");
            let last = if is_marker { last.min(contents.len() - 1) } else { last };
            assert!(last < contents.len(), "{range} exceeds {target}, of {} bytes", contents.len());
            let header = format!("content-range: bytes {first}-{last}/{}\r\n", contents.len());
            (206, header, contents[first..=last].into())
        }
    }
}
