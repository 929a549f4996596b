//! Archives in a folder or in S3.
//!
//! Credentials come only from this process's environment (`AWS_ACCESS_KEY_ID` and the like) or from
//! its machine's role. Nothing that is stored, sent to a peer or logged holds any.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, Error, ObjectStore, ObjectStoreExt, RetryConfig,
};
use stratum_cluster::backup::Destination;
use stratum_services::backup::Archive;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

/// Until a bucket has answered once, its address may be wrong, so a request fails soon.
const FIRST_RETRY_TIME_MAX: Duration = Duration::from_secs(20);
const FIRST_RETRIES_MAX: usize = 5;
/// After that a request outlasts throttling, since one failure ends a whole snapshot or restore. A
/// retry is not signed again, so this must stay under five minutes.
const RETRY_TIME_MAX: Duration = Duration::from_secs(180);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(3);
/// For the answer to begin, and between its parts. So an upload of 8 MB needs 70 KB a second.
const SILENCE_MAX: &str = "2m";
const REQUEST_TIME_MAX: &str = "1h";

/// Keeps TLS and signing off the control thread. It starts with the first use.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut threads = Builder::new_multi_thread();
    threads.worker_threads(2).thread_name("archive").enable_all().build().expect("two threads")
});

pub fn open(destination: &Destination) -> Result<Arc<dyn Archive>, String> {
    check(destination)?;
    let (first, patient) = (store(destination, |s3| s3)?, store(destination, with_patience)?);
    Ok(Arc::new(Objects { first, patient, has_answered: AtomicBool::new(false) }))
}

fn with_patience(s3: AmazonS3Builder) -> AmazonS3Builder {
    let backoff = BackoffConfig { max_backoff: RETRY_PAUSE_MAX, ..BackoffConfig::default() };
    s3.with_retry(RetryConfig { retry_timeout: RETRY_TIME_MAX, max_retries: usize::MAX, backoff })
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), SILENCE_MAX)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIME_MAX)
}

fn store(
    Destination { url, endpoint, region }: &Destination,
    adjust: fn(AmazonS3Builder) -> AmazonS3Builder,
) -> Result<Arc<dyn ObjectStore>, String> {
    let (store, prefix): (Box<dyn ObjectStore>, _) = match url.strip_prefix("s3://") {
        Some(place) => {
            let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
            let (retry_timeout, max_retries) = (FIRST_RETRY_TIME_MAX, FIRST_RETRIES_MAX);
            let retry = RetryConfig { retry_timeout, max_retries, ..RetryConfig::default() };
            let mut s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
            if let Some(endpoint) = endpoint {
                // This key wins over `with_endpoint`, and the environment may have set it.
                s3 = s3
                    .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
                    .with_allow_http(endpoint.starts_with("http://"));
            }
            if let Some(region) = region {
                s3 = s3.with_region(region);
            }
            (Box::new(adjust(s3).build().map_err(explain)?), prefix)
        }
        None => (Box::new(LocalFileSystem::new().with_fsync(true)), &url[..]),
    };
    let prefix = Path::parse(prefix).map_err(|why| why.to_string())?;
    Ok(Arc::new(PrefixStore::new(store, prefix)))
}

/// A refusal repeats nothing of the destination, which may hold a secret.
pub fn check(Destination { url, endpoint, .. }: &Destination) -> Result<(), String> {
    let is_s3 = url.starts_with("s3://");
    if !is_s3 && !url.starts_with('/') {
        return Err("name an s3://bucket/prefix, or a folder".into());
    }
    if is_s3 && url.contains(['@', '?'])
        || endpoint.as_ref().is_some_and(|it| it.contains(['@', '?']))
    {
        return Err("a URL must hold no credentials; put them in each node's environment".into());
    }
    let is_http = |it: &String| {
        let uri = it.parse::<axum::http::Uri>();
        uri.is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")))
    };
    match endpoint.as_ref().is_none_or(is_http) {
        true => Ok(()),
        false => Err("an endpoint is like https://host:port".into()),
    }
}

struct Objects {
    first: Arc<dyn ObjectStore>,
    patient: Arc<dyn ObjectStore>,
    has_answered: AtomicBool,
}

impl Objects {
    async fn run<T: Send + 'static, F>(
        &self,
        name: &str,
        call: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<Option<T>, String>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let store = if self.has_answered.load(Relaxed) { &self.patient } else { &self.first };
        // Dropping the set ends the retries, so that a former leader's object cannot land much later.
        let mut running = JoinSet::new();
        running.spawn_on(call(store.clone(), name.into()), THREADS.handle());
        let ended = running.join_next().await.expect("the set has a task");
        let answer = match ended.map_err(|why| why.to_string())? {
            Err(Error::NotFound { .. }) => None,
            result => Some(result.map_err(explain)?),
        };
        self.has_answered.store(true, Relaxed);
        Ok(answer)
    }
}

#[async_trait]
impl Archive for Objects {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), String> {
        let put = self.run(name, async |store, path| store.put(&path, bytes.into()).await).await?;
        put.map(drop).ok_or_else(|| "there is no such bucket".into())
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, String> {
        self.run(name, async |store, path| store.get(&path).await?.bytes().await).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, String> {
        let listing = self.run(folder, async |store, path| {
            store.list(Some(&path)).map_ok(|object| object.location.into()).try_collect().await
        });
        listing.await.map(Option::unwrap_or_default)
    }

    async fn delete(&self, name: &str) -> Result<(), String> {
        self.run(name, async |store, path| store.delete(&path).await).await.map(drop)
    }

    fn be_patient(&self) {
        self.has_answered.store(true, Relaxed);
    }
}

/// S3's refusals quote the request, key and token included. Only their code is kept.
fn explain(error: Error) -> String {
    let text = error.to_string();
    let Some((words, body)) = text.split_once('<') else { return text };
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
    format!("{words}{}", code.map_or("", |(code, _)| code))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_is_told_without_the_request_that_it_quotes() {
        let body = "403: <?xml?><Error><Code>SignatureDoesNotMatch</Code><Token>secret</Token>";
        let told = explain(Error::Generic { store: "S3", source: body.into() });
        assert!(told.ends_with("403: SignatureDoesNotMatch"), "{told}");
    }
}
