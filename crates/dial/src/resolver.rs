//! Lookups that concurrent callers share, and that outlive them.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dns_lookup::{AddrInfoHints, LookupError, LookupErrorKind, SockType};
use parking_lot::Mutex;
use tokio::sync::watch;

/// Younger addresses are not refreshed, so that a loop of redials causes few lookups.
const FRESH_AGE: Duration = Duration::from_secs(1);

/// After this long, the previous addresses are used. A silent nameserver delays a lookup by 5 s.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

type Query = dyn Fn(&str) -> Result<Vec<SocketAddr>, LookupError> + Send + Sync;

pub struct Resolver {
    query: Arc<Query>,
    /// Receivers are notified only of the end of a lookup.
    hosts: Mutex<HashMap<String, watch::Sender<HostState>>>,
}

#[derive(Default)]
struct HostState {
    addresses: Vec<SocketAddr>,
    /// The start of the lookup that is running.
    started_at: Option<Instant>,
    /// The end of the latest lookup, and its error.
    ended_at: Option<Instant>,
    error: Option<String>,
}

pub fn query_system(host: &str) -> Result<Vec<SocketAddr>, LookupError> {
    let hints = AddrInfoHints { socktype: SockType::Stream.into(), ..AddrInfoHints::default() };
    let entries = dns_lookup::getaddrinfo(Some(host), None, Some(hints))?;
    Ok(entries.flatten().map(|entry| entry.sockaddr).collect())
}

impl Resolver {
    pub fn new(query: Box<Query>) -> Self {
        Self { query: query.into(), hosts: Mutex::default() }
    }

    pub async fn resolve_host(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.parse::<IpAddr>() {
            return Ok(vec![(address, 0).into()]);
        }
        let mut state = self.start_lookup(host, |state| {
            state.addresses.is_empty() || state.ended_at.is_none_or(|it| it.elapsed() >= FRESH_AGE)
        });
        let (started_at, has_addresses) = {
            let state = state.borrow();
            (state.started_at, !state.addresses.is_empty())
        };
        match started_at {
            Some(started_at) if has_addresses => {
                let timeout = REFRESH_TIMEOUT.saturating_sub(started_at.elapsed());
                let _ = tokio::time::timeout(timeout, state.changed()).await;
            }
            Some(_) => drop(state.changed().await),
            None => {}
        }
        let state = state.borrow();
        match &state.error {
            Some(error) if state.addresses.is_empty() => Err(io::Error::other(error.clone())),
            _ => Ok(state.addresses.clone()),
        }
    }

    pub async fn refresh_host(&self, host: &str) -> io::Result<()> {
        if host.parse::<IpAddr>().is_ok() {
            return Ok(());
        }
        let mut state = self.start_lookup(host, |_| true);
        if state.borrow().started_at.is_some() {
            let _ = state.changed().await;
        }
        state.borrow().error.clone().map_or(Ok(()), |error| Err(io::Error::other(error)))
    }

    pub fn start_first_lookup(&self, host: &str) {
        if host.parse::<IpAddr>().is_err() {
            self.start_lookup(host, |state| state.ended_at.is_none());
        }
    }

    pub async fn wait_for_first_lookup(&self, host: &str) {
        let Some(mut state) = self.hosts.lock().get(host).map(watch::Sender::subscribe) else {
            return;
        };
        let _ = state.wait_for(|state| state.ended_at.is_some()).await;
    }

    pub async fn limit_exchange<T>(
        &self,
        host: &str,
        duration: Duration,
        exchange: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let expiry = async {
            self.wait_for_first_lookup(host).await;
            tokio::time::sleep(duration).await;
        };
        tokio::select! {
            // The first poll of `exchange` starts the lookup.
            biased;
            result = exchange => result,
            () = expiry => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// Starts a lookup if none is running and `is_due` holds.
    fn start_lookup(
        &self,
        host: &str,
        is_due: impl FnOnce(&HostState) -> bool,
    ) -> watch::Receiver<HostState> {
        let sender = self.hosts.lock().entry(host.into()).or_default().clone();
        let (receiver, mut is_started) = (sender.subscribe(), false);
        sender.send_if_modified(|state| {
            is_started = state.started_at.is_none() && is_due(state);
            state.started_at = state.started_at.or(is_started.then(Instant::now));
            false
        });
        if is_started {
            let (query, host, thread_sender) =
                (Arc::clone(&self.query), host.to_owned(), sender.clone());
            // A runtime would wait for its blocking threads when it is dropped.
            let thread = std::thread::Builder::new().name("resolver".into()).spawn(move || {
                let result = query(&host);
                thread_sender.send_modify(|state| state.record_result(result));
            });
            if let Err(error) = thread {
                sender.send_modify(|state| state.record_result(Err(error.into())));
            }
        }
        receiver
    }
}

impl HostState {
    fn record_result(&mut self, result: Result<Vec<SocketAddr>, LookupError>) {
        (self.started_at, self.ended_at) = (None, Some(Instant::now()));
        self.error = result.as_ref().err().map(ToString::to_string);
        match result.map_err(|error| error.kind()) {
            Ok(addresses) => self.addresses = addresses,
            // The address of a deleted name may belong to another host by now.
            Err(LookupErrorKind::NoName | LookupErrorKind::NoData) => self.addresses.clear(),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    const HOST: &str = "ledger.test";

    type Answer = Result<Vec<SocketAddr>, LookupError>;

    /// Each lookup blocks until the test sends its answer.
    fn create_resolver() -> (Resolver, mpsc::Sender<Answer>) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let query = move |_: &str| receiver.lock().recv().unwrap_or(Ok(Vec::new()));
        (Resolver::new(Box::new(query)), sender)
    }

    fn create_addresses(last_byte: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last_byte], 0).into()]
    }

    #[tokio::test]
    async fn a_slow_lookup_outlives_its_caller_and_delays_only_the_first_dial() {
        let (resolver, answers) = create_resolver();
        assert!(resolver.resolve_host(HOST).now_or_never().is_none());
        assert!(resolver.wait_for_first_lookup(HOST).now_or_never().is_none());
        answers.send(Ok(create_addresses(1))).unwrap();
        resolver.wait_for_first_lookup(HOST).await;

        tokio::time::sleep(FRESH_AGE).await;
        assert_eq!(resolver.resolve_host(HOST).await.unwrap(), create_addresses(1));
        // It joins the refresh that the previous line has started.
        let mut refresh = pin!(resolver.refresh_host(HOST));
        assert!(refresh.as_mut().now_or_never().is_none());
        answers.send(Ok(create_addresses(2))).unwrap();
        refresh.await.unwrap();
        assert_eq!(resolver.resolve_host(HOST).await.unwrap(), create_addresses(2));
    }

    #[tokio::test]
    async fn the_timeout_of_an_exchange_starts_after_the_first_lookup() {
        let (resolver, answers) = create_resolver();
        let duration = Duration::from_millis(1);
        let exchange = resolver.resolve_host(HOST).then(|_| std::future::pending());
        let mut exchange = pin!(resolver.limit_exchange::<()>(HOST, duration, exchange));
        assert!(tokio::time::timeout(50 * duration, &mut exchange).await.is_err());
        answers.send(Ok(create_addresses(1))).unwrap();
        assert_eq!(exchange.await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn addresses_survive_an_outage_of_the_nameservers_but_not_the_deletion_of_their_name() {
        let (resolver, answers) = create_resolver();
        answers.send(Ok(create_addresses(1))).unwrap();
        resolver.refresh_host(HOST).await.unwrap();
        answers.send(Err(LookupError::new(libc::EAI_AGAIN))).unwrap();
        resolver.refresh_host(HOST).await.unwrap_err();
        assert_eq!(resolver.resolve_host(HOST).await.unwrap(), create_addresses(1));

        (0..2).for_each(|_| answers.send(Err(LookupError::new(libc::EAI_NONAME))).unwrap());
        resolver.refresh_host(HOST).await.unwrap_err();
        resolver.resolve_host(HOST).await.unwrap_err();
    }
}
