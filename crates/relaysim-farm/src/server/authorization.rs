//! The check of a request's token, before its body is read.

use crate::Token;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use headers::authorization::{Basic, Bearer};
use headers::{Authorization, HeaderMapExt};
use std::sync::Arc;

/// What a token permits. Every permission permits the download of builds and bundles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Permission {
    /// Read campaigns, verdicts, workers, pages and metrics.
    Read,
    /// Lease seeds, and report their results and bundles.
    Work,
    /// Read, upload builds, and submit, cancel and remove campaigns.
    Submit,
}

/// The accepted tokens, and the permissions of which a route needs one.
type Requirement = (Arc<[(Token, Permission)]>, &'static [Permission]);

pub(super) async fn check_token(
    State((grants, permissions)): State<Requirement>,
    request: Request,
    next: Next,
) -> Response {
    let secret = read_secret(&request).unwrap_or_default();
    let (is_read, path) = (request.method().is_safe(), request.uri().path());
    let matches_token = |token: &Token| {
        token.matches_secret(&secret) || is_read && token.restrict_to_path(path).matches_secret(&secret)
    };
    let granted_permissions =
        Vec::from_iter(grants.iter().filter(|grant| matches_token(&grant.0)).map(|grant| grant.1));
    if granted_permissions.is_empty() {
        let message = "the token is missing or invalid; set RELAYSIM_TOKEN, or in a browser enter it as the password";
        let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="relaysim""#)];
        return (StatusCode::UNAUTHORIZED, challenge, message).into_response();
    }
    if !granted_permissions.iter().any(|permission| permissions.contains(permission)) {
        return (StatusCode::FORBIDDEN, format!("the token lacks the `{}` right", permissions[0])).into_response();
    }
    let mut response = next.run(request).await;
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

fn read_secret(request: &Request) -> Option<String> {
    if let Some(bearer) = request.headers().typed_get::<Authorization<Bearer>>() {
        return Some(bearer.token().to_owned());
    }
    // A browser adds Basic credentials to requests that other sites cause, so they authorize no change.
    let basic = request.headers().typed_get::<Authorization<Basic>>().filter(|_| request.method().is_safe())?;
    Some(basic.password().to_owned())
}
