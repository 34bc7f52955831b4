//! The HTTP interface. `POST /sessions` returns a route, and the WebSocket `/events` announces each route.

use crate::scheduler::{self, Session};
use axum::Router;
use axum::extract::{State, WebSocketUpgrade};
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::{get, post};
use tokio::net::TcpListener;
use tokio::sync::broadcast;
use tonic::transport::Certificate;

#[derive(Clone)]
struct Gateway {
    scheduler: scheduler::Client,
    events: broadcast::Sender<String>,
}

/// Serves HTTP on port 8080.
pub async fn run_server(scheduler_certificate: Certificate) -> anyhow::Result<()> {
    let state =
        Gateway { scheduler: scheduler::create_client(scheduler_certificate)?, events: broadcast::Sender::new(256) };
    let router = Router::new().route("/sessions", post(create_session)).route("/events", get(stream_events));
    Ok(axum::serve(TcpListener::bind("0.0.0.0:8080").await?, router.with_state(state)).await?)
}

async fn create_session(State(mut gateway): State<Gateway>, description: String) -> Result<String, StatusCode> {
    let response = gateway.scheduler.assign_relay(Session { description }).await.or(Err(StatusCode::BAD_GATEWAY))?;
    let route = response.into_inner().route;
    // The send fails only if there is no subscriber.
    _ = gateway.events.send(route.clone());
    Ok(route)
}

/// A subscriber that falls behind is disconnected, so an open stream has no gaps.
async fn stream_events(State(gateway): State<Gateway>, upgrade: WebSocketUpgrade) -> Response {
    let mut events = gateway.events.subscribe();
    upgrade.on_upgrade(|mut socket| async move {
        while let Ok(route) = events.recv().await
            && socket.send(route.into()).await.is_ok()
        {}
    })
}
