//! Where a call's encoded requests come from.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use stratum_access::Charge;
use stratum_frontend::Requests;
use tonic::Status;

use super::json_gateway::ANSWER_COPIES;

pub(super) enum Source {
    Grpc(Requests),
    /// They have all arrived.
    Json {
        requests: std::vec::IntoIter<Bytes>,
        charge: Charge,
    },
}

impl Source {
    /// As [`Requests::charge_decoded`]. The JSON gateway has charged for the fields already.
    pub fn charge_decoded(&mut self, fields: usize, bytes: usize) -> Result<(), Status> {
        match self {
            Self::Grpc(requests) => requests.charge_decoded(fields, bytes),
            Self::Json { charge, .. } => {
                charge.try_set(charge.bytes() + bytes).map_err(|_| super::overloaded())
            }
        }
    }

    /// Discards whatever else the client sends.
    pub fn close(&self) {
        if let Self::Grpc(requests) = self {
            requests.close();
        }
    }

    /// How many times its length an answer takes before it is sent.
    pub fn answer_copies(&self) -> usize {
        if let Self::Grpc(_) = self { 1 } else { 1 + ANSWER_COPIES }
    }
}

impl Stream for Source {
    type Item = Result<Bytes, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        match self.get_mut() {
            Self::Grpc(requests) => requests.poll_next_unpin(context),
            Self::Json { requests, .. } => Poll::Ready(requests.next().map(Ok)),
        }
    }
}
