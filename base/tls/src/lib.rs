//! Certificates, and connections that prove who is at each end.
//!
//! An [`Authority`] makes certificates. [`Credentials`] are one party's, as read from its
//! [`Files`], and make a [`Secured`] stream of a plain one. Clients use a [`Dialer`], and nodes
//! answer through [`Handshakes`].
//!
//! Both ends show a certificate, unless a port takes passwords instead. Its common name says who it
//! is: a node if its organizational unit is `stratum-node`, and otherwise a client.

mod authority;
mod callers;
mod credentials;
mod dialer;
mod files;
mod handshakes;
mod lists;
mod read_ahead;
mod revocations;
mod secured;
mod subject;
mod trust;
mod version_1;

pub use authority::{Authority, Validity};
pub use credentials::{BlockingStream, Credentials};
pub use dialer::{Dialer, Stream};
pub use files::{Files, Pems};
pub use handshakes::{HandshakeLimits, Handshakes, Source};
pub use secured::Secured;
pub use subject::Subject;

fn invalid(why: impl ToString) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, why.to_string())
}

fn unix_seconds() -> i64 {
    rustls::pki_types::UnixTime::now().as_secs() as i64
}
