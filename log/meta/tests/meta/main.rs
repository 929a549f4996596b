//! The MetaStore from outside, on simulated machines unless a file says otherwise.

mod bare_majority;
mod cluster;
mod disks;
mod failover;
mod founding;
mod growth;
mod history;
mod membership;
mod proofs;
mod random_faults;
mod registers;
mod relays;
mod restarts;
mod sealing_out;
mod shifting_quorums;
mod sockets;
mod strangers;
