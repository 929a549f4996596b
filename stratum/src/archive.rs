//! Archives in a folder or in S3.
//!
//! Credentials come only from this process's environment (`AWS_ACCESS_KEY_ID` and the like) or from
//! its machine's role. Nothing that is stored, sent to a peer or logged holds any.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectStore, ObjectStoreExt, RetryConfig};
use stratum_cluster::backup::Destination;
use stratum_services::backup::Archive;
use tokio::runtime::{Builder, Runtime};

/// Callers try again themselves, and say what is wrong meanwhile.
const RETRY_TIME_MAX: Duration = Duration::from_secs(20);
const RETRIES_MAX: usize = 5;

/// Keeps TLS and signing off the control thread. It starts with the first use.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut threads = Builder::new_multi_thread();
    threads.worker_threads(2).thread_name("archive").enable_all().build().expect("two threads")
});

pub fn open(destination: &Destination) -> Result<Arc<dyn Archive>, String> {
    check(destination)?;
    let Destination { url, endpoint, region } = destination;
    let (store, prefix): (Box<dyn ObjectStore>, _) = match url.strip_prefix("s3://") {
        Some(place) => {
            let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
            let (retry_timeout, max_retries) = (RETRY_TIME_MAX, RETRIES_MAX);
            let retry = RetryConfig { retry_timeout, max_retries, ..RetryConfig::default() };
            let mut s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
            if let Some(endpoint) = endpoint {
                s3 = s3.with_endpoint(endpoint).with_allow_http(endpoint.starts_with("http://"));
            }
            if let Some(region) = region {
                s3 = s3.with_region(region);
            }
            (Box::new(s3.build().map_err(explain)?), prefix)
        }
        None => (Box::new(LocalFileSystem::new().with_fsync(true)), &url[..]),
    };
    let prefix = Path::parse(prefix).map_err(|why| why.to_string())?;
    Ok(Arc::new(Objects(Arc::new(PrefixStore::new(store, prefix)))))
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

struct Objects(Arc<dyn ObjectStore>);

impl Objects {
    async fn run<T: Send + 'static, F>(
        &self,
        name: &str,
        call: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<Option<T>, String>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let running = THREADS.spawn(call(self.0.clone(), name.into()));
        match running.await.map_err(|why| why.to_string())? {
            Err(Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).map_err(explain),
        }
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
