//! Quorum sizes. The restart rules need five servers: with three, the larger quorum is everyone.

pub const SERVERS: usize = 5;
pub const MAJORITY: usize = SERVERS / 2 + 1;

/// How many replies meet every majority, if `tolerated` of the `suspects` have forgotten things.
pub fn larger_quorum(suspects: u8, tolerated: u8) -> usize {
    SERVERS.min(SERVERS - MAJORITY + 1 + usize::from(suspects.min(tolerated)))
}
