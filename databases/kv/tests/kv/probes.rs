//! What health checks are told.

use axum::body::Body;
use axum::http::{Request, StatusCode};
use stratum_access::Gate;
use stratum_access::users::{TokenKey, Users};
use stratum_kv::frontend::Auth;
use tonic::codegen::Service;

use crate::{open_frontend, put, simulate};

#[test]
fn a_node_that_refuses_calls_until_it_knows_the_users_is_not_healthy_until_then() {
    simulate(async |rig| {
        rig.frontend.put(put("k", "")).await.unwrap();
        let (gate, token_key) = (Gate::default(), TokenKey::new(b"secret"));
        let auth = Auth { gate: gate.clone(), token_key, change_users: None };
        let (frontend, _open) = open_frontend(&rig.shard, rig.route, 3, Some(auth));
        let probe = async |path| {
            let request = Request::get(path).body(Body::empty()).unwrap();
            frontend.clone().http_routes().call(request).await.unwrap().status()
        };
        assert_eq!(probe("/livez").await, StatusCode::OK);
        for path in ["/health", "/readyz"] {
            assert_eq!(probe(path).await, StatusCode::SERVICE_UNAVAILABLE);
        }
        gate.set_users(Users::default());
        for path in ["/health", "/readyz"] {
            assert_eq!(probe(path).await, StatusCode::OK);
        }
    });
}
