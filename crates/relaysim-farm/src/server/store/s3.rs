//! A store in an S3 bucket.

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use relaysim_campaign::{CampaignError, Store};
use reqwest::Url;
use std::sync::Arc;

/// The AWS SDKs' name for the address of the instance metadata service.
const METADATA_ENDPOINT_VARIABLE: &str = "AWS_EC2_METADATA_SERVICE_ENDPOINT";

/// The settings that each source of credentials requires.
const CREDENTIAL_SOURCES: [&[AmazonS3ConfigKey]; 5] = [
    &[AmazonS3ConfigKey::AccessKeyId],
    &[AmazonS3ConfigKey::WebIdentityTokenFile, AmazonS3ConfigKey::RoleArn],
    &[AmazonS3ConfigKey::ContainerCredentialsRelativeUri],
    &[AmazonS3ConfigKey::ContainerCredentialsFullUri, AmazonS3ConfigKey::ContainerAuthorizationTokenFile],
    &[AmazonS3ConfigKey::MetadataEndpoint],
];

/// Opens an existing S3 bucket with the credentials that the `AWS_*` environment variables select. Each of `urls` is
/// `s3://BUCKET[/PREFIX]` or `http[s]://HOST/BUCKET[/PREFIX]`, and all must name the same objects.
pub fn open_s3_store(urls: &[Url]) -> Result<Store, CampaignError> {
    Ok(Store::from_endpoints(
        urls.iter().map(|url| open_endpoint(url, AmazonS3Builder::from_env())).collect::<Result<_, _>>()?,
    ))
}

fn open_endpoint(url: &Url, builder: AmazonS3Builder) -> Result<Arc<dyn ObjectStore>, CampaignError> {
    // Workers and clients retry, at another coordinator if there is one.
    let mut builder = builder.with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() });
    if std::env::var_os("AWS_TIMEOUT").is_none() {
        // `Store` has timeouts that allow for large objects.
        builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
    }
    if let Ok(endpoint) = std::env::var(METADATA_ENDPOINT_VARIABLE) {
        builder = builder.with_metadata_endpoint(endpoint.trim_end_matches('/'));
    }
    let path = url.path().trim_matches('/');
    let (builder, prefix) = match (url.scheme(), url.host_str(), path.split_once('/').unwrap_or((path, ""))) {
        ("s3", Some(bucket), _) => {
            let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
                .iter()
                .find_map(|key| builder.get_config_value(key));
            if endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")) {
                builder = builder.with_allow_http(true);
            }
            (builder.with_bucket_name(bucket), path)
        }
        ("http" | "https", _, (bucket, prefix)) if !bucket.is_empty() && !url.authority().contains('@') => {
            // This key has precedence over every other endpoint in the environment.
            let builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, url.origin().ascii_serialization());
            let builder = builder.with_virtual_hosted_style_request(false).with_allow_http(url.scheme() == "http");
            (builder.with_bucket_name(bucket), prefix)
        }
        _ => {
            let message = "a store URL must be s3://BUCKET[/PREFIX] or http[s]://HOST/BUCKET[/PREFIX]";
            return Err(CampaignError::InvalidInput(message.into()));
        }
    };
    // Without a complete source, the library would request credentials from its default metadata address.
    if !CREDENTIAL_SOURCES.iter().any(|keys| keys.iter().all(|key| builder.get_config_value(key).is_some())) {
        return Err(CampaignError::InvalidInput(format!(
            "an S3 store needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, all variables of a web identity or \
             container role, or {METADATA_ENDPOINT_VARIABLE} for an instance role"
        )));
    }
    Ok(Arc::new(PrefixStore::new(builder.build()?, prefix)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::Router;
    use axum::http::{StatusCode, Uri};
    use std::time::Duration;

    async fn open_mock_store(router: Router) -> Store {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/bucket", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(axum::serve(listener, router).into_future());
        let builder = AmazonS3Builder::new().with_access_key_id("test").with_secret_access_key("test");
        Store::from_endpoints(vec![open_endpoint(&url, builder).unwrap()])
    }

    #[tokio::test]
    async fn missing_bucket_is_no_missing_object() {
        let format_error = async |uri: Uri| {
            (
                StatusCode::NOT_FOUND,
                format!("<Error><Code>{}</Code></Error>", uri.path().trim_start_matches("/bucket/")),
            )
        };
        let store = open_mock_store(Router::new().fallback(format_error)).await;
        assert_eq!(store.load_object("NoSuchKey").await.unwrap(), None);
        store.load_object("NoSuchBucket").await.unwrap_err();
    }

    #[tokio::test]
    async fn stalled_download_fails_whatever_its_size() {
        let load_object = async || {
            let headers =
                [("etag", "1"), ("last-modified", "Thu, 01 Jan 1970 00:00:00 GMT"), ("content-length", "100000000")];
            (headers, axum::body::Body::from_stream(futures_util::stream::pending::<std::io::Result<Vec<u8>>>()))
        };
        let store = open_mock_store(Router::new().fallback(load_object)).await;
        let error =
            tokio::time::timeout(Duration::from_secs(100), store.load_object("key")).await.unwrap().unwrap_err();
        assert!(error.to_string().contains("within 30s"), "{error}");
    }

    #[tokio::test]
    async fn large_upload_can_take_more_than_30_seconds() {
        let save_object = async |body: axum::body::Body| {
            axum::body::to_bytes(body, usize::MAX).await.unwrap();
            tokio::time::sleep(Duration::from_secs(31)).await;
            [("etag", "1")]
        };
        open_mock_store(Router::new().fallback(save_object)).await.save_object("key", vec![0; 32 << 20]).await.unwrap();
    }
}
