//! The coordinator: a stateless HTTP server in front of the ledger and the store.

mod admission;
mod authorization;
mod campaigns;
mod client_version;
mod commit_queue;
mod diagnosis;
mod exchange;
mod ledger_pool;
mod ledger_url;
mod metrics;
mod objects;
mod pages;
mod retention;
mod store;
mod tls;

pub use authorization::Permission;
pub use ledger_pool::LedgerLocation;
pub use store::{StoreCopy, copy_store, open_s3_store};
pub use tls::{TlsSource, generate_certificate};

use crate::api::COORDINATOR_HEADER;
use crate::build_archive::MAX_COMPRESSED_BUILD_BYTES;
use crate::{Token, Url};
use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::middleware::{from_fn, from_fn_with_state, map_request, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum_server::accept::NoDelayAcceptor;
use axum_server::tls_rustls::RustlsAcceptor;
use commit_queue::CommitQueue;
use futures_util::future::OptionFuture;
use ledger_pool::LedgerPool;
use relaysim_campaign::format_error;
use relaysim_campaign::protocol::ReportedFailure;
use relaysim_campaign::{CampaignError, LeasePolicy, Store};
use relaysim_format::MAX_BUNDLE_BYTES;
use std::borrow::Borrow;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use store::FarmStore;
use tokio::net::TcpSocket;

const MAX_JSON_BYTES: usize = 64 << 20;
/// All workers of a failed coordinator connect to the next one at once.
const LISTEN_BACKLOG: u32 = 16_384;

/// The settings of a coordinator.
pub struct ServerOptions {
    /// The ledger that all coordinators of the farm share.
    pub ledger: LedgerLocation,
    /// The store that all coordinators of the farm share. Without one, a PostgreSQL ledger keeps the objects.
    pub store: Option<Store>,
    /// The limits on leases, which should be equal on all coordinators.
    pub lease_policy: LeasePolicy,
    /// The accepted tokens. Each of up to five can occur with several permissions, in consecutive entries.
    pub grants: Vec<(Token, Permission)>,
    /// Without a certificate the server speaks plain HTTP.
    pub tls: Option<TlsSource>,
    /// The URL at which users reach the farm. Without it, pages derive the URL from the request's headers.
    pub public_url: Option<Url>,
}

struct ServerState {
    ledger: Arc<LedgerPool>,
    store: FarmStore,
    exchange_queue: exchange::ExchangeQueue,
    /// Records failures when their bundles are uploaded, so that they count even if their workers send nothing further.
    failure_queue: CommitQueue<ReportedFailure>,
    build_cache: objects::BuildCache,
    build_checks: objects::BuildChecks,
    /// Keeps an exchange from waiting for a connection behind the polls of all clients.
    poll_permits: tokio::sync::Semaphore,
    /// One for each byte of the builds that are being uploaded.
    upload_permits: tokio::sync::Semaphore,
    summary_cache: pages::SummaryCache,
    /// Ends the wait for the next search for causes to diagnose.
    discovery_signal: tokio::sync::Notify,
    /// Ends the wait for the next search for pruned rows.
    prune_signal: tokio::sync::Notify,
    exchange_metrics: metrics::ExchangeMetrics,
    has_tls: bool,
    public_url: Option<Url>,
}

type State = axum::extract::State<Arc<ServerState>>;

/// Binds the socket for [`serve_farm`]. It must be called within a tokio runtime.
pub fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Connections inherit this option, which closes those of destroyed machines.
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)?.into_std()
}

/// Connects to the ledger, calls `on_ready` and serves requests until `shutdown`. The process can be killed at any time.
pub async fn serve_farm(
    listener: TcpListener,
    options: ServerOptions,
    on_ready: impl FnOnce(),
    shutdown: impl Future<Output = ()>,
) -> Result<(), CampaignError> {
    let tokens = options.grants.iter().map(|grant| grant.0.clone()).collect();
    let tls = OptionFuture::from(options.tls.map(|source| tls::configure_tls(source, tokens))).await;
    let (tls_config, proof_routes) = tls.transpose()?.unzip();
    let mut shutdown = std::pin::pin!(shutdown);
    let is_embedded = matches!(options.ledger, LedgerLocation::Sqlite(_));
    let ledger = tokio::select! {
        ledger = LedgerPool::connect(options.ledger, options.lease_policy, true) => Arc::new(ledger?),
        () = &mut shutdown, if !is_embedded => return Ok(()),
    };
    let store = FarmStore::new(options.store, &ledger);
    let exchange_metrics = metrics::ExchangeMetrics::default();
    let state = Arc::new(ServerState {
        exchange_queue: exchange::ExchangeQueue::start(ledger.clone(), store.clone(), exchange_metrics.clone()),
        failure_queue: objects::start_failure_queue(ledger.clone()),
        ledger: ledger.clone(),
        store,
        build_cache: objects::create_build_cache(objects::BUILD_IDLE_TIMEOUT),
        build_checks: objects::create_build_checks(),
        poll_permits: tokio::sync::Semaphore::new(ledger.get_max_connection_count().div_ceil(2) as usize),
        upload_permits: tokio::sync::Semaphore::new(objects::MAX_CONCURRENT_UPLOAD_BYTES),
        summary_cache: pages::create_summary_cache(),
        discovery_signal: tokio::sync::Notify::new(),
        prune_signal: tokio::sync::Notify::new(),
        exchange_metrics,
        has_tls: tls_config.is_some(),
        public_url: options.public_url,
    });
    let service = (create_router(&options.grants).with_state(state.clone()))
        .merge(proof_routes.unwrap_or_default())
        .layer(map_response(async |response: Response| ([(COORDINATOR_HEADER, env!("CARGO_PKG_VERSION"))], response)))
        .into_make_service();
    let convert_error = |error| CampaignError::Unavailable(format!("the HTTP server failed: {error}"));
    let server = axum_server::from_tcp(listener).map_err(convert_error)?;
    on_ready();
    let serve_requests = async {
        match tls_config {
            Some(config) => server.acceptor(RustlsAcceptor::new(config).acceptor(NoDelayAcceptor)).serve(service).await,
            None => server.acceptor(NoDelayAcceptor).serve(service).await,
        }
    };
    tokio::select! {
        result = serve_requests => return result.map_err(convert_error),
        never = Box::pin(diagnosis::discover_causes(&state)) => match never {},
        never = Box::pin(retention::delete_pruned_rows(&state)) => match never {},
        () = shutdown => {}
    }
    ledger.close().await
}

fn create_router(grants: &[(Token, Permission)]) -> Router<Arc<ServerState>> {
    let require_any = |permissions: &'static [Permission]| {
        from_fn_with_state((grants.into(), permissions), authorization::check_token)
    };
    let shared_routes = Router::new()
        .route("/health", get(campaigns::check_health))
        .route("/api/specs/{id}", get(campaigns::read_spec))
        .route("/api/trials/{spec_digest}/{index}", get(campaigns::read_trial))
        .route("/api/builds/{id}", get(objects::download_build))
        .route("/api/builds/{id}/image", get(objects::download_run_image))
        .route("/bundles/{*key}", get(objects::download_bundle))
        .route("/api/diagnoses/{id}", get(diagnosis::read_diagnosis))
        .route_layer(require_any(&[Permission::Read, Permission::Work, Permission::Submit]));
    let page_routes = Router::new()
        .route("/", get(pages::render_campaigns))
        .route("/campaigns/{id}", get(pages::render_campaign))
        .route("/campaigns/{id}/failures", get(pages::render_failed_seeds))
        .route("/failures/{*name}", get(pages::render_failure))
        .route("/diagnoses/{id}", get(pages::render_diagnosis))
        .route("/diagnoses/{id}/{name}", get(pages::download_schedule))
        .route("/captures/{*key}", get(diagnosis::download_capture))
        .route("/workers", get(pages::render_workers))
        .fallback(async || HttpError::from(CampaignError::NotFound("this page".into())))
        .layer(from_fn(pages::render_error));
    let read_routes = page_routes
        .route("/api/history/{id}", get(campaigns::read_history))
        .route("/metrics", get(metrics::render_metrics))
        .route("/api/campaigns", get(campaigns::list_campaigns))
        .route("/api/campaigns/{id}", get(campaigns::read_status))
        .route("/api/campaigns/{id}/verdicts", get(campaigns::read_verdicts))
        .route("/api/workers", get(campaigns::list_workers))
        .route_layer(require_any(&[Permission::Read, Permission::Submit]));
    let work_routes = diagnosis::create_worker_routes()
        .route("/api/exchange", post(exchange::exchange_leases))
        .route("/bundles/{*key}", put(objects::upload_bundle).layer(DefaultBodyLimit::max(MAX_BUNDLE_BYTES)))
        .route_layer(require_any(&[Permission::Work]));
    let build_limit = DefaultBodyLimit::max(MAX_COMPRESSED_BUILD_BYTES);
    let submit_routes = Router::new()
        .route("/api/builds/{id}", put(objects::upload_build).layer(build_limit))
        .route("/api/builds/{id}/status", get(objects::read_build_status))
        .route("/api/campaigns", post(campaigns::submit_campaign))
        .route("/api/campaigns/{id}/cancel", post(campaigns::cancel_campaign))
        .route("/api/campaigns/{id}/diagnose", post(diagnosis::request_diagnoses))
        .route("/api/diagnoses", post(diagnosis::upload_failure).layer(DefaultBodyLimit::max(MAX_BUNDLE_BYTES)))
        .route("/api/trials", post(campaigns::submit_trials))
        .route("/api/prune", post(retention::prune_campaigns))
        .route_layer(map_request(client_version::check_client_version))
        .route_layer(require_any(&[Permission::Submit]));
    shared_routes
        .merge(read_routes)
        .merge(work_routes)
        .merge(submit_routes)
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
}

/// The status and body of a failed request.
struct HttpError(StatusCode, String);

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}

impl<E: Borrow<CampaignError>> From<E> for HttpError {
    fn from(error: E) -> Self {
        let status = match error.borrow() {
            CampaignError::NotFound(_) => StatusCode::NOT_FOUND,
            CampaignError::InconsistentLedger(_) => StatusCode::CONFLICT,
            CampaignError::InvalidInput(_) => StatusCode::BAD_REQUEST,
            CampaignError::DamagedObject(_) => StatusCode::GONE,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, format_error(error.borrow()))
    }
}

fn require_input(is_valid: bool, describe_error: impl FnOnce() -> String) -> Result<(), CampaignError> {
    if is_valid { Ok(()) } else { Err(CampaignError::InvalidInput(describe_error())) }
}
