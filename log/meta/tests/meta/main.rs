//! The MetaStore from outside, on simulated machines unless a file says otherwise.

mod absences;
mod addresses;
mod bare_majority;
mod cluster;
mod disks;
mod failover;
mod founding;
mod growth;
mod histories;
mod history;
mod lives;
mod membership;
mod random_faults;
mod refounding;
mod registers;
mod relays;
mod restarts;
mod shifting_quorums;
mod sockets;
mod strangers;
