//! Routes as deltas. A client sends digests of what it knows, so any node can tell what it lacks.

use prost::Message;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::pb::{Route, RoutesRequest, RoutesResponse};

/// One for each bit of `unchanged`.
const SLICES_MAX: usize = 64;

impl RoutesRequest {
    /// Asks for what differs from `known`, which is in order.
    pub fn after(table: String, known: &[Route]) -> Self {
        Self { table, known: digests(known, (known.len().isqrt() * 2).min(SLICES_MAX)) }
    }

    /// `routes` are all of the table's, in order.
    pub fn answer(&self, mut routes: Vec<Route>) -> RoutesResponse {
        let slices = if self.known.len() <= SLICES_MAX { self.known.len() } else { 0 };
        let pairs = digests(&routes, slices).into_iter().zip(&self.known).enumerate();
        let same = pairs.filter(|(_, (now, known))| now == *known);
        let unchanged = same.fold(0, |bits, (slice, _)| bits | 1 << slice);
        routes.retain(|route| !is_among(route, unchanged, slices));
        RoutesResponse { routes, unchanged, cluster: String::new() }
    }

    /// All the routes, in order, given the answer to this request and what it was made from.
    pub fn complete(&self, answer: RoutesResponse, known: &[Route]) -> Vec<Route> {
        let kept = known.iter().filter(|it| is_among(it, answer.unchanged, self.known.len()));
        let mut routes = Vec::from_iter(kept.cloned().chain(answer.routes));
        routes.sort_by_key(|route| route.first_hash);
        routes
    }
}

fn slice_of(route: &Route, slices: usize) -> usize {
    ((u128::from(route.first_hash) * slices as u128) >> 64) as usize
}

fn is_among(route: &Route, bits: u64, slices: usize) -> bool {
    bits >> slice_of(route, slices) & 1 == 1
}

fn digests(routes: &[Route], slices: usize) -> Vec<u64> {
    let mut digests = vec![0; slices];
    for route in routes {
        if let Some(digest) = digests.get_mut(slice_of(route, slices)) {
            *digest = xxh3_64_with_seed(&route.encode_to_vec(), *digest);
        }
    }
    digests
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spread(count: u64) -> Vec<Route> {
        let route = |index| Route {
            first_hash: u64::MAX / count * index,
            writers: vec![format!("n{index}")],
            ..Route::default()
        };
        (0..count).map(route).collect()
    }

    /// How many routes travel, to get from `known` to `now`.
    fn sent(known: &[Route], now: &[Route]) -> usize {
        let request = RoutesRequest::after("hosts".into(), known);
        let answer = request.answer(now.to_vec());
        let sent = answer.routes.len();
        assert_eq!(request.complete(answer, known), now);
        sent
    }

    #[test]
    fn only_the_neighbours_of_a_changed_route_travel_with_it() {
        let (known, mut now) = (spread(200), spread(200));
        assert_eq!(sent(&[], &now), 200);
        assert_eq!(sent(&known, &now), 0);
        now[77].writers = vec!["elsewhere".into()];
        assert!((1..=8).contains(&sent(&known, &now)));
        for (before, after) in [(200, 3), (3, 200), (1, 2), (5000, 5001)] {
            sent(&spread(before), &spread(after));
        }
    }
}
