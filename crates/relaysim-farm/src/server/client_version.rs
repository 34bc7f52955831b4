//! The refusal of changes that a client of another release requests, since it would misread their results.

use super::HttpError;
use crate::api::CLIENT_HEADER;
use axum::extract::Request;
use axum::http::header;
use relaysim_campaign::protocol::ReleaseVersion;

/// Accepts the requests of other programs, such as curl, which name themselves in `User-Agent` or send no `Accept`.
pub(super) async fn check_client_version(request: Request) -> Result<Request, HttpError> {
    let headers = request.headers();
    // The first release sends only the default headers of reqwest.
    let is_initial_release =
        headers.get(header::ACCEPT).is_some_and(|value| value == "*/*") && !headers.contains_key(header::USER_AGENT);
    match headers.get(CLIENT_HEADER) {
        _ if request.method().is_safe() => {}
        Some(value) => ReleaseVersion(String::from_utf8_lossy(value.as_bytes()).into()).check_peer("this client")?,
        None if is_initial_release => {
            ReleaseVersion::create_initial().check_peer("this client, which sends no `User-Agent`,")?
        }
        None => {}
    }
    Ok(request)
}
