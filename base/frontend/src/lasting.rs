//! Keeps calls that may last for ever from taking all of a connection's streams.
//!
//! A gRPC client does not fail at HTTP/2's limit: it waits for a stream to end. That suits short
//! calls. But if watches and waiting locks had every stream, it could never send an unlock.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tonic::Status;

use crate::Requests;

const WAITS_MAX: usize = 1024;
const KEPT_FOR_RENEWALS: usize = 128;
const KEPT_FOR_SHORT_CALLS: usize = 128;
pub(crate) const STREAMS_MAX: u32 = (WAITS_MAX + KEPT_FOR_RENEWALS + KEPT_FOR_SHORT_CALLS) as u32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lasting {
    /// Such as a watch, or a lock's contender.
    Wait,
    /// It keeps something alive, so waits must leave it room.
    Renewal,
}

/// How many more one connection may have.
#[derive(Clone)]
pub(crate) struct LastingCalls(Arc<Semaphore>);

impl Default for LastingCalls {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(WAITS_MAX + KEPT_FOR_RENEWALS)))
    }
}

/// Counts a call as lasting until it ends, or refuses it.
///
/// # Panics
/// If the request did not come through [`serve_grpc`](crate::serve_grpc).
pub fn admit_lasting<T>(request: &tonic::Request<T>, kind: Lasting) -> Result<(), Status> {
    let given = request.extensions().get().zip(request.extensions().get::<Requests>());
    let (LastingCalls(free), requests) = given.expect("`serve_grpc` gives every call these");
    let has_room =
        |_: &_| kind == Lasting::Renewal || free.available_permits() >= KEPT_FOR_RENEWALS;
    let place = free.clone().try_acquire_owned().ok().filter(has_room).ok_or_else(|| {
        Status::resource_exhausted(format!(
            "this connection has {WAITS_MAX} streams and waiting calls open; open another \
             connection, or put many of etcd's watches or leases on one stream"
        ))
    })?;
    requests.keep(place);
    Ok(())
}
